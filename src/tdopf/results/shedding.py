"""The rows of shedding.parquet, and the cause of each as the result's prices show it.

See docs/reference/shortages.md.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray, encode_names
from tdopf.model.grid import GridHeader
from tdopf.model.islands import label_islands
from tdopf.model.result import Columns, build_bus_shedding, select_rows
from tdopf.model.shortage import SheddingCause
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Generators, TransmissionNetwork, find_bus_indices
from tdopf.model.unit_ranges import narrow_ranges_to_units
from tdopf.results.price_components import compute_branch_prices, label_ac_islands
from tdopf.verification.feeder import FeederCheck, FeederTotals
from tdopf.verification.transmission import evaluate_cost_curves

# A price from this fraction of the lost-load price on explains shedding, since the shed load's losses are saved too.
_SCARCITY_FRACTION = 0.8
_MIN_HEADROOM_MW = 1e-2
_OFFER_STEP_MW = 1e-3
_LISTED_FEEDER_COUNT = 8


def build_shedding(
    header: GridHeader,
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    limits: Columns,
    feeders: Mapping[str, FeederTotals],
    generators_without_ramps: Generators | None,
) -> Columns:
    """Return the table of a grid with ``[shortage]``. ``feeders`` shed load, and ``limits`` bind in transmission."""
    assert header.settings.shortage is not None
    bus_numbers = dict(zip(header.feeder_names, header.feeder_bus_numbers, strict=True))
    feeder_rows: Columns = {
        "bus": np.array([bus_numbers[name] for name in feeders], np.int64),
        "p_mw": np.array([totals.shed_mw for totals in feeders.values()]),
        "q_mvar": np.array([totals.shed_mvar for totals in feeders.values()]),
        "feeder": encode_names(list(feeders)),
        "fraction": np.array([totals.shed_fraction for totals in feeders.values()]),
    }
    bus_rows = build_bus_shedding(network.buses, solution.shed_mva)
    rows = {name: np.concatenate([values, feeder_rows[name]]) for name, values in bus_rows.items()}
    causes = [SheddingCause.UNKNOWN] * len(rows["bus"])
    if causes and solution.prices is not None:
        price = header.settings.shortage.lost_load_price_per_mwh
        causes = _find_causes(network, solution, limits, rows, price, generators_without_ramps)
    return select_rows(rows | {"cause": encode_names(causes)}, np.argsort(-rows["p_mw"], kind="stable"))


def describe_de_energised_feeders(
    header: GridHeader, network: TransmissionNetwork, checks: Sequence[FeederCheck]
) -> Iterator[str]:
    is_supplied = network.buses.in_service[find_bus_indices(network.buses, header.feeder_bus_numbers)].tolist()
    names = [
        check.feeder
        for check, has_supply in zip(checks, is_supplied, strict=True)
        if has_supply and check.totals and check.totals.shed_fraction and not check.totals.in_service
    ]
    if names:
        remainder = f" and {len(names) - _LISTED_FEEDER_COUNT} more" * (len(names) > _LISTED_FEEDER_COUNT)
        listed = ", ".join(names[:_LISTED_FEEDER_COUNT]) + remainder
        yield f"feeders that cannot meet their limits with any part of their load are de-energised: {listed}"


def _find_causes(
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    limits: Columns,
    rows: Columns,
    lost_load_price: float,
    generators_without_ramps: Generators | None,
) -> list[SheddingCause]:
    assert solution.prices is not None
    bus = find_bus_indices(network.buses, rows["bus"].tolist())
    q_per_p = np.divide(rows["q_mvar"], rows["p_mw"], out=np.zeros(len(bus)), where=rows["p_mw"] > 0)
    bus_value = solution.price_per_mwh[bus] + q_per_p * np.nan_to_num(solution.prices.price_per_mvarh[bus])
    is_local = (rows["feeder"] != b"") & (bus_value < _SCARCITY_FRACTION * lost_load_price)

    spare_mw, withheld_mw = _divide_headroom(network, solution, lost_load_price, generators_without_ramps)
    island = label_islands(network)
    shed_mw = np.bincount(island[bus], rows["p_mw"] * ~is_local, island.max() + 1)
    generator_island = island[network.generators.bus_index]
    amounts_mw = [np.bincount(generator_island, each, len(shed_mw)) for each in (spare_mw, *withheld_mw)]
    # Each kind of unused generation accounts for as much of an island's shed load as the earlier kinds leave.
    covered_mw = np.minimum(np.cumsum([np.zeros_like(shed_mw), *amounts_mw, shed_mw], axis=0), shed_mw)
    kinds = SheddingCause.VOLTAGE, SheddingCause.RAMP_LIMITS, SheddingCause.OFFERS, SheddingCause.CAPACITY
    causes = np.array(kinds, object)[np.diff(covered_mw, axis=0).argmax(axis=0)[island[bus]]]
    if (is_network := (causes == SheddingCause.VOLTAGE) & ~is_local).any():
        value = np.fmax(bus_value, lost_load_price)
        share = _compute_congestion_shares(network, solution, limits, spare_mw, bus, q_per_p, value)
        causes[is_network & ((share >= 0.5) | _find_outage_congestion(solution, bus, value))] = SheddingCause.CONGESTION
    causes[is_local] = SheddingCause.FEEDER_LIMITS
    causes[~network.buses.in_service[bus]] = SheddingCause.ISLANDED
    return causes.tolist()


def _find_outage_congestion(solution: TransmissionSolution, bus: IntegerArray, value: FloatArray) -> BoolArray:
    """Return whether the ratings after outages can explain half of each ``value``, and a lack of Mvar cannot."""
    assert solution.prices is not None
    total_price = solution.security_rows.terminal_price.sum() if solution.security_rows else 0.0
    return (total_price >= value / 2) & (np.abs(np.nan_to_num(solution.prices.price_per_mvarh[bus])) < value / 2)


def _divide_headroom(
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    lost_load_price: float,
    generators_without_ramps: Generators | None,
) -> tuple[FloatArray, tuple[FloatArray, FloatArray]]:
    """Return each generator's unused MW: those that only the network withholds, those that its ramp and offer do.

    An award of reserve uses the top of a generator's capacity.
    """
    generators, p_mw = network.generators, solution.generator_p_mw
    award_mw = 0.0 if solution.reserve_mw is None else solution.reserve_mw

    def compute_headroom(own: Generators, reserved_mw: FloatArray | float = 0.0) -> FloatArray:
        headroom_mw = np.nan_to_num(narrow_ranges_to_units(own, p_mw).p_max_mw - p_mw - reserved_mw, posinf=1e6)
        return np.where(generators.in_service & (headroom_mw > _MIN_HEADROOM_MW), headroom_mw, 0.0)

    unused_mw = compute_headroom(generators_without_ramps or generators, award_mw)
    headroom_mw = np.minimum(compute_headroom(generators), unused_mw)
    ramp_mw = unused_mw - headroom_mw
    cost, next_cost = (evaluate_cost_curves(generators.active_cost, p_mw + step) for step in (0.0, _OFFER_STEP_MW))
    is_expensive = (next_cost - cost) / _OFFER_STEP_MW >= _SCARCITY_FRACTION * lost_load_price
    return headroom_mw * ~is_expensive, (ramp_mw * ~is_expensive, (headroom_mw + ramp_mw) * is_expensive)


def _compute_congestion_shares(
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    limits: Columns,
    spare_mw: FloatArray,
    bus: IntegerArray,
    q_per_p: FloatArray,
    value: FloatArray,
) -> FloatArray:
    """Return the share of branch limits in the gap between each load's ``value`` and the price at spare generators.

    It is 1 in an AC island without spare generation, which only the limits of DC lines separate from some.
    """
    island, generator_bus = label_ac_islands(network), network.generators.bus_index
    per_mwh, per_mvarh = compute_branch_prices(network, solution, limits)

    def sum_over_spare(prices: FloatArray) -> FloatArray:
        weighted = spare_mw * np.nan_to_num(prices[generator_bus])
        return np.bincount(island[generator_bus], weighted, island.max() + 1).astype(float)[island[bus]]

    total_mw = sum_over_spare(np.ones(len(island)))
    with np.errstate(divide="ignore", invalid="ignore"):
        branch_gap = per_mwh[bus] + q_per_p * per_mvarh[bus] - sum_over_spare(per_mwh) / total_mw
        return np.where(total_mw > 0, branch_gap / (value - sum_over_spare(solution.price_per_mwh) / total_mw), 1.0)
