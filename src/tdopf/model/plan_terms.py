"""What a plan adds to the binding case: narrower generator ranges, and offers with the opportunity costs.

The solver dispatches by those offers, whereas a result's objective is at the forecast's own.
"""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.batteries import set_battery_offers
from tdopf.model.forecast import FeederOverrides, Forecast, override_values
from tdopf.model.grid import FeederConditions
from tdopf.model.packed_arrays import PackedArrays
from tdopf.model.ramps import remove_ramp_limits
from tdopf.model.transmission import TransmissionNetwork

RANGE_COLUMNS = ("plan_p_min_mw", "plan_p_max_mw")
# The first two replace a battery's offers, and the third is then its quadratic term.
BATTERY_COLUMNS = ("plan_charge_cost_per_mwh", "plan_discharge_cost_per_mwh", "plan_cost_per_mw2h")
# Added to the cost of any other generator.
RAMP_COLUMNS = ("opportunity_cost_per_mwh", BATTERY_COLUMNS[2])
DER_COLUMNS = (*BATTERY_COLUMNS, RANGE_COLUMNS[1])  # Of a feeder's battery.
TERM_COLUMNS = (*RANGE_COLUMNS, RAMP_COLUMNS[0], *BATTERY_COLUMNS)


@dataclass(frozen=True, slots=True)
class PlanTerms:
    """NaN is a term that the plan does not set."""

    look_ahead_minutes: float  # 0 if the case was solved without its plan.
    inputs_digest: str  # Of the model and the forecast that the plan is for.
    generator_columns: dict[str, FloatArray]  # Each of TERM_COLUMNS.
    der_columns: dict[str, PackedArrays]  # Each of DER_COLUMNS, or none.

    def apply_to_forecast(self, forecast: Forecast) -> Forecast:
        """Narrow the generators' ranges, and add ``der_columns`` for ``replace_der_offers``."""
        network, feeders = forecast.transmission, forecast.feeders
        forecast = replace(
            forecast, feeders=replace(feeders, initial_columns=feeders.initial_columns | self.der_columns)
        )
        bounds_mw = np.array([self.generator_columns[name] for name in RANGE_COLUMNS])
        if np.isnan(bounds_mw).all():
            return forecast
        own_mw = np.array([network.generators.p_min_mw, network.generators.p_max_mw])
        p_min_mw, p_max_mw = np.sort(override_values(own_mw, np.clip(bounds_mw, *own_mw)), axis=0)
        return replace(
            forecast,
            transmission=replace(network, generators=replace(network.generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw)),
            generators_without_ramps=remove_ramp_limits(forecast).generators,
        )

    def replace_generator_offers(self, network: TransmissionNetwork) -> TransmissionNetwork:
        charge, discharge, _ = (self.generator_columns[name] for name in BATTERY_COLUMNS)
        generators, polynomial = network.generators, network.generators.cost_polynomial.copy()
        polynomial[~np.isnan(charge), 2:] = 0.0
        polynomial[:, 1:3] += np.nan_to_num(np.column_stack([self.generator_columns[name] for name in RAMP_COLUMNS]))
        generators = replace(generators, cost_polynomial=polynomial)
        if (batteries := network.batteries) is not None:
            rows = batteries.generator_index
            offers = replace(batteries, charge_cost_per_mwh=charge[rows], discharge_cost_per_mwh=discharge[rows])
            generators = set_battery_offers(generators, offers, keeps_outer_segments=True)
        return replace(network, generators=generators)


def replace_der_offers(conditions: FeederConditions, overrides: FeederOverrides) -> FeederConditions:
    """Return the conditions by which the feeder is dispatched; the same object without a plan."""
    if BATTERY_COLUMNS[0] not in overrides.columns:
        return conditions
    charge, discharge, quadratic, bound_mw = (overrides.columns[name] for name in DER_COLUMNS)
    own_premium = override_values(0.0, conditions.der_discharge_premium_per_mwh)
    return replace(
        conditions,
        der_cost_per_mwh=override_values(conditions.der_cost_per_mwh, charge),
        der_discharge_premium_per_mwh=override_values(own_premium, (discharge - charge).clip(0)),
        der_cost_per_mw2h=override_values(conditions.der_cost_per_mw2h, quadratic),
        der_p_max_kw=np.fmin(conditions.der_p_max_kw, np.maximum(1e3 * bound_mw, conditions.der_p_min_kw)),
    )
