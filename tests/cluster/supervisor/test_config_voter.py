"""A voter that has forgotten a vote gives no revision a second content."""

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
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
