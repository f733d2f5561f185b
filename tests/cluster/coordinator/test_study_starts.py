"""What counts toward a study's limit of starts."""

from unittest import mock

import pytest

from tdopf.cluster.coordinator.studies import node
from tdopf.cluster.storage.messages import StorageUnavailableError
from tests.support.simulated_cluster import simulate


@simulate
async def test_interrupted_study_is_not_started_again_while_the_disks_are_full(monkeypatch):
    case = mock.Mock(start_count=1, received_at=0.0, deadline_seconds=1e12)
    case.status.is_final, case.model.feeder_count = False, 0
    services, runner = mock.Mock(catalog=mock.AsyncMock(), blobs=mock.AsyncMock()), mock.AsyncMock(node.CaseRunner)
    services.catalog.find_case.return_value = case
    monkeypatch.setattr(node, "CaseRunner", mock.Mock(return_value=runner))
    coordinator, claim = node.StudyCoordinator(services, "host"), mock.Mock(study=mock.Mock(batch_id=None))

    services.blobs.check_writable.side_effect = StorageUnavailableError("the disks are full")
    with pytest.raises(StorageUnavailableError):
        await coordinator._finish_study(claim)
    runner.finish_case.assert_not_called()

    services.blobs.check_writable.side_effect = None
    await coordinator._finish_study(claim)
    runner.finish_case.assert_awaited_once()
