"""A voter that has forgotten a vote gives no revision a second content."""

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.machines import UPGRADED_GENERATION
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.config_exchange import list_conflicting_hosts
from tdopf.cluster.supervisor.config_voter import read_vote
from tdopf.cluster.supervisor.messages import ClusterError, VoteRequest
from tests.support.scripted_hosts import run_scripted_cluster

pytestmark = pytest.mark.anyio


@pytest.fixture
async def cluster(tmp_path):
    async with run_scripted_cluster(tmp_path) as hosts:
        yield hosts


def set_setting(value):
    return lambda config: layout.merge_settings(config, {"storage": {"min_free_bytes": value}})


def build_request(cluster, value):
    config = cluster.context.config
    ballot = 1 + max(read_vote(host.context.directory).promised_ballot for host in cluster.values())
    return VoteRequest(config, ballot, replace(set_setting(value)(config), revision=config.revision + 1))


@pytest.mark.parametrize("is_adopted", [True, False])
@pytest.mark.parametrize("fault", ["deleted", "old", "damaged", "old after a reboot"])
async def test_voter_without_its_vote_abstains_until_it_has_caught_up(cluster, fault, is_adopted):
    request, path = build_request(cluster, 1), cluster["b"].context.directory.config_vote_path
    old_contents = path.read_bytes()
    for name in "ab":
        assert (await cluster[name].voter.cast_vote(request)).is_granted
    if is_adopted:
        cluster["a"].context.directory.write_config(request.proposal)
    await cluster["a"].disconnect()
    path.unlink()
    if fault != "deleted":
        path.write_bytes(old_contents[:-1] if fault == "damaged" else old_contents)
    if fault == "old after a reboot":
        await cluster["b"].reboot()

    assert not await cluster["b"].voter.catch_up()
    with pytest.raises(ClusterError, match=r"nothing was changed.*host b: its vote may be outdated"):
        await update_config(cluster.context, set_setting(2))

    await cluster["a"].connect()
    assert await cluster["b"].voter.catch_up() or await cluster["b"].voter.catch_up()
    await cluster["a"].disconnect()
    if not is_adopted:
        with pytest.raises(ClusterError, match="another command"):
            await update_config(cluster.context, set_setting(2))
    assert cluster["b"].context.config == request.proposal
    await update_config(cluster.context, set_setting(2))
    assert cluster["c"].context.config == replace(set_setting(2)(request.proposal), revision=3)


@pytest.mark.parametrize("fault", ["deleted", "old copy on a new machine"])
async def test_two_of_five_voters_do_not_catch_up_from_each_other(tmp_path, fault):
    async with run_scripted_cluster(tmp_path, "abcde") as cluster:
        request, path = build_request(cluster, 1), cluster["b"].context.directory.config_vote_path
        old_contents = path.read_bytes()
        for name in "abc":
            assert (await cluster[name].voter.cast_vote(request)).is_granted
        await cluster["c"].disconnect()
        cluster["a"].context.directory.config_vote_path.unlink()
        if fault == "deleted":
            path.unlink()
        else:
            await cluster["b"].disconnect()
            path.write_bytes(old_contents)
            await (await cluster.start_machine("successor", "b")).register()
            assert cluster["successor"].record.is_registered
        hosts = [cluster["a"], cluster.get("successor", cluster["b"])]

        assert not any([await host.voter.catch_up() for host in hosts * 2])
        await cluster["c"].connect()
        for host in hosts:
            assert await host.voter.catch_up()
            assert read_vote(host.context.directory).accepted == request.proposal


async def test_four_of_five_voters_catch_up_after_a_power_loss(tmp_path):
    async with run_scripted_cluster(tmp_path, "abcde") as cluster:
        await update_config(cluster.context, set_setting(1))
        await cluster["e"].disconnect()
        for name in "abcd":
            await cluster[name].reboot()
        assert all([await cluster[name].voter.catch_up() for name in "abcd"])


async def test_four_of_five_upgraded_voters_that_never_voted_catch_up(tmp_path):
    async with run_scripted_cluster(tmp_path, "abcde") as cluster:
        await cluster["e"].disconnect()
        hosts = [cluster[name] for name in "abcd"]
        for host in hosts:
            host.context.directory.config_vote_path.unlink()
            host.context.directory.machine.update_record(generation=UPGRADED_GENERATION, known_generations={})
            await host.reboot()
        for host in hosts:
            await host.register()
            assert host.record.generation > UPGRADED_GENERATION
        assert all([await host.voter.catch_up() for host in hosts])


async def test_running_command_completes_no_majority_with_a_forgotten_vote(cluster):
    request = build_request(cluster, 1)
    assert (await cluster["b"].voter.cast_vote(request)).is_granted
    cluster["b"].context.directory.config_vote_path.unlink()
    assert await cluster["b"].voter.catch_up()
    assert not any([(await host.voter.cast_vote(request)).is_granted for host in cluster.values()])


async def test_voter_whose_configuration_was_set_back_does_not_vote_on_that_revision_again(cluster):
    directory, request = cluster["b"].context.directory, build_request(cluster, 2)
    for value in (1, 3):
        await update_config(cluster.context, set_setting(value))
    directory.write_config(request.predecessor)
    assert not (await cluster["b"].voter.cast_vote(replace(request, ballot=1 << 40))).is_granted


async def test_votes_catch_up_after_every_host_has_rebooted(cluster):
    for host in cluster.values():
        await host.reboot()
    assert all([await host.voter.catch_up() for host in cluster.values()])
    assert await update_config(cluster.context, set_setting(1)) == []


async def test_restart_of_a_supervisor_beside_a_dead_host_keeps_its_vote(cluster):
    for name in "ab":
        await cluster[name].disconnect()
    await cluster["b"].start()
    assert await update_config(cluster.context, set_setting(1)) == ["a"]


async def test_operator_vouches_for_a_vote_file_but_not_for_its_absence(cluster):
    await cluster["a"].disconnect()
    await cluster["b"].reboot()
    cluster["b"].voter.trust_vote(accepts_data_loss=False)
    assert await update_config(cluster.context, set_setting(1)) == ["a"]
    cluster["b"].context.directory.config_vote_path.unlink()
    cluster["b"].voter.trust_vote(accepts_data_loss=False)
    with pytest.raises(ClusterError, match="abstains"):
        await update_config(cluster.context, set_setting(2))
    cluster["b"].voter.trust_vote(accepts_data_loss=False)
    assert not cluster["b"].voter.is_current()
    cluster["b"].voter.trust_vote(accepts_data_loss=True)
    assert await update_config(cluster.context, set_setting(2)) == ["a"]


async def test_vote_of_a_retired_machine_does_not_count(cluster):
    await cluster["c"].disconnect()
    successor = await cluster.start_machine("successor", "c")
    await successor.register()
    for name in ("a", "successor"):
        await cluster[name].disconnect()
    await cluster["c"].connect()
    with pytest.raises(ClusterError, match="host c: the machine that answers is retired"):
        await update_config(cluster.context, set_setting(1))


async def test_hosts_find_two_contents_of_a_revision_which_the_next_change_ends(cluster):
    assert await list_conflicting_hosts(cluster["a"].context) == []
    cluster["c"].context.directory.write_config(set_setting(1)(cluster.context.config))
    assert [await list_conflicting_hosts(cluster[name].context) for name in "abc"] == [["c"], ["c"], ["a", "b"]]
    await update_config(cluster.context, replace)
    assert [await list_conflicting_hosts(cluster[name].context) for name in "abc"] == [[]] * 3
