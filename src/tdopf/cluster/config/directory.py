"""The directory that holds one host's configuration, secrets, node data and logs."""

import logging
import os
import secrets
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from tdopf.cluster.config.machines import MachineStore
from tdopf.cluster.config.schema import ClusterConfig
from tdopf.cluster.config.tls import ReloadingContext, TlsFiles
from tdopf.filesystem.durability import write_durably
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

# Covers every file of the directory, etcd's records included. See docs/reference/stored-formats.md.
DIRECTORY_FORMAT_VERSION = 6
_CONFIG_RESERVE_BYTES = 1 << 20


class Tokens(msgspec.Struct, frozen=True):
    """Bearer tokens of the HTTP API. Each one also grants the permissions of those before it."""

    read: str
    submit: str
    admin: str


def generate_tokens() -> Tokens:
    return Tokens(*(f"{scope}-{secrets.token_hex(24)}" for scope in Tokens.__struct_fields__))


class ClusterDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.config_path = self.path / "cluster.toml"
        self.adopted_config_path = self.path / "adopted-cluster.toml"
        self.config_vote_path = self.path / "config-vote.json"
        self.config_reserve_path = self.path / "config-reserve"
        self.host_name_path = self.path / "host-name"
        self.common_format_version_path = self.path / "common-format-version"
        self.token_replacement_path = self.path / "token-replacement-pending"
        self.pending_group_path = self.path / "pending-storage-group"  # Its number, until its addition has finished.
        self.pending_authority_path = self.path / "pending-authority"  # Until etcd runs with the renewed ca.pem.
        self.pending_takeover_path = self.path / "pending-takeover"  # Until every grid's ``latest`` is marked stale.
        self.takeover_record_path = self.path / "takeover.json"  # Until the takeover's report has been printed.
        self.lock_path = self.path / "supervisor.lock"
        self.nodes_directory = self.path / "nodes"
        self.log_directory = self.path / "logs"
        self.secrets_directory = self.path / "secrets"
        self.authority_certificate_path = self.secrets_directory / "ca.pem"
        self.authority_key_path = self.secrets_directory / "ca.key"
        self.certificate_path = self.secrets_directory / "host.pem"
        self.key_path = self.secrets_directory / "host.key"
        self.https_certificate_path = self.secrets_directory / "https.pem"
        self.https_key_path = self.secrets_directory / "https.key"
        self.tokens_path = self.secrets_directory / "tokens.json"
        self._config: ClusterConfig | None = None
        self._config_version: tuple[int, int] | None = None
        self._last_check_time = 0.0
        self._common_format_version = 0

    @cached_property
    def machine(self) -> MachineStore:
        return MachineStore(self.path / "machine")

    def get_node_directory(self, node_name: str) -> Path:
        return self.nodes_directory / node_name

    def get_bootstrap_marker_path(self, member_name: str) -> Path:
        """Return the file that permits an empty etcd cluster; it exists until the member first serves."""
        return self.get_node_directory(member_name) / "bootstrap-allowed"

    def get_log_path(self, process_name: str) -> Path:
        return self.log_directory / f"{process_name}.log"

    def read_host_name(self) -> str:
        if not self.host_name_path.exists():
            raise InputError(f"{self.path} is not the directory of a cluster host: it has no file named host-name")
        return self.host_name_path.read_text().strip()

    def read_tokens(self) -> Tokens:
        return msgspec.json.decode(self.tokens_path.read_bytes(), type=Tokens)

    def has_token_replacement_record(self) -> bool:
        return os.access(self.token_replacement_path, os.F_OK)  # Unlike ``exists``, it does not raise on a failed disk.

    def has_pending_takeover(self) -> bool:
        return os.access(self.pending_takeover_path, os.F_OK)

    def has_adopted_config(self) -> bool:
        """Return False for a directory that an earlier release wrote, or that was rebuilt from saved files."""
        return self.adopted_config_path.exists()

    def read_config(self) -> ClusterConfig:
        """Return the adopted configuration, which ignores edits of ``cluster.toml``: one object until it changes."""
        path = self.adopted_config_path if self.has_adopted_config() else self.config_path
        with _report_file_errors(path):
            status = path.stat()
        version = (status.st_ino, status.st_mtime_ns)
        if self._config is None or version != self._config_version:
            self._config, self._config_version = _read_config_file(path), version
        return self._config

    def read_edited_config(self) -> ClusterConfig:
        """Return the contents of ``cluster.toml``, which the operator edits."""
        return _read_config_file(self.config_path)

    def has_unapplied_edit(self, successor: ClusterConfig) -> bool:
        """Return whether ``cluster.toml`` differs from both the configuration in effect and ``successor``."""
        if not self.config_path.exists():
            return False
        try:
            edited = self.read_edited_config()
        except InputError:
            return True
        if edited == replace(successor, revision=edited.revision):
            return False
        if self.has_adopted_config():
            return edited != _read_config_file(self.adopted_config_path)
        return edited.revision >= successor.revision

    def get_config(self, max_age_seconds: float = 1.0) -> ClusterConfig:
        """Return the last valid configuration, checking the file at most once per ``max_age_seconds``."""
        if self._config is None:
            return self.read_config()
        if time.monotonic() >= self._last_check_time + max_age_seconds:
            self._last_check_time = time.monotonic()
            try:
                return self.read_config()
            except InputError as error:
                logger.warning("keeping the previous configuration", extra={"error": str(error)})
        return self._config

    def write_config(self, config: ClusterConfig, *, replaces_edit: bool = False) -> None:
        """Put ``config`` into effect. ``cluster.toml`` receives it too, unless that would discard an edit."""
        _validate_config(self.config_path, config)
        if replaces_edit or not self.has_unapplied_edit(config):
            write_durably(self.config_path, _encode_config(config))
        write_durably(self.adopted_config_path, _encode_config(config))
        self._config = None

    def reserve_config_space(self) -> None:
        """Occupy disk space that ``release_config_space`` can free. A full disk gives as much as it has."""
        with suppress(OSError):
            self.config_reserve_path.write_bytes(secrets.token_bytes(_CONFIG_RESERVE_BYTES))  # Incompressible.

    @contextmanager
    def release_config_space(self) -> Iterator[None]:
        self.config_reserve_path.unlink(missing_ok=True)
        try:
            yield
        finally:
            self.reserve_config_space()

    def follow_config(self, config: ClusterConfig) -> None:
        """Use the cluster's ``config`` in a command. A host's files belong to its supervisor, so they do not change."""
        if not self.host_name_path.exists():
            try:
                return self.write_config(config)
            except OSError as error:
                logger.warning("%s was not updated to revision %d: %s", self.path, config.revision, error)
        self.read_config()
        self._config = config

    def check_format_version(self) -> None:
        """Refuse a directory of a later release. An edit that made ``cluster.toml`` unreadable is ignored."""
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            _pop_format_version(self.config_path, msgspec.toml.decode(self.config_path.read_bytes()))

    def upgrade_format_version(self) -> None:
        """Record the current format version, so that earlier releases refuse the data that this one will store."""
        self.check_format_version()
        with suppress(InputError, FileNotFoundError):  # No release opens a directory with such a file.
            edited = self.read_edited_config()
            if read_format_version(self.config_path) != DIRECTORY_FORMAT_VERSION:
                write_durably(self.config_path, _encode_config(edited))

    def read_common_format_version(self) -> int:
        """Return the directory format version that every host is known to have reached; 0 if unknown."""
        try:
            return int(self.common_format_version_path.read_bytes())
        except (OSError, ValueError):
            return 0

    def have_hosts_reached(self, version: int) -> bool:
        """Return whether every host is known to have directory ``version`` or later. It never becomes false again."""
        if self._common_format_version < version:
            self._common_format_version = max(self._common_format_version, self.read_common_format_version())
        return self._common_format_version >= version

    def are_hosts_upgraded(self) -> bool:
        """Return whether every host is known to run this release. A stored format uses ``have_hosts_reached``."""
        return self.have_hosts_reached(DIRECTORY_FORMAT_VERSION)

    def record_hosts_upgraded(self) -> None:
        self.raise_common_format_version(DIRECTORY_FORMAT_VERSION)

    def raise_common_format_version(self, version: int) -> None:
        if version > self.read_common_format_version():
            write_durably(self.common_format_version_path, f"{version}\n".encode())

    def create_tls_context(self, *, server_side: bool) -> ssl.SSLContext:
        """Return a context that presents this host's certificate and accepts only the cluster's own authority.

        Every holder of such a certificate is a cluster member with equal rights, so host names are not compared.
        """
        context = ReloadingContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_2  # etcd 3.4 does not offer TLS 1.3.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.follow_files(lambda: TlsFiles(self.certificate_path, self.key_path, self.authority_certificate_path))
        if server_side:
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.num_tickets = 0
        return context

    def create_https_context(self) -> ssl.SSLContext:
        """Return a gateway's context, with the operator's certificate if one is installed."""

        def get_files() -> TlsFiles:
            if self.https_certificate_path.exists():
                return TlsFiles(self.https_certificate_path, self.https_key_path)
            return TlsFiles(self.certificate_path, self.key_path)

        context = ReloadingContext(ssl.PROTOCOL_TLS_SERVER)
        context.follow_files(get_files)
        return context


@contextmanager
def _report_file_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def _read_config_file(path: Path) -> ClusterConfig:
    """Check ``format_version`` before the schema, which another version does not have to match."""
    with _report_file_errors(path):
        fields = msgspec.toml.decode(path.read_bytes())
        version = _pop_format_version(path, fields)
        config = msgspec.convert(fields, ClusterConfig)
    if version == 1:
        _drop_removed_settings(config.settings.get("coordinator", {}))
    _validate_config(path, config)
    return config


def read_format_version(path: Path) -> int:
    with _report_file_errors(path):
        return _pop_format_version(path, msgspec.toml.decode(path.read_bytes()))


def _pop_format_version(path: Path, fields: dict[str, Any]) -> int:
    if (version := fields.pop("format_version", 1)) not in range(1, DIRECTORY_FORMAT_VERSION + 1):
        raise InputError(
            f"{path}: format_version is {version!r}; expected {DIRECTORY_FORMAT_VERSION}: "
            "open this directory with the tdopf release that wrote it, or a later one"
        )
    return int(version)


def _encode_config(config: ClusterConfig) -> bytes:
    return msgspec.toml.encode({"format_version": DIRECTORY_FORMAT_VERSION} | msgspec.to_builtins(config))


def _validate_config(path: Path, config: ClusterConfig) -> None:
    if problems := config.find_problems():
        raise InputError(*(f"{path}: {problem}" for problem in problems))


def _drop_removed_settings(coordinator_settings: dict[str, Any]) -> None:
    """Migrate from version 1, which had checkpoint standbys and an injected delay."""
    coordinator_settings.pop("checkpoint_interval", None)
    coordinator_settings.pop("injected_reply_delay_seconds", None)
    if coordinator_settings.get("standby_mode") == "checkpoint":
        del coordinator_settings["standby_mode"]
