"""A TLS context that follows its files, so that a renewed certificate needs no restart."""

import logging
import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

logger = logging.getLogger(__name__)


class TlsFiles(NamedTuple):
    certificate_path: Path
    key_path: Path
    authority_path: Path | None = None  # None if peers need no certificate.


class ReloadingContext(ssl.SSLContext):
    """Before each new connection, it loads the files if they have changed. It keeps its own if they are invalid."""

    _get_files: Callable[[], TlsFiles]
    _version: list[tuple[int, int]]

    def follow_files(self, get_files: Callable[[], TlsFiles]) -> None:
        self._get_files, self._version = get_files, _read_version(files := get_files())
        _load_files(self, files)

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        self._reload_files()
        return super().wrap_socket(*arguments, **options)

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        self._reload_files()
        return super().wrap_bio(*arguments, **options)

    def _reload_files(self) -> None:
        with suppress(OSError):  # The disk has failed, or a file is being replaced.
            if (version := _read_version(files := self._get_files())) != self._version:
                self._version = version
                try:  # A key that does not match would leave this context without any.
                    _load_files(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), files)
                except ssl.SSLError as error:
                    details = {"path": str(files.certificate_path), "error": str(error)}
                    logger.warning("keeping the previous certificate", extra=details)
                else:
                    _load_files(self, files)


def _read_version(files: TlsFiles) -> list[tuple[int, int]]:
    return [(status.st_ino, status.st_ctime_ns) for status in map(Path.stat, filter(None, files))]


def _load_files(context: ssl.SSLContext, files: TlsFiles) -> None:
    if files.authority_path:
        context.load_verify_locations(files.authority_path)
    context.load_cert_chain(files.certificate_path, files.key_path)
