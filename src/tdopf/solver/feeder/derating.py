"""The reduction of a feeder's export or load after a run has ended on the lower branch of its PV curve.

Reactive support can keep that branch within the voltage limits, so no limit excludes it.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.circuit import Circuit
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.kernels.shedding import get_shed_fraction
from tdopf.solver.feeder.limited_phasors import compute_limited_voltages
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem

_RETAINED_FRACTION = 0.95  # Of the power of an unstable iterate.
_REACTIVE_LOSS_MIN = 0.3  # Over the load or the active draw. At the loadability limit, it is about 1.
_VOLTAGE_STEP_PU, _SENSITIVITY_MAX = 1e-3, -0.1


class Derating(NamedTuple):
    export_fraction: float = 1.0  # Of each DER's largest output.
    served_fraction: float = 1.0  # Of the consuming loads.

    def apply_to_conditions(self, conditions: FeederConditions) -> FeederConditions:
        if self.export_fraction < 1:
            highest_kw = np.minimum(conditions.der_p_max_kw, self.export_fraction * conditions.der_p_max_kw)
            conditions = replace(conditions, der_p_max_kw=np.maximum(highest_kw, conditions.der_p_min_kw))
        return conditions.shed_load(1 - self.served_fraction)


def sum_capacitor_mvar(circuit: Circuit) -> float:
    """Return the output of all capacitors at 1 pu and at their imported settings."""
    elements = circuit.elements
    sizes = np.diff(elements.offset)
    starts = np.cumulative_sum(sizes**2, include_initial=True)
    return sum(
        float(elements.admittance[starts[index] : starts[index + 1] : sizes[index] + 1].imag.sum())
        for index in np.flatnonzero(np.strings.startswith(elements.name, b"capacitor.")).tolist()
    )


def propose_derating(
    formulation: Formulation,
    subproblem: Subproblem,
    conditions: FeederConditions,
    derating: Derating,
    *,
    capacitor_mvar: float,
    may_shed: bool,
) -> Derating:
    """Return ``derating``, or a larger one if the solved iterate is unstable and that can help.

    ``conditions`` have ``derating`` applied. The iterate may be overwritten.
    """
    draw_mw, draw_mvar = subproblem.work.response[1:, -1].tolist()
    der_mw, der_mvar = subproblem.control[: subproblem.shed_index].reshape(-1, 2).T.copy()
    served = 1 - get_shed_fraction(subproblem.arrays)
    loss_mvar = draw_mvar + capacitor_mvar + der_mvar.sum() - served * conditions.load_kvar.sum() / 1e3
    power_mw = max(abs(draw_mw), served * conditions.load_kw.sum() / 1e3)
    if loss_mvar <= _REACTIVE_LOSS_MIN * power_mw or not _is_unstable(formulation, subproblem):
        return derating
    if draw_mw > 0:
        fraction = _RETAINED_FRACTION * served * derating.served_fraction
        return derating._replace(served_fraction=fraction) if may_shed else derating
    highest_kw = conditions.der_p_max_kw
    if not (is_curtailable := 1e3 * der_mw > conditions.der_p_min_kw.clip(0) + 1e-3 * abs(highest_kw)).any():
        return derating
    usage = float((1e3 * der_mw[is_curtailable] / highest_kw[is_curtailable]).max())
    return derating._replace(export_fraction=_RETAINED_FRACTION * usage * derating.export_fraction)


def _is_unstable(formulation: Formulation, subproblem: Subproblem) -> bool:
    """Return whether a higher boundary voltage lowers a limited voltage, with all controls fixed."""
    voltages = abs(compute_limited_voltages(formulation, subproblem))
    subproblem.step_power_flow(float(subproblem.scalars["voltage"]) + _VOLTAGE_STEP_PU)
    change = abs(compute_limited_voltages(formulation, subproblem)) - voltages
    return bool((change < _SENSITIVITY_MAX * _VOLTAGE_STEP_PU).any())
