"""Resolution of the file references in a grid directory and its models."""

import os
import re
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from tdopf.model.errors import InputError

MAX_FILE_BYTES = 1 << 30

_WINDOWS_ABSOLUTE_PATH = re.compile(r"[A-Za-z]:[\\/]|\\\\")


def list_script_directories(path: str) -> set[str]:
    """Return the directories that the script at ``path`` makes readable: its own and, if it is a link, its target's."""
    directories = {os.path.realpath(Path(path).parent)}
    return directories | {str(Path(os.path.realpath(path)).parent)} if is_script_file(path) else directories


def is_script_file(path: str) -> bool:
    return os.path.realpath(path).lower().endswith(".dss")


class MissingFileError(InputError):
    """No file matches a reference."""


@dataclass(frozen=True, slots=True)
class FileTree:
    """A file system whose ``/`` is the directory ``root``, so that no reference can leave that directory.

    A bundle stores each file under its absolute path on the client. Absolute references, ``..`` and the paths in
    error messages therefore mean the same on the client and in the unpacked bundle.
    """

    root: str = "/"
    data_roots: tuple[str, ...] = ()  # The directories below which any file may be read, without symbolic links.

    def check_location(self, path: str, script_directories: Collection[str]) -> None:
        """Refuse ``path`` unless its target is below one of ``data_roots`` or ``script_directories``.

        Otherwise a model from elsewhere could put any file of this machine into a bundle. A bundle's own files pass.
        """
        if self.root != "/":
            return
        target = os.path.realpath(path)
        if not any(Path(target).is_relative_to(directory) for directory in (*self.data_roots, *script_directories)):
            subject = path if target == path else f"{path} leads to {target}, which"
            raise InputError(
                f"{subject} is outside the directories of the grid and of the model's scripts; move the file into one "
                f"of them, or list {str(Path(target).parent)!r} under data_roots in grid.toml"
            )

    def get_tree_path(self, host_path: Path) -> str:
        """Return the absolute path within this tree of ``host_path``, which must be under ``root``."""
        relative_path = Path(os.path.normpath(host_path.absolute())).relative_to(self.root)
        return str("/" / relative_path)

    def get_host_path(self, path: str) -> Path:
        """Return the location on this machine of the normalized absolute ``path``."""
        host_path = Path(self.root, path.lstrip("/"))
        if self.root != "/" and not host_path.resolve().is_relative_to(Path(self.root).resolve()):
            raise InputError(f"{path} is a symbolic link to a file outside the bundle")
        return host_path

    def read_bytes(self, path: str) -> bytes:
        host_path = self.get_host_path(path)
        try:
            if not host_path.is_file():
                raise InputError(f"{path} is not a regular file")
            if host_path.stat().st_size > MAX_FILE_BYTES:
                raise InputError(f"{path} exceeds the limit of {MAX_FILE_BYTES} bytes per file")
            return host_path.read_bytes()
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}") from error

    def resolve_reference(self, directory: str, reference: str) -> str:
        """Return the existing path that ``reference`` names, relative to ``directory``, as Windows would resolve it.

        A path with a drive letter resolves to its longest suffix that exists in ``directory``.
        """
        candidates = [reference.replace("\\", "/")]
        if _WINDOWS_ABSOLUTE_PATH.match(reference):
            parts = [part for part in candidates[0].split("/") if part]
            candidates = ["/".join(parts[start:]) for start in range(1, len(parts))]
        for candidate in candidates:
            try:
                self._check_parent_links(Path(directory, candidate))
                return self._match_letter_case(os.path.normpath(Path(directory, candidate)))
            except (OSError, MissingFileError):
                continue
        raise MissingFileError(f"file {reference!r} was not found in {directory}")

    def _check_parent_links(self, path: Path) -> None:
        """Refuse ``path`` if ``..`` after a symbolic link selects another file. A bundle has no links."""
        if self.root != "/" or ".." not in path.parts or "\0" in str(path):
            return
        if (target := os.path.realpath(path)) != os.path.realpath(os.path.normpath(path)):
            try:
                target = self._match_letter_case(target)
            except (OSError, MissingFileError):
                return
            raise InputError(
                f"{path}: '..' follows a symbolic link, so it means {target}, not {os.path.normpath(path)}; refer to "
                "the link's target instead of the link"
            )

    def _match_letter_case(self, path: str) -> str:
        if "\0" in path:
            raise MissingFileError(path)
        if self.get_host_path(path).exists():
            return path
        matched_path = Path("/")
        for part in Path(path).parts[1:]:
            directory = self.get_host_path(str(matched_path))
            names = [part]
            if not (directory / part).exists():
                names = sorted(entry.name for entry in directory.iterdir() if entry.name.lower() == part.lower())
            if not names:
                raise MissingFileError(path)
            if len(names) > 1:
                raise InputError(f"{part!r} is ambiguous in {matched_path}: it matches {' and '.join(names)}")
            matched_path /= names[0]
        return str(matched_path)
