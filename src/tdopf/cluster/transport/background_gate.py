"""Lets a coordinator pause a node's background transfers while a priority forecast needs the CPU, disk and network."""

import asyncio
from types import NoneType

from tdopf.cluster.transport.method import Method
from tdopf.cluster.transport.tasks import wait_for_event

# From a gateway to every coordinator: a priority forecast is being uploaded.
EXPECT_FORECAST = Method("coordinator.expect_forecast", NoneType, NoneType)
# From a coordinator to a worker or a storage node. The request is ``BackgroundGate.pause_work``'s argument.
PAUSE_BACKGROUND_WORK = Method("node.pause_background_work", float, NoneType)


class BackgroundGate:
    """A pause ends by itself, so a coordinator that is lost cannot stop the background work for ever."""

    def __init__(self) -> None:
        self._paused_until = 0.0
        self._is_changed = asyncio.Event()

    def pause_work(self, seconds: float) -> None:
        """Replace the present pause. Zero ``seconds`` end it."""
        self._paused_until = asyncio.get_running_loop().time() + seconds
        self._is_changed.set()

    async def wait_until_open(self) -> None:
        """Call this before each small piece of background work."""
        while (remaining_seconds := self._paused_until - asyncio.get_running_loop().time()) > 0:
            self._is_changed.clear()
            await wait_for_event(self._is_changed, remaining_seconds)
