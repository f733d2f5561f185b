"""The ``ScreeningPool`` of one machine."""

from concurrent.futures.process import BrokenProcessPool

import numpy as np

from tdopf.formats.codec import decode_value, encode_value
from tdopf.local.forked_map import map_in_forks
from tdopf.local.pool import ProcessLostError
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery
from tdopf.results.screening import PointScreener, Screening, merge_screenings

_PROCESS_SIZE_MIN = 1_000_000  # Outages times buses: about 30 ms, which repays a fork.


class LocalScreeningPool:
    def __init__(self, process_count: int) -> None:
        self._process_count = process_count

    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, is_checked: bool) -> Screening:
        screener, bus_count = PointScreener(point), len(point.network.buses.number)
        process_count = min(self._process_count, query.estimate_size(bus_count) // _PROCESS_SIZE_MIN)
        if process_count <= 1:
            return screener.screen_outages(query, is_checked)
        shards = query.list_shards(bus_count, process_count)
        # This process screens one outage and discards its findings, and the others inherit its factorizations.
        shards.insert(0, query.select_outages(np.append(query.outages, query.gradient_pairs[:, 0])[:1]))

        def screen_shard(index: int) -> bytes:
            return encode_value(screener.screen_outages(shards[index], is_checked))

        try:
            replies = map_in_forks(screen_shard, len(shards), min(process_count, len(shards) - 1), 1)[1:]
        except BrokenProcessPool as error:
            raise ProcessLostError(
                "a screening process ended unexpectedly; the machine may be out of memory"
            ) from error
        return merge_screenings(query, [decode_value(reply, Screening) for reply in replies])
