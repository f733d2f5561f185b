import shutil

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.certificates import is_certificate_issued_for
from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.operations import apply_edited_config
from tdopf.model.errors import InputError
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import create_loopback_host, start_deployment


def change_address(cluster, host_name):
    config, host = cluster.config, create_loopback_host(host_name)
    path = cluster.directory.config_path
    path.write_text(path.read_text().replace(f'"{config.get_host(host_name).hostname}"', f'"{host.hostname}"'))
    cluster.run(apply_edited_config)


@pytest.mark.parametrize("is_host_down", [False, True])
def test_two_hosts_with_new_addresses_form_a_quorum(tmp_path, is_host_down):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(lambda context: context.etcd.put("key", b"value"))
        for host_name in "ab":
            if is_host_down:
                cluster.get_host(host_name).stop()
            change_address(cluster, host_name)
            cluster.get_host(host_name).stop()
            cluster.start_host(host_name)
            cluster.wait_until_ready()
        cluster.get_host("c").kill_all()
        assert cluster.run(lambda context: context.etcd.get("key", timeout=30)).value == b"value"
        if is_host_down:
            cluster.run(apply_edited_config)
        for host in cluster.config.hosts:
            assert is_certificate_issued_for(cluster.get_host(host.name).directory, host.hostname)


def test_new_address_is_refused_without_the_authoritys_key(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=[Role.STORAGE]) as cluster:
        with pytest.raises(InputError, match=r"ca\.key is missing"):
            change_address(cluster.get_host("a"), "b")
        assert cluster.get_host("b").config == cluster.config


def test_successor_at_a_new_address_retires_the_machine_that_still_runs_the_host(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        former, successor = cluster.get_host("c"), cluster.get_host("successor")
        for name in ("etcd-2", "storage-2"):  # Unlike another machine, this one could bind the new address.
            cluster.stop_node(name)
        change_address(cluster, "c")
        shutil.copytree(former.path, successor.path, ignore=shutil.ignore_patterns("nodes", "logs", "*.tmp", "clock*"))
        cluster.start_host("successor")
        cluster.wait_until_ready()
        wait_until(lambda: "this machine is retired" in former.read_log("supervisor"))


@pytest.mark.parametrize("resolves_to_itself", [False, True])
def test_former_machine_of_an_unchanged_address_runs_no_etcd_member(tmp_path, resolves_to_itself):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=(Role.ETCD,)) as cluster:
        former, config, refusal = cluster.get_host("former"), cluster.config, "another machine answers at"
        cluster.get_host("c").stop()
        shutil.copytree(cluster.get_host("c").path, former.path)
        cluster.start_host("c")
        cluster.wait_until_ready()
        # This ``listen_host`` is equivalent to 0.0.0.0 on another machine.
        host = replace(config.get_host("c"), listen_host=create_loopback_host("c").hostname)
        if resolves_to_itself:  # As by its own /etc/hosts.
            host = replace(host, hostname=host.listen_host)
        former.directory.write_config(replace(config, hosts=(*config.hosts[:2], host)))
        cluster.start_host("former")
        member_log_path = former.directory.log_directory / "etcd-2.log"
        member_log_path.unlink()
        wait_until(lambda: refusal in former.read_log("supervisor") or member_log_path.exists())
        assert refusal in former.read_log("supervisor")


def test_second_port_change_is_refused_until_the_first_host_has_restarted(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=(Role.ETCD,)) as cluster:
        path = cluster.directory.config_path
        path.write_text(path.read_text().replace("port = 7400", "port = 7399", 1))
        cluster.run(apply_edited_config)
        path.write_text(path.read_text().replace("port = 7400", "port = 7399", 1))
        with pytest.raises(ClusterError, match=r"address of host b was not changed.* on a,"):
            cluster.run(apply_edited_config)
        cluster.get_host("a").kill_all()
        cluster.start_host("a")
        cluster.wait_until_ready()
        cluster.run(apply_edited_config)
        assert cluster.config.get_host("b").port == 7399
