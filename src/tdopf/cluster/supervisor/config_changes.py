"""Changing the configuration. A change starts from the supervisors' configuration, never from the caller's file."""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.catalog.transitions import Change, record_clock_gaps
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import DEFAULT_SITE, ClusterConfig, Role
from tdopf.cluster.runtime.clock_exchange import fetch_single_clock_history
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.upgrade import confirm_upgrade
from tdopf.cluster.supervisor.config_exchange import (
    fetch_newest_config,
    pull_config,
    send_config,
    validate_successor,
)
from tdopf.cluster.supervisor.config_vote import choose_successor
from tdopf.cluster.supervisor.config_voter import read_vote
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.replica_moves import (
    check_address_change,
    check_service_moves,
    wait_until_growable,
    wait_until_movable,
)
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)


async def update_config(
    context: ClusterContext, change: Callable[[ClusterConfig], ClusterConfig], *, accepts_data_loss: bool = False
) -> list[str]:
    """Apply ``change`` to the cluster's configuration and distribute it; return the hosts that were not reached.

    With ``accepts_data_loss``, neither a majority of the voters nor one of a moved replica's peers is required. That
    holds only for ``change``, not for an interrupted command's.
    """
    directory = context.directory
    current = await pull_config(context)
    updated = replace(change(current), revision=current.revision + 1)
    await validate_successor(current, updated)
    if _has_sites(updated) and not _has_sites(current) and not await confirm_upgrade(context, version=5):
        raise InputError("an earlier tdopf release cannot read a site or a witness: start and upgrade every host first")
    if len(updated.hosts) > 1 and current.get_nodes(Role.ETCD) and current.get_nodes(Role.STORAGE):
        await _store_single_clock_gaps(context)
    chosen, unreached_hosts = await _commit_successor(context, current, updated, accepts_data_loss)
    if chosen:
        directory.follow_config(chosen)
    if chosen != updated:
        raise ClusterError(
            "another command changed the configuration meanwhile; check `tdopf cluster status`, and repeat this one"
        )
    if directory.has_unapplied_edit(updated):
        logger.warning("%s has an edit that is not in effect; see `tdopf cluster apply`", directory.config_path)
    return unreached_hosts


async def finish_interrupted_change(context: ClusterContext) -> None:
    """Complete a change that this host's supervisor has accepted, so that it does not wait for the next command."""
    if proposal := read_vote(context.directory).accepted:
        await _commit_successor(context, context.config, proposal, accepts_data_loss=False)


def rebase_edit(directory: ClusterDirectory, edited: ClusterConfig, current: ClusterConfig) -> ClusterConfig:
    """Return ``edited`` with the revision of ``current``. An edit of an earlier revision would undo later changes."""
    config = replace(edited, revision=current.revision)
    if edited.revision < current.revision and config != current:
        raise InputError(
            f"{directory.config_path} has revision {edited.revision}, but the cluster is at revision "
            f"{current.revision}: copy {directory.adopted_config_path} over it, and repeat the edit"
        )
    return config


async def _commit_successor(
    context: ClusterContext, current: ClusterConfig, proposal: ClusterConfig, accepts_data_loss: bool
) -> tuple[ClusterConfig | None, list[str]]:
    """Return the revision after ``current``, which need not be ``proposal``, and the hosts that lack it."""

    async def check_proposal(candidate: ClusterConfig, is_accepted: bool) -> None:
        # An accepted proposal cannot be withdrawn, so the loss of its target host would block every later change.
        if not (accepts_data_loss and candidate == proposal):
            await wait_until_movable(context, current, candidate, needs_target=not is_accepted)
            if not is_accepted:
                await wait_until_growable(context, current, candidate)
                await check_service_moves(context, current, candidate)
                await check_address_change(context, current, candidate)

    chosen = await choose_successor(context, current, proposal, check_proposal, accepts_minority=accepts_data_loss)
    if (chosen := chosen or await fetch_newest_config(context)) is None:
        return None, []
    return chosen, await send_config(context, chosen, list(dict.fromkeys((*current.hosts, *chosen.hosts))))


def _has_sites(config: ClusterConfig) -> bool:
    return any(host.site != DEFAULT_SITE or host.witness for host in config.hosts)


async def _store_single_clock_gaps(context: ClusterContext) -> None:
    """A host's gaps count only while it is the only one, so the grids must keep them."""
    if (history := await fetch_single_clock_history(context)) and history.gaps:
        store = GridStore(context.etcd, context.blobs)
        for grid in await store.read_all_grids():
            await store.update_grid(grid.id, lambda record: Change(record_clock_gaps(record, history.gaps)))
