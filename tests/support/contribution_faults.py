"""A solve that never ends with contributions, for ``testbed.patching``."""

import asyncio

from tdopf.cluster.coordinator import grid_leader
from tdopf.cluster.coordinator.cases.runner import CaseRunner


def install_endless_attempts(_switch_directory):
    """The timeout is fixed, because the real one depends on the previous forecast's latency."""
    commit_result = CaseRunner._commit_result

    async def commit_without_contributions(self, *arguments):
        if self._case.contribution_count:
            await asyncio.Event().wait()
        await commit_result(self, *arguments)

    CaseRunner._commit_result = commit_without_contributions
    grid_leader.compute_attempt_timeout = lambda _grid, case, _now: 1.0 if case.contribution_count else None
