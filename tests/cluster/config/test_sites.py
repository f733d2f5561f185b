import itertools
import json

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tdopf.cli.deployment import initialize_cluster
from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.growth_plan import plan_replica_step
from tdopf.cluster.config.schema import Role
from tdopf.cluster.config.sites import assign_sites, find_site_risks
from tdopf.cluster.supervisor.config_exchange import check_transition
from tdopf.cluster.supervisor.takeover import take_over_cluster
from tdopf.model.errors import InputError


def plan_sites(east_count, west_count, witness_name="w", **options):
    sites = {"east": [f"e{index}" for index in range(east_count)], "west": [f"w{index}" for index in range(west_count)]}
    hosts = list(map(layout.parse_host, filter(None, [*sites["east"], *sites["west"], witness_name])))
    return layout.plan_deployment(assign_sites(hosts, sites, witness_name), 2, gateway_port=7380, **options)


def run_init(path, *options):
    arguments = ["a", "b", "c", "--workers", "1", "--data-dir", str(path), "--json", *options]
    return CliRunner().invoke(initialize_cluster, arguments, catch_exceptions=False)


@pytest.mark.parametrize(("east_count", "west_count"), list(itertools.product([1, 2, 3, 5], repeat=2)))
def test_default_layout_survives_the_loss_of_any_site(east_count, west_count):
    config = layout.add_storage_group(plan_sites(east_count, west_count))
    assert config.find_problems() == list(find_site_risks(config)) == []
    assert [node.role for node in config.get_host_nodes("w")] == [Role.ETCD, Role.STORAGE, Role.STORAGE]
    assert len(config.get_nodes(Role.ETCD)) == 2 * min(east_count, west_count, 3) + 1


def test_added_replicas_keep_every_site_a_minority():
    config = plan_sites(3, 3, replica_count=3)
    while (successor := plan_replica_step(config, 7)) != config:
        check_transition(config, successor)
        assert successor.find_problems() == []
        config = successor
    assert list(find_site_risks(config)) == [] and len(config.get_nodes(Role.ETCD)) == 7


def test_risks_name_each_site_that_the_service_depends_on():
    config = layout.scale_workers(plan_sites(2, 1, witness_name=None), "w0", 0)
    assert [risk.partition(":")[0] for risk in find_site_risks(config)] == [
        "the loss of site east would leave etcd without a majority",
        "the loss of site east would leave storage group 0 without a majority",
        "the loss of site east would leave no worker",
    ]


def test_cluster_without_sites_has_no_risk_and_the_earlier_file_format(tmp_path):
    run_init(tmp_path)
    assert list(find_site_risks(ClusterDirectory(tmp_path).read_config())) == []
    assert not {"site", "witness"} & set((tmp_path / "cluster.toml").read_text().split())


def test_sites_of_several_hosts_change_at_once_and_survive_a_new_address():
    config = plan_sites(2, 2)
    renamed = replace(config, hosts=tuple(assign_sites(config.hosts, {"north": ["e0", "e1", "w"]})))
    check_transition(config, renamed)
    host = layout.set_hostname(renamed, "w", "10.0.0.9").get_host("w")
    assert (host.hostname, host.site, host.witness) == ("10.0.0.9", "north", True)


def test_witness_runs_only_replicas_and_is_unique():
    config = plan_sites(1, 1)
    assert layout.scale_workers(config, "w", 1).find_problems() == [
        "witness w may run only etcd and storage nodes, not worker-4"
    ]
    assert replace(config, hosts=tuple(assign_sites(config.hosts, {}, "e0"))).find_problems() == [
        "only one host may be a witness, not e0, w"
    ]
    assert layout.remove_nodes(config, {"storage-0"}).find_problems() == [
        "storage group 0 has no majority without witness w"
    ]


def test_added_host_needs_a_site_if_the_others_have_one():
    with pytest.raises(InputError, match="host x has no site, but others are in east, west"):
        layout.add_host(plan_sites(1, 1), layout.parse_host("x"), 1)


def test_init_writes_the_sites_and_a_witness_cannot_take_over(tmp_path):
    result = run_init(tmp_path, "--site", "east=a", "--site", "west=c", "--witness", "b")
    hosts = ClusterDirectory(tmp_path).read_config().hosts
    assert [(host.site, host.witness) for host in hosts] == [("east", False), ("b", True), ("west", False)]
    assert "b" in json.loads(result.stdout)["host_directories"]
    with pytest.raises(InputError, match="host b is a witness"):
        take_over_cluster(tmp_path / "hosts" / "b")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--site", "east=a,x"], "no host named 'x'"),
        (["--witness", "x"], "no host named 'x'"),
        (["--site", "east=a,b", "--site", "west=b,c"], "host b is given a site 2 times"),
        (["--site", "east=a,b"], "host c has no site"),
        (["--site", "far east=a,b,c"], "'far east' is not a valid name of a site"),
    ],
)
def test_init_refuses_invalid_sites(tmp_path, options, message):
    with pytest.raises(InputError, match=message):
        run_init(tmp_path, *options)
    assert not (tmp_path / "cluster.toml").exists()
