"""The weights of the secondary costs.

docs/reference/secondary-costs.md defines them, and the journal has the measurements.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import DerKind, Ders
from tdopf.model.control_costs import ControlCosts
from tdopf.model.converter_limits import freeze_reactive_ranges
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.transmission import TransmissionNetwork

# For P and Q, in $/MWh and $/Mvarh: the marginal cost of a control that is its whole size away from its reference.
GENERATOR_MARGINAL_COSTS = np.array([0.05, 0.03])
DER_MARGINAL_COSTS = np.array([0.3, 1.0])
# A control's movement weight over its reference weight. Under a repeated forecast, each move is at most this
# fraction of the one before, so the third is a ten-thousandth of the first.
MOVEMENT_WEIGHT_RATIO = 0.01
# Of one tap or capacitor step, in $/h during its interval, per MVA of the feeder's load.
OPERATION_COST_PER_MVA = 0.05

_GENERATOR_SIZE_RANGE_MW = (1e-3, 1e4)
_SMALLEST_DER_SIZE_KVA = 0.1


def compute_der_sizes(ders: Ders) -> FloatArray:
    """Return each DER's size in MVA: its rating, or its largest finite P and Q if they are less."""
    largest_q = np.maximum(-ders.q_min_kvar, ders.q_max_kvar)
    size_kva = np.minimum(ders.rating_kva, np.hypot(ders.nominal_kw, np.where(np.isfinite(largest_q), largest_q, 0.0)))
    return np.maximum(size_kva, _SMALLEST_DER_SIZE_KVA) / 1e3


def _create_control_costs(weight: FloatArray, reference: FloatArray, origin: FloatArray | None) -> ControlCosts:
    if origin is None:
        return ControlCosts(weight, reference, np.zeros_like(weight), reference)
    is_known = np.isfinite(origin)
    return ControlCosts(weight, reference, MOVEMENT_WEIGHT_RATIO * weight * is_known, np.where(is_known, origin, 0.0))


def add_generator_costs(
    network: TransmissionNetwork, scale: float, previous_mva: FloatArray | None = None
) -> TransmissionNetwork:
    """Return ``network``, whose limits must not include ramps, with its secondary costs.

    ``previous_mva`` is [generator, (P, Q)] as last published, and NaN where that is unknown.
    """
    if not scale:
        return network
    generators = freeze_reactive_ranges(network, np.ones(len(network.buses.number))).generators
    lower = np.where(generators.in_service, [generators.p_min_mw, generators.q_min_mvar], 0.0).T.copy()
    upper = np.where(generators.in_service, [generators.p_max_mw, generators.q_max_mvar], 0.0).T.copy()
    if (exponent := network.generators.q_voltage_exponent) is not None:
        # A compensator's Q varies with the voltage, so a narrow range that excludes 0 would hold its bus at 1 pu.
        rows = exponent > 0
        lower[rows, 1], upper[rows, 1] = lower[rows, 1].clip(max=0), upper[rows, 1].clip(min=0)
    size = np.clip(upper - lower, *_GENERATOR_SIZE_RANGE_MW)
    weight = scale * GENERATOR_MARGINAL_COSTS / (2 * size) * generators.in_service[:, None]
    if generators.q_per_p is not None:
        weight[:, 1] *= np.isnan(generators.q_per_p)  # At a fixed power factor, Q is not a control.
    origin = None if previous_mva is None else np.clip(previous_mva, lower, upper)  # A forced move is free.
    return replace(network, secondary_costs=_create_control_costs(weight, np.clip(0.0, lower, upper), origin))


def add_feeder_costs(
    feeder: Feeder, conditions: FeederConditions, scale: float, previous_mva: FloatArray | None = None
) -> FeederConditions:
    """Return ``conditions`` with their secondary costs. ``previous_mva`` is [DER, (P, Q)], as for generators."""
    if not scale:
        return conditions
    ders, own = feeder.circuit.ders, feeder.conditions
    weight = scale / 2 * DER_MARGINAL_COSTS / compute_der_sizes(ders)[:, None]
    reference = np.zeros_like(weight)
    reference[:, 0] = np.where(ders.kind == DerKind.PV_SYSTEM, conditions.der_p_max_kw / 1e3, 0.0)
    has_devices = (conditions.device_setting_min < conditions.device_setting_max).any()
    load_mva = float(np.hypot(own.load_kw, own.load_kvar).sum()) / 1e3 if has_devices else 0.0
    return replace(
        conditions,
        der_secondary_costs=_create_control_costs(weight, reference, previous_mva),
        device_operation_cost=scale * OPERATION_COST_PER_MVA * load_mva,
    )
