"""Certificates that near their end, and their renewal."""

import shutil
import socket
import ssl
import time
from datetime import UTC, datetime, timedelta

from cryptography import x509

from tdopf.cluster.config import certificates
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.service.certificate_health import check_certificates
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import get_value, put_value


def shorten_validity(patch, validity):
    for name in ("_VALIDITY", "_AUTHORITY_VALIDITY"):
        patch.setattr(certificates, name, validity)


def renew_certificates(cluster):
    return run_tdopf("cluster", "renew-certificates", "--json", "--data-dir", cluster.path)


def read_served_expiry(cluster, address):
    tls_context = cluster.directory.create_tls_context(server_side=False)
    with tls_context.wrap_socket(socket.create_connection(address)) as connection:
        return x509.load_der_x509_certificate(connection.getpeercert(binary_form=True)).not_valid_after_utc


def test_health_warns_until_a_renewal_that_restarts_no_node(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "_VALIDITY", timedelta(days=29))
    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        monkeypatch.undo()
        problems, warnings = cluster.run(check_certificates)
        assert not problems and len(warnings) == 3 and "secrets/host.pem of host a expires at" in warnings[0]
        pids = [cluster.get_pid(name) for name in cluster.get_node_names()]
        assert renew_certificates(cluster) == {"has_new_authority": False, "secrets_directories": {}}
        assert cluster.run(check_certificates) == ([], [])
        for each in (*cluster.config.hosts, *cluster.config.nodes):
            assert read_served_expiry(cluster, each.address) > datetime.now(UTC) + timedelta(days=3000)
        assert [cluster.get_pid(name) for name in cluster.get_node_names()] == pids


def test_cluster_outlives_its_first_authority_certificate_also_with_a_host_that_was_down(tmp_path, monkeypatch):
    shorten_validity(monkeypatch, timedelta(days=1))
    with start_deployment(tmp_path, "abcd", 0, INFRASTRUCTURE_ROLES) as cluster:
        monkeypatch.undo()
        cluster.get_host("d").stop()
        pids = {cluster.get_pid(name) for name in cluster.get_node_names("etcd")}
        report = renew_certificates(cluster)
        assert report["has_new_authority"] and list(report["secrets_directories"]) == ["d"]
        # etcd reads the authority's certificate only at its start.
        assert pids.isdisjoint(map(cluster.get_pid, cluster.get_node_names("etcd")))
        shutil.copytree(
            report["secrets_directories"]["d"], cluster.get_host("d").directory.secrets_directory, dirs_exist_ok=True
        )
        cluster.start_host("d")
        cluster.wait_for_supervisors()
        assert cluster.run(check_certificates) == ([], [])
        put_value(cluster, b"saved")
        assert get_value(cluster.get_host("d")) == b"saved"


def test_renewal_restarts_no_member_that_the_quorum_needs(tmp_path, monkeypatch):
    shorten_validity(monkeypatch, timedelta(days=1))
    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        monkeypatch.undo()
        cluster.stop_node("etcd-0")
        pids = list(map(cluster.get_pid, ("etcd-1", "etcd-2")))
        assert "start etcd-0" in run_tdopf(
            "cluster", "renew-certificates", "--data-dir", cluster.path, expected_status=1
        )
        assert list(map(cluster.get_pid, ("etcd-1", "etcd-2"))) == pids
        cluster.start_node("etcd-0")
        assert renew_certificates(cluster)["has_new_authority"]
        assert set(pids).isdisjoint(map(cluster.get_pid, ("etcd-1", "etcd-2")))


def create_directory(path):
    (directory := ClusterDirectory(path)).secrets_directory.mkdir(parents=True)
    certificates.create_authority(directory, "cluster")
    certificates.issue_certificate(directory, directory, "a", [])
    return directory


def shake_hands(client_context, server_context):
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for side in (client, server) * 3:
        try:
            side.do_handshake()
        except ssl.SSLWantReadError:
            continue
    assert server.version()
    return client.getpeercert(binary_form=True)


def test_running_contexts_connect_after_the_expiry_of_every_certificate_that_they_started_with(tmp_path, monkeypatch):
    shorten_validity(monkeypatch, timedelta(seconds=1))
    directory = create_directory(tmp_path)
    contexts = [directory.create_tls_context(server_side=is_server) for is_server in (False, True)]
    monkeypatch.undo()
    time.sleep(2)
    assert certificates.renew_own_certificates(directory)
    assert shake_hands(*contexts)


def test_gateway_takes_a_new_certificate_once_its_key_matches(tmp_path):
    directory, other = create_directory(tmp_path / "host"), create_directory(tmp_path / "other")
    server_context, client_context = directory.create_https_context(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.check_hostname, client_context.verify_mode = False, ssl.CERT_NONE
    first = shake_hands(client_context, server_context)
    shutil.copy(directory.key_path, directory.https_key_path)
    shutil.copy(other.certificate_path, directory.https_certificate_path)
    assert shake_hands(client_context, server_context) == first
    shutil.copy(other.key_path, directory.https_key_path)
    assert shake_hands(client_context, server_context) == ssl.PEM_cert_to_DER_cert(other.certificate_path.read_text())
