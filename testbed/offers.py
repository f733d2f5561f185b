"""Seeded scenarios of generator offers. They change only costs, so a feasible case stays feasible under all of them."""

import numpy as np
import pyarrow as pa
from pyarrow import parquet

from tdopf.model.forecast import apply_transmission_overrides

PRICE_CAP_PER_MWH = 9000.0
SCENARIOS = {
    "own": "the case's own costs",
    "zero": "the cheapest 80% of capacity at 0 $/MWh",
    "minus-one": "the cheapest 80% of capacity at -1 $/MWh",
    "negative": "the cheapest 80% of capacity at -30 to -5 $/MWh",
    "one-at-cap": "one idle generator at 9,000 $/MWh",
    "tenth-at-cap": "a random 10% of capacity at 9,000 $/MWh",
    "changing": "every offer times a lognormal factor (sigma 0.4), drawn again in each interval",
    "flipping": "the cheapest 80% of capacity changes sign in each interval",
    "rotating": "another of the scenarios above in each interval",
}
_ROTATION = ("negative", "own", "one-at-cap", "zero", "tenth-at-cap", "minus-one", "changing", "flipping")
_IDLE_RANGE_FRACTION = 1e-4


class OfferScenarios:
    """The offers for ``network``. ``dispatch_mw`` is its optimum at its own costs, which shows the idle generators."""

    def __init__(self, network, dispatch_mw, seed):
        generators, rng = network.generators, np.random.default_rng(seed)
        self._seed = seed
        self._own_offer = generators.cost_polynomial[:, 1].copy()
        piecewise, first_segment = np.unique(generators.segment_generator, return_index=True)
        self._own_offer[piecewise] += generators.segment_slope[first_segment]
        # Pmax may be infinite, or not positive for a dispatchable load.
        capacity_mw = generators.in_service * generators.p_max_mw.clip(0, abs(network.buses.load_mw).sum())
        self._is_producer = capacity_mw > 0
        merit_order = np.argsort(self._own_offer, kind="stable")
        self._is_cheap = _select_capacity(capacity_mw, merit_order, 0.8)
        self._is_in_tenth = _select_capacity(capacity_mw, rng.permutation(len(capacity_mw)), 0.1)
        self._negative_offer = rng.uniform(-30, -5, len(capacity_mw)).round(2)
        range_mw = capacity_mw - generators.p_min_mw
        is_idle = self._is_producer & (dispatch_mw - generators.p_min_mw < _IDLE_RANGE_FRACTION * range_mw)
        capped = (
            rng.choice(np.flatnonzero(is_idle)) if is_idle.any() else merit_order[self._is_producer[merit_order]][-1]
        )
        self._is_capped = np.arange(len(capacity_mw)) == capped  # The dearest generator, if none is idle.

    def compute_offers(self, scenario, interval):
        """Return each generator's offer in $/MWh, or NaN where it keeps its own cost curve."""
        if scenario == "rotating":
            scenario = _ROTATION[interval % len(_ROTATION)]
        factor = np.random.default_rng([self._seed, interval]).lognormal(0, 0.4, len(self._own_offer))
        has_offer, offer = {
            "own": (np.zeros_like(self._is_cheap), np.nan),
            "zero": (self._is_cheap, 0.0),
            "minus-one": (self._is_cheap, -1.0),
            "negative": (self._is_cheap, self._negative_offer),
            "one-at-cap": (self._is_capped, PRICE_CAP_PER_MWH),
            "tenth-at-cap": (self._is_in_tenth, PRICE_CAP_PER_MWH),
            "changing": (self._is_producer, self._own_offer * factor),
            "flipping": (self._is_cheap, self._own_offer * (1 if interval % 2 else -1)),
        }[scenario]
        return np.where(has_offer, offer, np.nan)


def apply_offers(network, offers):
    """Return ``network`` as a forecast with ``offers`` would leave it."""
    column = np.pad(offers, (len(network.buses.number), len(network.branches.from_index)), constant_values=np.nan)
    return apply_transmission_overrides(network, {"cost_per_mwh": column, "cost_per_mw2h": 0 * column})


def append_offers(forecast_table, offers):
    """Return a table from ``ForecastSeries.build_table`` with one more row for each offer."""
    rows = np.flatnonzero(~np.isnan(offers))
    elements = pa.array([f"gen.{row + 1}" for row in rows], pa.string()).dictionary_encode()
    offer_table = pa.table({"element": elements, "cost_per_mwh": offers[rows]})
    return pa.concat_tables([forecast_table, offer_table], promote_options="default")


def encode_forecast_table(table):
    output = pa.BufferOutputStream()
    parquet.write_table(table, output, store_schema=False)
    return output.getvalue().to_pybytes()


def _select_capacity(capacity_mw, order, fraction):
    """Return the mask of the fewest first generators of ``order`` that have ``fraction`` of the capacity."""
    is_selected = np.empty(len(order), bool)
    is_selected[order] = capacity_mw[order].cumsum() - capacity_mw[order] < fraction * capacity_mw.sum()
    return is_selected & (capacity_mw > 0)
