"""Adds a host's new hostnames to its certificate. etcd members and the gateways' clients verify them."""

import logging

from tdopf.cluster.config.certificates import extend_certificate, is_certificate_issued_for, require_authority
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import ClusterConfig
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS, VALIDATION_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.messages import GET_CERTIFICATE, SET_CERTIFICATE
from tdopf.filesystem.durability import write_durably

logger = logging.getLogger(__name__)


def extend_own_certificate(directory: ClusterDirectory, updated: ClusterConfig) -> None:
    """Make the certificate of a stopped one-machine cluster valid for its hostnames in ``updated`` too."""
    host_name, path = updated.hosts[0].name, directory.certificate_path
    if not all(is_certificate_issued_for(directory, hostname) for hostname in updated.list_hostnames(host_name)):
        require_authority(directory)
        if extended := extend_certificate(directory, path.read_bytes(), host_name, updated.list_hostnames(host_name)):
            write_durably(path, extended)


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
