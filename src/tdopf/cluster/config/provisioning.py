"""Writing new cluster directories: configuration, tokens and certificates."""

from pathlib import Path

import msgspec

from tdopf.cluster.config.certificates import create_authority, issue_certificate
from tdopf.cluster.config.directory import ClusterDirectory, Tokens, generate_tokens, read_format_version
from tdopf.cluster.config.schema import ClusterConfig, Role
from tdopf.filesystem.durability import TEMPORARY_SUFFIX, create_directory, write_durably
from tdopf.model.errors import InputError


def initialize_single_host(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Make ``directory`` both the authority and the only host of a new cluster."""
    _create_secrets(directory, config, generate_tokens())
    _write_host_files(directory, directory, config, config.hosts[0].name, directory.read_tokens(), is_new_cluster=True)


def initialize_deployment(authority: ClusterDirectory, config: ClusterConfig) -> list[Path]:
    """Write the administrator's directory, and return the directory to copy to each host.

    They hold no token. Copies that are started again later would otherwise bring it back after its revocation.
    """
    _create_secrets(authority, config, tokens := Tokens("", "", ""))
    issue_certificate(authority, authority, "administrator", [])
    paths = [provision_host(authority, config, host.name, tokens, is_new_cluster=True) for host in config.hosts]
    authority.write_config(config)
    return paths


def clear_initial_tokens(directory: ClusterDirectory) -> None:
    """Empty the tokens that ``cluster init`` wrote before directory version 5, if ``directory`` has never run.

    It may be a kept copy, whose tokens were revoked long ago. A rebuild from saved files has none of these marks.
    """
    is_provisioned = directory.has_adopted_config() or any(directory.nodes_directory.glob("*/bootstrap-allowed"))
    has_run = directory.lock_path.exists() or any(directory.nodes_directory.glob("*/data"))
    path = directory.adopted_config_path if directory.has_adopted_config() else directory.config_path
    if is_provisioned and not has_run and len(directory.read_config().hosts) > 1 and read_format_version(path) < 5:
        write_durably(directory.tokens_path, msgspec.json.encode(Tokens("", "", "")))


def get_host_directory(authority: ClusterDirectory, host_name: str) -> ClusterDirectory:
    return ClusterDirectory(authority.path / "hosts" / host_name)


def provision_host(
    authority: ClusterDirectory, config: ClusterConfig, host_name: str, tokens: Tokens, *, is_new_cluster: bool = False
) -> Path:
    """Write the directory of one host. It does not receive the authority's key."""
    target = get_host_directory(authority, host_name)
    _write_host_files(authority, target, config, host_name, tokens, is_new_cluster=is_new_cluster)
    return target.path


def _create_secrets(directory: ClusterDirectory, config: ClusterConfig, tokens: Tokens) -> None:
    # An interrupted first start leaves only these markers.
    markers = {directory.get_bootstrap_marker_path(path.name) for path in directory.nodes_directory.glob("*")}
    node_paths = {path for path in directory.nodes_directory.glob("*/*") if path.suffix != TEMPORARY_SUFFIX}
    if directory.config_path.exists() or node_paths - markers:
        raise InputError(f"{directory.path} already holds a cluster's configuration or data")
    if problems := config.find_problems():
        raise InputError(*problems)
    create_directory(directory.secrets_directory)
    create_authority(directory, config.cluster_id)
    write_durably(directory.tokens_path, msgspec.json.encode(tokens))
    directory.record_hosts_upgraded()


def _write_host_files(
    authority: ClusterDirectory,
    target: ClusterDirectory,
    config: ClusterConfig,
    host_name: str,
    tokens: Tokens,
    *,
    is_new_cluster: bool,
) -> None:
    nodes = config.get_host_nodes(host_name)
    create_directory(target.secrets_directory)
    issue_certificate(authority, target, host_name, config.list_hostnames(host_name))
    write_durably(target.tokens_path, msgspec.json.encode(tokens))
    write_durably(target.host_name_path, f"{host_name}\n".encode())
    target.raise_common_format_version(authority.read_common_format_version())
    for node in nodes:
        if is_new_cluster and node.role is Role.ETCD:
            create_directory(target.get_node_directory(node.name))
            write_durably(target.get_bootstrap_marker_path(node.name))
    target.write_config(config, replaces_edit=True)
