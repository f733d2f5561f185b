"""Checks a table's limit rows against the circuits of the feeders that they name."""

import asyncio
import math
import time
from itertools import islice, takewhile

from tdopf.cluster.protocol.validation import ContributedChecks
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.forecast.limit_rows import LimitChecks, check_limit_rows, raise_row_problems
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.model.errors import InputError
from tdopf.model.grid import GridHeader

_FEEDERS_PER_FETCH = 32
_MAX_PASSED_CHECK_COUNT = 1 << 16


class LimitChecker:
    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        # Consecutive forecasts repeat most rows, which then need no circuit. The least recently used is first.
        self._passed_checks: dict[tuple[str, bytes], None] = {}

    async def run_checks(
        self,
        header: GridHeader,
        refs: list[BlobRef],
        checks: dict[int, LimitChecks],
        source: str,
        contributed: ContributedChecks | None = None,
    ) -> None:
        """Raise ``InputError`` unless all ``checks`` pass. They and the feeders' blobs ``refs`` are by feeder index.

        The cheapest feeders come first, so that the timeout of ``contributed`` blames only the most expensive.
        """
        names, problems = header.feeder_names, list[str]()
        end_time = time.monotonic() + (contributed.timeout_seconds if contributed else math.inf)
        if contributed:
            checks = {
                index: {key: each for key, each in own.items() if key not in contributed.passed_keys[names[index]]}
                for index, own in checks.items()
                if names[index] in contributed.passed_keys
            }
        pending = {index: new for index, own in checks.items() if (new := self._select_new_checks(refs[index], own))}
        order = sorted(pending, key=lambda index: len(pending[index]) * refs[index].size if contributed else index)

        def has_time(_: object) -> bool:
            return time.monotonic() < end_time

        def check_feeder(data: bytes, own: LimitChecks) -> list[str]:
            return check_limit_rows(decode_feeder(data), takewhile(has_time, own.values()), header.settings)

        for start in takewhile(has_time, range(0, len(order), _FEEDERS_PER_FETCH)):
            batch = order[start : start + _FEEDERS_PER_FETCH]
            blobs = await self._blobs.get_many([refs[index] for index in batch])
            for data, index in takewhile(has_time, zip(blobs, batch, strict=True)):
                problems += (found := await asyncio.to_thread(check_feeder, data, pending[index]))
                if has_time(index) and not found:
                    self._record_passed_checks(refs[index], pending.pop(index))
        raise_row_problems(source, problems)
        if pending:
            reason = "the check of its limit rows did not end in time"
            raise InputError(*(f"{source}: feeder {names[index]!r}: {reason}" for index in pending))

    def _select_new_checks(self, ref: BlobRef, checks: LimitChecks) -> LimitChecks:
        passed = {key: each for key, each in checks.items() if (ref.digest, key) in self._passed_checks}
        self._record_passed_checks(ref, passed)
        return {key: each for key, each in checks.items() if key not in passed}

    def _record_passed_checks(self, ref: BlobRef, checks: LimitChecks) -> None:
        for key in checks:
            self._passed_checks[ref.digest, key] = self._passed_checks.pop((ref.digest, key), None)
        if len(self._passed_checks) > _MAX_PASSED_CHECK_COUNT:
            self._passed_checks = dict.fromkeys(islice(self._passed_checks, _MAX_PASSED_CHECK_COUNT // 2, None))
