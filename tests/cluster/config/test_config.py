import asyncio
import itertools
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest
from cryptography import x509

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.provisioning import initialize_deployment, provision_host
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.node import StorageSettings
from tdopf.cluster.supervisor.config_exchange import adopt_config, check_transition
from tdopf.cluster.supervisor.config_voter import ConfigVoter, read_vote
from tdopf.cluster.supervisor.messages import VoteRequest
from tdopf.model.errors import InputError


def plan_hosts(names="abcd", workers_per_host=2):
    hosts = [layout.parse_host(f"{name}={name}.example") for name in names]
    return layout.plan_deployment(hosts, workers_per_host, gateway_port=443)


@pytest.fixture
def directory(tmp_path):
    directory = ClusterDirectory(tmp_path / "deployment")
    initialize_deployment(directory, plan_hosts())
    return directory


def test_nodes_of_one_service_are_on_different_hosts():
    config = plan_hosts()
    for role, count in {Role.ETCD: 3, Role.STORAGE: 3, Role.COORDINATOR: 2, Role.GATEWAY: 4, Role.RELAY: 0}.items():
        assert len({node.failure_domain for node in config.get_nodes(role)}) == count
    assert config.find_problems() == []


@pytest.mark.parametrize("host_count", range(3, 9))
def test_default_layout_survives_the_loss_of_any_minority_of_hosts(host_count):
    names = "abcdefgh"[:host_count]
    config = plan_hosts(names)
    hosts = {role: {node.host for node in config.get_nodes(role)} for role in Role}
    assert hosts[Role.ETCD] == hosts[Role.STORAGE] <= hosts[Role.GATEWAY]
    for lost in itertools.combinations(names, (host_count - 1) // 2):
        assert 2 * len(hosts[Role.ETCD].difference(lost)) > len(hosts[Role.ETCD])
        assert all(hosts[role].difference(lost) for role in (Role.COORDINATOR, Role.GATEWAY, Role.WORKER))


def test_gateways_off_loopback_use_https():
    assert plan_hosts().get_gateway_urls() == [f"https://{name}.example:443" for name in "dcba"]


def test_large_cluster_without_relays_gets_none_until_they_are_requested():
    config = layout.assign_relays(plan_hosts(), use_relays=False)
    config = layout.add_host(config, layout.parse_host("e=e.example"), 100)
    assert not layout.assign_relays(layout.scale_workers(config, "a", 50)).get_nodes(Role.RELAY)
    config = layout.assign_relays(config, use_relays=True)
    assert len(config.get_nodes(Role.RELAY)) == 5 and config.settings == {"coordinator": {"use_relays": True}}


def test_thousand_workers_get_distinct_ports_and_a_relay_per_host():
    config = plan_hosts(workers_per_host=250)
    assert len({worker.address for worker in config.get_nodes(Role.WORKER)}) == 1000
    assert [relay.host for relay in config.get_nodes(Role.RELAY)] == list("abcd")
    assert config.find_problems() == []


def test_scaling_keeps_existing_nodes_and_balances_domains():
    small = layout.scale_workers(layout.create_config([layout.parse_host("h")]), "h", 4, ["x", "y", "z"])
    large = layout.scale_workers(small, "h", 9)
    assert large.nodes[:4] == small.nodes
    assert Counter(node.failure_domain for node in large.nodes) == {"x": 3, "y": 3, "z": 3}
    assert [node.name for node in layout.scale_workers(large, "h", 7).nodes if node.draining] == [
        "worker-7",
        "worker-8",
    ]


@pytest.mark.parametrize(
    ("text", "name", "address"),
    [
        ("grid1.example", "grid1.example", "grid1.example:7400"),
        ("a=192.0.2.1:9000", "a", "192.0.2.1:9000"),
        ("b=[2001:db8::1]", "b", "[2001:db8::1]:7400"),
    ],
)
def test_host_syntax(text, name, address):
    host = layout.parse_host(text)
    assert (host.name, str(host.address)) == (name, address)


@pytest.mark.parametrize("text", ["", "a=", "a=host:port", "a=host:70000", "../a=host", "https://host", "a=two words"])
def test_invalid_host_is_refused_by_value(text):
    with pytest.raises(InputError, match=f"host '{text}'"):
        layout.parse_host(text)


def test_fewer_hosts_than_replicas_are_refused():
    with pytest.raises(InputError, match="at least 3 hosts, got 2"):
        plan_hosts("ab")


def test_secrets_are_private_and_the_authority_key_stays_with_the_administrator(directory):
    assert [path for path in directory.path.rglob("*") if path.stat().st_mode & 0o077] == []
    assert list(directory.path.rglob("ca.key")) == [directory.authority_key_path]
    assert len({path.read_bytes() for path in directory.path.rglob("host.key")}) == 5


def test_certificates_are_valid_on_a_host_whose_clock_was_reset(directory):
    for path in (directory.authority_certificate_path, directory.certificate_path):
        assert x509.load_pem_x509_certificate(path.read_bytes()).not_valid_before_utc.timestamp() == 0


def test_initialization_never_overwrites_a_cluster(directory):
    with pytest.raises(InputError, match="already holds"):
        initialize_deployment(directory, plan_hosts())


def test_added_host_may_not_bootstrap_etcd(directory):
    config = layout.move_node(layout.add_host(directory.read_config(), layout.parse_host("e"), 1), "etcd-0", "e")
    assert list(provision_host(directory, config, "e", directory.read_tokens()).rglob("bootstrap-allowed")) == []


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('role = "storage"', 'role = "store"', r"'store' - at `\$.nodes\[3\].role`"),
        ("peer_port", "peerport", "unknown field `peerport`"),
        ('"worker-1"', '"worker-0"', "node name worker-0 is used 2 times"),
        ('"worker-1"', '"../worker"', r"nodes\[13\].name"),
        ("7403", "7401", "address a.example:7401 is used 2 times"),
        ('host = "d"', 'host = "z"', "host 'z' is not listed"),
        ("revision = 1", "revision = ", "line 3"),
    ],
)
def test_invalid_file_is_refused_by_element_and_running_nodes_keep_the_previous_one(directory, old, new, message):
    previous = directory.read_config()
    directory.config_path.write_text(directory.config_path.read_text().replace(old, new) + "\n" * 10)
    with pytest.raises(InputError, match=f"cluster.toml: .*{message}"):
        directory.read_edited_config()
    assert directory.get_config(max_age_seconds=0) is previous


def test_settings_have_defaults_and_reject_unknown_names():
    config = layout.merge_settings(plan_hosts(), {"storage": {"min_free_bytes": 5}})
    assert config.get_settings("storage", StorageSettings) == StorageSettings(min_free_bytes=5)
    with pytest.raises(InputError, match=r"\[settings.storage\].*min_free`"):
        layout.merge_settings(config, {"storage": {"min_free": 5}}).get_settings("storage", StorageSettings)


def test_only_a_higher_revision_is_adopted(directory):
    initial = directory.read_config()
    newer = msgspec.structs.replace(layout.move_node(initial, "etcd-0", "d"), revision=2)
    for config in (newer, initial):
        asyncio.run(adopt_config(directory, config))
        assert directory.read_config() == newer


@pytest.mark.parametrize("role", ["etcd", "storage"])
def test_replica_is_not_moved_to_the_host_of_another(role):
    with pytest.raises(InputError, match=f"host b already runs {role}-1"):
        layout.move_node(plan_hosts(), f"{role}-0", "b")


def test_replicas_move_one_at_a_time_and_keep_their_count():
    config = plan_hosts()
    one_moved = layout.move_node(config, "storage-0", "d")
    check_transition(config, one_moved)
    with pytest.raises(InputError, match="one storage node at a time"):
        check_transition(config, layout.move_node(one_moved, "storage-1", "a"))
    with pytest.raises(InputError, match="not removed or renamed"):
        check_transition(config, layout.remove_nodes(config, ["etcd-2"]))
    with pytest.raises(InputError, match="still runs etcd-0, storage-0"):
        layout.remove_host(config, "a")


def edit_nodes(config, names, **changes):
    return layout.replace_nodes(config, [msgspec.structs.replace(config.get_node(name), **changes) for name in names])


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda config: edit_nodes(config, ["etcd-0", "etcd-1"], port=9000), "one etcd node at a time"),
        (lambda config: edit_nodes(config, ["etcd-0", "etcd-1"], peer_port=9000), "one etcd node at a time"),
        (lambda config: edit_nodes(config, ["storage-0", "storage-1"], port=9000), "one storage node at a time"),
        (lambda config: edit_nodes(config, ["storage-0"], host="b", port=9000), "host b already runs storage-1"),
        (lambda config: msgspec.structs.replace(config, cluster_id="other"), "cluster_id is 'other'"),
        (lambda config: layout.merge_settings(config, {"storage": {"min_free": 5}}), "min_free"),
        (lambda config: layout.remove_nodes(config, ["storage-2"]), "not removed or renamed"),
        (lambda config: layout.remove_nodes(config, ["coordinator-0", "coordinator-1"]), "last coordinator"),
        (
            lambda config: msgspec.structs.replace(
                config, hosts=tuple(msgspec.structs.replace(host, port=9000) for host in config.hosts)
            ),
            "one host at a time",
        ),
    ],
)
def test_supervisor_refuses_an_invalid_successor_from_any_sender(directory, change, message):
    initial = directory.read_config()
    with pytest.raises(InputError, match=message):
        asyncio.run(adopt_config(directory, msgspec.structs.replace(change(initial), revision=2)))
    assert directory.read_config() == initial


def test_supervisor_that_missed_revisions_adopts_several_moves_but_no_removal(directory):
    moved = layout.move_node(layout.move_node(directory.read_config(), "storage-0", "d"), "storage-1", "a")
    moved = msgspec.structs.replace(moved, revision=3)
    with pytest.raises(InputError, match="not removed or renamed"):
        asyncio.run(adopt_config(directory, layout.remove_nodes(moved, ["storage-2"])))
    asyncio.run(adopt_config(directory, moved))
    assert directory.read_config() == directory.read_edited_config() == moved


def test_gateway_moves_to_a_host_that_has_one():
    config = plan_hosts()
    first, second, *_ = config.get_nodes(Role.GATEWAY)
    moved = layout.move_node(config, first.name, second.host)
    assert moved.find_problems() == []
    assert moved.get_node(first.name).port == second.port + 1


def test_new_storage_group_needs_different_hosts():
    config = plan_hosts()
    updated = layout.add_storage_group(config, ["b", "c", "d"])
    check_transition(config, updated)
    with pytest.raises(InputError, match="storage group 1 requires 3 different hosts"):
        check_transition(config, edit_nodes(updated, ["storage-3"], host="c"))


def test_host_cannot_be_renamed():
    config = plan_hosts()
    renamed = edit_nodes(config, [node.name for node in config.get_host_nodes("a")], host="z")
    hosts = (msgspec.structs.replace(config.hosts[0], name="z"), *config.hosts[1:])
    with pytest.raises(InputError, match="host a cannot be renamed to z"):
        check_transition(config, msgspec.structs.replace(renamed, hosts=hosts))


def test_moved_gateway_keeps_https():
    config = edit_nodes(plan_hosts(), ["gateway-0"], https=True)
    assert layout.move_node(config, "gateway-0", "a").get_node("gateway-0").https


def test_command_follows_the_cluster_from_a_read_only_directory(directory, monkeypatch):
    newer = msgspec.structs.replace(directory.read_config(), revision=2)
    monkeypatch.setattr("tdopf.cluster.config.directory.write_durably", Mock(side_effect=PermissionError))
    directory.follow_config(newer)
    assert directory.get_config(max_age_seconds=0.0) == newer


def test_vote_keeps_an_infinite_setting(directory):
    config = directory.read_config()
    proposal = layout.merge_settings(config, {"storage": {"scrub_bytes_per_second": float("inf")}})
    proposal = msgspec.structs.replace(proposal, revision=2)
    request = VoteRequest(config, 1, proposal, accepts_data_loss=True)
    assert asyncio.run(ConfigVoter(ClusterContext(directory)).cast_vote(request)).is_granted
    assert read_vote(directory).accepted == proposal


def list_hosts_with_both_roles(config):
    return sorted(
        {node.host for node in config.get_nodes(Role.COORDINATOR)}
        & {node.host for node in config.get_nodes(Role.WORKER)}
    )


def test_one_coordinator_follows_the_workers_if_the_others_have_dedicated_hosts():
    config = dedicated = plan_hosts("abc", workers_per_host=0)
    for name in "de":
        config = layout.add_host(config, layout.parse_host(f"{name}={name}.example"), 2)
        assert list_hosts_with_both_roles(config) == ["d"]
    config = layout.remove_host(config, "d")
    assert list_hosts_with_both_roles(config) == ["e"]
    assert layout.remove_host(config, "e") == dedicated


def test_added_host_gets_no_coordinator_if_one_already_has_workers():
    config = layout.add_host(plan_hosts(), layout.parse_host("e"), 2)
    assert {node.role for node in config.get_host_nodes("e")} == {Role.WORKER}
