"""The rules by which a DER's equipment narrows its ratings in a given interval."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IndexArray

NO_CURVE = -1


@dataclass(frozen=True, slots=True)
class DerRules:
    """Each array has one entry per DER."""

    rated_kw: FloatArray  # PV: Pmpp. Generator: kW. Storage: kWrated.
    temperature_factor: FloatArray  # PV: the P-TCurve at its Temperature, already included in Ders.nominal_kw.
    cut_in_kw: FloatArray  # PV: the panel power below which the inverter may be off.
    has_q_while_off: BoolArray  # PV: false with VarFollowInverter.
    q_start_kw: FloatArray  # The delivered power below which Q is zero. Storage with such a threshold gets no Q.
    q_full_kw: FloatArray  # PV: the delivered power below which the limits of Q are proportional to it.
    idle_kw: FloatArray  # Storage: the constant loss on the DC side.
    curve_index: IndexArray  # In efficiency_curves, or NO_CURVE.
    efficiency_curves: tuple[FloatArray, ...]  # Each [2, point]: DC power per unit of kVA, ascending, and efficiency.
    accepts_setpoints: BoolArray  # Whether the engine's own device delivers any setpoint within the bounds.


def create_neutral_rules(der_count: int) -> DerRules:
    """Return rules that leave the ratings as they are."""
    zero, one, true = np.zeros(der_count), np.ones(der_count), np.ones(der_count, np.bool_)
    return DerRules(zero, one, zero, true, zero, zero, zero, np.full(der_count, NO_CURVE, np.int32), (), ~true)
