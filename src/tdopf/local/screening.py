"""The ``ScreeningPool`` of one machine."""

from concurrent.futures.process import BrokenProcessPool

from tdopf.formats.codec import decode_value, encode_value
from tdopf.local.forked_map import map_in_forks
from tdopf.local.pool import ProcessLostError
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery
from tdopf.results.screening import PointScreener, Screening, merge_screenings

_SHARDS_PER_PROCESS = 2


class LocalScreeningPool:
    def __init__(self, process_count: int) -> None:
        self._process_count = process_count

    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, is_checked: bool) -> Screening:
        screener, bus_count = PointScreener(point), len(point.network.buses.number)
        shard_count = len(query.list_shards(bus_count, _SHARDS_PER_PROCESS * self._process_count))
        if min(shard_count, self._process_count) == 1:
            return screener.screen_outages(query, is_checked)
        # This process screens the first shard, and the others inherit its factorizations.
        shards = query.select_outages(query.outages[1:]).list_shards(bus_count, shard_count)
        shards.insert(0, query.select_outages(query.outages[:1]))

        def screen_shard(index: int) -> bytes:
            return encode_value(screener.screen_outages(shards[index], is_checked))

        try:
            replies = map_in_forks(screen_shard, len(shards), min(self._process_count, shard_count), 1)
        except BrokenProcessPool as error:
            raise ProcessLostError(
                "a screening process ended unexpectedly; the machine may be out of memory"
            ) from error
        return merge_screenings(query, [decode_value(reply, Screening) for reply in replies])
