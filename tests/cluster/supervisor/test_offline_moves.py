import ssl
from contextlib import suppress

import httpx

from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.membership import find_voter_id, list_members
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from tdopf.model.errors import InputError
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster


def test_stopped_cluster_starts_after_each_accepted_change_of_a_peer_port(tmp_path):
    with start_cluster(tmp_path, worker_count=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.stop()
        path = cluster.directory.config_path
        for member in cluster.config.get_nodes(Role.ETCD):
            port = member.peer_port
            path.write_text(path.read_text().replace(f"peer_port = {port}", f"peer_port = {port + 100}"))
            with suppress(ClusterError, InputError):
                cluster.run(operations.apply_edited_config)
            path.write_bytes(cluster.directory.adopted_config_path.read_bytes())
        cluster.start(timeout=120)


def test_member_has_its_new_peer_url_after_the_start_of_the_cluster(tmp_path):
    with start_cluster(tmp_path, worker_count=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.stop()
        path, port = cluster.directory.config_path, cluster.config.get_node("etcd-0").peer_port
        path.write_text(path.read_text().replace(f"peer_port = {port}", f"peer_port = {port + 100}"))
        cluster.start(timeout=120)
        members = cluster.run(lambda context: list_members(context.etcd))
        assert find_voter_id(members, cluster.directory.read_config().get_node("etcd-0"))


def test_start_keeps_an_edited_gateway_hostname(tmp_path):
    with start_cluster(tmp_path, worker_count=0, roles=(*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        path, hostname = cluster.directory.config_path, choose_loopback_hostname()
        path.write_text(path.read_text().replace('"127.0.0.1"', f'"{hostname}"\nhttps = true'))
        for start in (cluster.start, cluster.restart):
            status = start()
            assert all(url.startswith(f"https://{hostname}:") for url in status.urls)
            tls_context = ssl.create_default_context(cafile=status.ca_file)
            assert httpx.get(f"{status.urls[0]}/healthz", verify=tls_context, timeout=60).is_success
