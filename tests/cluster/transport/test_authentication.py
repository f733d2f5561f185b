"""Every port that a process of the test's own cluster listens on refuses a peer without that cluster's credentials."""

import socket
import ssl

import httpx
import psutil
import pytest

from tdopf.cluster.config.schema import Address, Role, is_loopback
from tdopf.cluster.runtime.status import GET_STATUS
from tdopf.cluster.transport.connection import HEADER, FrameKind
from tdopf.cluster.transport.versions import PROTOCOL_NAMES
from tdopf.formats.codec import encode_value
from testbed.cluster import start_cluster

RPC_REQUEST = HEADER.pack(1, 0, FrameKind.REQUEST, len(GET_STATUS.name)) + GET_STATUS.name.encode() + encode_value(None)
ETCD_REQUEST = b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("authentication"), worker_count=1, use_relays=True) as cluster:
        yield cluster


def get_internal_requests(cluster):
    """Return a valid request for each port other than the gateways'."""
    requests = {cluster.config.hosts[0].address: RPC_REQUEST}
    for node in cluster.config.nodes:
        if node.role is Role.ETCD:
            requests[node.address] = requests[Address(node.hostname, node.peer_port)] = ETCD_REQUEST
        elif node.role is not Role.GATEWAY:
            requests[node.address] = RPC_REQUEST
    return requests


def is_answered(address, request, tls_context, protocol_names=PROTOCOL_NAMES):
    if tls_context:
        tls_context.set_alpn_protocols(protocol_names if request is RPC_REQUEST else ["http/1.1"])
    with socket.create_connection(address, timeout=60) as tcp_socket:
        try:
            with tls_context.wrap_socket(tcp_socket) if tls_context else tcp_socket as stream:
                stream.sendall(request)
                # A TLS alert, the most that a refused plaintext client receives, is shorter than a frame header.
                return len(stream.recv(1000)) > HEADER.size
        except (ssl.SSLError, ConnectionError):
            return False


def list_answering_ports(cluster, tls_context):
    requests = get_internal_requests(cluster)
    return {address for address, request in requests.items() if is_answered(address, request, tls_context)}


def test_cluster_listens_only_on_its_configured_loopback_ports(cluster):
    sockets = [entry for process in cluster.list_processes() for entry in process.net_connections()]
    listening = {Address(*entry.laddr) for entry in sockets if entry.status == psutil.CONN_LISTEN}
    assert listening == {*get_internal_requests(cluster), *(node.address for node in cluster.config.nodes)}
    assert all(is_loopback(address.host) for address in listening)
    assert {node.role for node in cluster.config.nodes} == set(Role)


def test_member_is_answered_on_every_internal_port(cluster):
    tls_context = cluster.directory.create_tls_context(server_side=False)
    assert list_answering_ports(cluster, tls_context) == set(get_internal_requests(cluster))


@pytest.mark.parametrize(
    ("protocol_names", "is_expected"), [(["tdopf/999", PROTOCOL_NAMES[0]], True), (["tdopf/999"], False), ([], False)]
)
def test_member_is_answered_only_with_a_common_protocol_version(cluster, protocol_names, is_expected):
    tls_context = cluster.directory.create_tls_context(server_side=False)
    assert is_answered(cluster.config.hosts[0].address, RPC_REQUEST, tls_context, protocol_names) == is_expected


def test_plaintext_peer_is_refused(cluster):
    assert list_answering_ports(cluster, None) == set()


def test_peer_without_a_certificate_is_refused(cluster):
    tls_context = ssl.create_default_context(cafile=cluster.directory.authority_certificate_path)
    tls_context.check_hostname = False
    assert list_answering_ports(cluster, tls_context) == set()


def test_member_of_another_cluster_is_refused(cluster, create_identity):
    tls_context = create_identity("other").create_tls_context(server_side=False)
    tls_context.load_verify_locations(cluster.directory.authority_certificate_path)
    assert list_answering_ports(cluster, tls_context) == set()


def test_server_of_another_cluster_is_not_trusted(cluster, create_identity):
    tls_context = create_identity("other").create_tls_context(server_side=False)
    with (
        socket.create_connection(cluster.config.hosts[0].address) as tcp_socket,
        pytest.raises(ssl.SSLCertVerificationError),
    ):
        tls_context.wrap_socket(tcp_socket)


def test_every_gateway_requires_a_token(cluster):
    with httpx.Client(trust_env=False, timeout=60) as client:
        for url in cluster.urls:
            assert client.get(f"{url}/v1/grids").status_code == 401
            assert client.get(f"{url}/v1/grids", headers={"Authorization": f"Bearer {cluster.tokens.read}"}).is_success
