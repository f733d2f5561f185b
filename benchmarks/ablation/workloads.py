"""The chains of consecutive solves on which the variants are compared."""

from typing import NamedTuple

from testbed.infeasible_grids import DEFECTS
from testbed.real_day.forecasts import INTERVALS_PER_HOUR

_PGLIB_CASES = (
    *("case300_ieee", "case793_goc", "case1354_pegase", "case1888_rte", "case2000_goc"),
    *("case2383wp_k", "case2853_sdet", "case2869_pegase", "case3022_goc"),
)


class GridSpec(NamedTuple):
    kind: str  # "pglib", "generated", "real", "found" or "infeasible".
    seed: int
    feeder_count: int = 0
    case: str = ""  # The transmission network, if not the default of ``feeder_count``; or an infeasible grid's defect.

    def __str__(self) -> str:
        return "-".join(map(str, self))


class Chain(NamedTuple):
    """The first interval is solved cold, and each further one warm."""

    workload: str
    grid: GridSpec
    intervals: range
    scenario: str = "own"  # Of the offers of a PGLib or generated grid; see testbed/offers.py.
    secondary_cost_scale: float = 1.0

    def __str__(self) -> str:
        return f"{self.workload}/{self.grid}/{self.scenario}/{self.intervals.start}"


def _list_day_chains(grid: GridSpec, start_hours: tuple[float, ...], length: int) -> list[Chain]:
    starts = [round(INTERVALS_PER_HOUR * hour) for hour in start_hours]
    return [Chain(grid.kind, grid, range(start, start + length)) for start in starts]


def list_small_chains(seed: int) -> list[Chain]:
    """The as-found day loses a line at 10:00 and a generator at 17:00, which is still out at the evening peak."""
    generated, real = GridSpec("generated", seed, 120), GridSpec("real", seed, 200, "case2312_goc")
    return [
        *(
            Chain("pglib", GridSpec("pglib", seed, case=case), range(2), scenario)
            for case in _PGLIB_CASES
            for scenario in ("changing", "zero", "negative", "tenth-at-cap")
        ),
        *(Chain("generated", generated, range(8), each) for each in ("own", "zero", "negative", "changing")),
        *(Chain("flat", generated, range(2), each, secondary_cost_scale=0.0) for each in ("zero", "minus-one")),
        Chain("flat", real, range(150, 153), secondary_cost_scale=0.0),
        *_list_day_chains(real, (6.5, 12.5, 18.5), 7),
        *_list_day_chains(GridSpec("real", seed, 200, "case2000_goc"), (2.0, 18.0), 6),
        *_list_day_chains(GridSpec("found", seed, 100, "rts_gmlc"), (9.9, 16.9, 18.4), 6),
        *_list_day_chains(GridSpec("found", seed, 200), (9.9, 12.5, 18.4), 4),
        *(Chain("infeasible", GridSpec("infeasible", seed, 30, defect), range(1)) for defect in DEFECTS),
    ]


def list_full_chains(seed: int) -> list[Chain]:
    generated = GridSpec("generated", seed, 2400)
    return [
        *(Chain("generated", generated, range(9), each) for each in ("own", "zero", "negative")),
        Chain("flat", generated, range(3), "zero", secondary_cost_scale=0.0),
        *_list_day_chains(GridSpec("real", seed, 2400), (3.0, 7.0, 12.5, 15.0, 17.5), 9),
        *_list_day_chains(GridSpec("found", seed, 2400), (9.9, 16.9, 18.4), 5),
    ]
