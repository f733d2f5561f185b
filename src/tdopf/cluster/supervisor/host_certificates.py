"""Renews the hosts' certificates, and adds their new hostnames, which etcd members and the gateways' clients verify."""

import logging
from contextlib import suppress
from pathlib import Path

from tdopf.cluster.config.certificates import (
    extend_certificate,
    is_certificate_issued_for,
    issue_certificate,
    renew_certificate,
    require_authority,
)
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import ClusterConfig
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS, VALIDATION_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.messages import GET_CERTIFICATE, SET_AUTHORITY, SET_CERTIFICATE
from tdopf.cluster.transport.method import RpcError
from tdopf.filesystem.durability import create_directory, write_durably

logger = logging.getLogger(__name__)


def extend_own_certificate(directory: ClusterDirectory, updated: ClusterConfig) -> None:
    """Make the certificate of a stopped one-machine cluster valid for its hostnames in ``updated`` too."""
    host_name, path = updated.hosts[0].name, directory.certificate_path
    if not all(is_certificate_issued_for(directory, hostname) for hostname in updated.list_hostnames(host_name)):
        require_authority(directory)
        if extended := extend_certificate(directory, path.read_bytes(), host_name, updated.list_hostnames(host_name)):
            write_durably(path, extended)


async def renew_host_certificates(context: ClusterContext) -> dict[str, Path]:
    """Renew the certificate of each host. Return, by the name of each other one, a directory of files to copy to it."""
    authority, config, paths = context.directory, context.config, {}
    addresses, authority_pem = (
        [host.address for host in config.hosts],
        authority.authority_certificate_path.read_bytes(),
    )
    certificates = await context.rpc.gather_replies(addresses, GET_CERTIFICATE, None, PROBE_TIMEOUT_SECONDS)
    for host in config.hosts:
        hostnames = config.list_hostnames(host.name)
        if pem := certificates.get(host.address):
            with suppress(RpcError):
                renewed = renew_certificate(authority, pem, hostnames)
                await context.rpc.call(host.address, SET_AUTHORITY, authority_pem, timeout=VALIDATION_TIMEOUT_SECONDS)
                await context.rpc.call(host.address, SET_CERTIFICATE, renewed, timeout=VALIDATION_TIMEOUT_SECONDS)
                continue
        if not (authority.host_name_path.exists() and authority.read_host_name() == host.name):
            target = ClusterDirectory(authority.path / "renewed" / host.name)
            create_directory(target.secrets_directory)
            issue_certificate(authority, target, host.name, hostnames)
            paths[host.name] = target.secrets_directory
    return paths


async def update_host_certificates(context: ClusterContext, current: ClusterConfig, updated: ClusterConfig) -> None:
    """Make the certificate of each reachable host of ``current`` valid for its hostnames in ``updated`` too."""
    hosts = [host for host in current.hosts if any(other.name == host.name for other in updated.hosts)]
    changed_hosts = [host for host in hosts if updated.list_hostnames(host.name) - current.list_hostnames(host.name)]
    if not (changed_hosts or context.directory.authority_key_path.exists()):
        return
    require_authority(context.directory)
    addresses = [host.address for host in hosts]
    certificates = await context.rpc.gather_replies(addresses, GET_CERTIFICATE, None, PROBE_TIMEOUT_SECONDS)
    for host in hosts:
        if pem := certificates.get(host.address):
            if extended := extend_certificate(context.directory, pem, host.name, updated.list_hostnames(host.name)):
                await context.rpc.call(host.address, SET_CERTIFICATE, extended, timeout=VALIDATION_TIMEOUT_SECONDS)
        elif host in changed_hosts:
            logger.warning(
                "the certificate of host %s lacks its new address: repeat this command once the host runs this release",
                host.name,
            )
