"""A grid directory and every file that it references, as one Zstandard-compressed tar archive.

Each file is stored under its absolute path, and the member ``.tdopf-bundle`` holds the path of ``grid.toml``. An
archive without that member has ``grid.toml`` at its top level.
"""

import io
import shutil
import tarfile
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path, PurePosixPath
from typing import Any

import pyarrow as pa

from tdopf.filesystem.durability import is_disk_full_error
from tdopf.formats.file_tree import FileTree
from tdopf.formats.grid.configuration import CONFIGURATION_FILE
from tdopf.formats.grid.definition import raise_problems, read_grid_definition
from tdopf.formats.opendss.process_pool import map_in_subprocesses
from tdopf.formats.opendss.script import ModelLocation, list_source_paths
from tdopf.model.errors import InputError

MAX_BUNDLE_BYTES = 4 << 30
MAX_UNPACKED_BYTES = 16 << 30
MAX_MEMBER_COUNT = 1_000_000
MAX_PATH_DEPTH = 64

_MANIFEST_NAME = ".tdopf-bundle"
_DIRECTORY_MARKER_NAME = ".tdopf-directory"  # Keeps a directory from which a model resolves relative paths.
_BUFFER_BYTES = 1 << 16
_MAX_HEADER_BYTES = 2 * _BUFFER_BYTES
_FRAME_BYTES = 4 << 20
_COMPRESSION_THREAD_COUNT = 4


class _CompressingWriter(io.RawIOBase):
    """Writes a file of independent Zstandard frames, which threads compress in parallel."""

    def __init__(self, file: io.BufferedWriter) -> None:
        self._file = file
        self._buffer = bytearray()
        self._executor = ThreadPoolExecutor(_COMPRESSION_THREAD_COUNT)
        self._frames: deque[Future[bytes]] = deque()

    def write(self, data: Any) -> int:
        self._buffer += data
        if len(self._buffer) >= _FRAME_BYTES:
            self._finish_frame(max_pending_count=2 * _COMPRESSION_THREAD_COUNT)
        return len(data)

    def close(self) -> None:
        if not self.closed:
            super().close()
            with self._executor:
                self._finish_frame(max_pending_count=0)

    def _finish_frame(self, max_pending_count: int) -> None:
        self._frames.append(self._executor.submit(pa.compress, self._buffer, "zstd", asbytes=True))
        self._buffer = bytearray()
        while len(self._frames) > max_pending_count:
            self._file.write(self._frames.popleft().result())


def pack_grid_bundle(
    grid_directory: Path | str,
    bundle_path: Path,
    *,
    process_count: int | None = None,
    report_progress: Callable[[int, int], None] | None = None,
) -> str:
    """Validate everything that needs no compilation, write the bundle, and return the grid's name."""
    definition = read_grid_definition(grid_directory)
    tree = FileTree()
    feeder_by_model = {feeder.model_path: feeder.parameters.name for feeder in definition.feeders}
    locations = [ModelLocation(definition.feeders[0].tree, path) for path in feeder_by_model]
    problems: list[str] = []
    packed_paths: set[str] = set()
    with (
        bundle_path.open("wb") as file,
        _CompressingWriter(file) as stream,
        tarfile.open(fileobj=stream, mode="w|", bufsize=_BUFFER_BYTES) as archive,
    ):

        def add_files(paths: frozenset[str]) -> None:
            for path in sorted(paths - packed_paths):
                if path.endswith("/"):
                    _add_member(archive, path.lstrip("/") + _DIRECTORY_MARKER_NAME, b"")
                else:
                    _add_member(archive, path.lstrip("/"), tree.read_bytes(path))
                packed_paths.add(path)

        _add_member(archive, _MANIFEST_NAME, definition.configuration_path.encode())
        add_files(definition.source_paths)
        for index, result in enumerate(map_in_subprocesses(list_source_paths, locations, process_count)):
            if isinstance(result, InputError):
                problems += [f"feeder {feeder_by_model[locations[index].path]!r}: {item}" for item in result.problems]
            else:
                add_files(result)
            if report_progress:
                report_progress(index + 1, len(locations))
    raise_problems(problems)
    _check_bundle_size(bundle_path)
    return definition.header.name


def _add_member(archive: tarfile.TarFile, name: str, data: bytes) -> None:
    member = tarfile.TarInfo(name)
    member.size = len(data)
    archive.addfile(member, io.BytesIO(data))


def _check_bundle_size(bundle_path: Path) -> None:
    if (size := bundle_path.stat().st_size) > MAX_BUNDLE_BYTES:
        raise InputError(f"the bundle has {size} bytes, above the limit of {MAX_BUNDLE_BYTES}")


class _LimitedReader(io.RawIOBase):
    """Bounds what ``tarfile`` reads, because it holds an extended header of any declared size in memory."""

    def __init__(self, stream: pa.NativeFile) -> None:
        self._stream = stream
        self.remaining_bytes = _MAX_HEADER_BYTES

    def read(self, size: int = _BUFFER_BYTES) -> bytes:
        self.remaining_bytes -= size
        if self.remaining_bytes < 0:
            raise InputError(f"a header in the bundle exceeds the limit of {_MAX_HEADER_BYTES} bytes")
        return self._stream.read(size)


def unpack_grid_bundle(bundle_path: Path, output_directory: Path) -> Path:
    """Extract an untrusted bundle. Pass the result to ``read_grid_definition`` with ``root=output_directory``."""
    _check_bundle_size(bundle_path)
    output_directory.mkdir(parents=True, exist_ok=True)
    try:
        with pa.input_stream(bundle_path, compression="zstd") as stream:
            _extract_members(_LimitedReader(stream), output_directory)
    except (tarfile.TarError, OSError, RecursionError) as error:
        if is_disk_full_error(error):
            raise
        raise InputError(f"the bundle cannot be unpacked: {getattr(error, 'strerror', None) or error}") from error
    tree = FileTree(str(output_directory.absolute()))
    reference = CONFIGURATION_FILE
    if (output_directory / _MANIFEST_NAME).is_file():
        reference = tree.read_bytes(f"/{_MANIFEST_NAME}")[:_BUFFER_BYTES].decode(errors="replace")
    return tree.get_host_path(tree.resolve_reference("/", reference))


def _extract_members(reader: _LimitedReader, output_directory: Path) -> None:
    byte_count = 0
    with tarfile.open(fileobj=reader, mode="r|", bufsize=_BUFFER_BYTES) as archive:
        for member_count, member in enumerate(archive, 1):
            path = PurePosixPath(member.name)
            byte_count += member.size + len(member.name)
            if byte_count > MAX_UNPACKED_BYTES or member_count > MAX_MEMBER_COUNT:
                raise InputError(
                    f"the bundle exceeds the limit of {MAX_UNPACKED_BYTES} bytes or {MAX_MEMBER_COUNT} files"
                )
            if path.is_absolute() or ".." in path.parts or "\0" in member.name or len(path.parts) > MAX_PATH_DEPTH:
                raise InputError(f"the bundle member {member.name!r} has an invalid path")
            if member.isdir():
                reader.remaining_bytes = _MAX_HEADER_BYTES
                continue
            if not member.isfile() or member.issparse() or member.size < 0:
                raise InputError(f"the bundle member {member.name!r} is not a regular file")
            reader.remaining_bytes = member.size + _MAX_HEADER_BYTES
            source = archive.extractfile(member)
            assert source is not None
            (output_directory / path).parent.mkdir(parents=True, exist_ok=True)
            with (output_directory / path).open("xb") as output:
                shutil.copyfileobj(source, output, _BUFFER_BYTES)
