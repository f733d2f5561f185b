"""A coordinator whose host has not compared its clock with a majority dates no case by it."""

from contextlib import suppress
from unittest.mock import AsyncMock, MagicMock, patch

import pytest

from tdopf.cluster.coordinator import campaign
from tdopf.cluster.coordinator.studies.node import StudyCoordinator
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, UNBOUNDED_RANGE, ClockState


@pytest.mark.anyio
@pytest.mark.parametrize("solves_studies", [False, True])
async def test_coordinator_takes_no_work_until_its_time_is_confirmed(solves_studies):
    services, confirm_state = MagicMock(), AsyncMock(side_effect=[EtcdUnavailableError, None])
    services.catalog.watched_grids = {"grid": None}
    services.etcd.transact.side_effect = services.etcd.open_lease.side_effect = InterruptedError
    with (
        patch.multiple(CLUSTER_CLOCK, state=ClockState(0.0, UNBOUNDED_RANGE, False), confirm_state=confirm_state),
        patch.object(campaign.Campaign, "_wait_for_vacancy", return_value=None),
        suppress(InterruptedError),
    ):
        if solves_studies:
            await StudyCoordinator(services, "host").solve_until_idle()
        else:
            await campaign.Campaign(services, None)._campaign_for_grid("grid", 1)
    assert confirm_state.await_count == 2
