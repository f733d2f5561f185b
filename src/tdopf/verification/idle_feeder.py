"""What a feeder has by itself, as evidence that a result takes it further beyond its emergency limits."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.emergency_limits import ExcessRecorder
from tdopf.verification.feeder_limits import check_currents, check_voltage_limits
from tdopf.verification.findings import Findings
from tdopf.verification.power_flow import solve_power_flow
from tdopf.verification.sparse import SparsePattern

_STEP_LIMIT, _TOLERANCE_PU = 8, 1e-3  # The error after a Newton step is about the square of its length.
# The solver's own idle power flow has whole device positions, and can have a load on the other side of a jump.
_MARGIN_PU, _RELATIVE_MARGIN = 0.005, 0.02


class IdleComparison(NamedTuple):
    meets_limits: bool = False  # The idle feeder meets all emergency limits by a margin.
    # If it exceeds only lower voltage limits: by how much more the result's largest such excess is.
    added_undervoltage_pu: float = 0.0


def compare_with_idle_feeder(
    feeder: Feeder,
    conditions: FeederConditions,
    start: FeederSolution,
    published: ExcessRecorder,
    pattern: SparsePattern | None,
    bus_voltage_pu: float = 1.0,
) -> IdleComparison:
    """Compare a result with the power flow at ``bus_voltage_pu``, the least DER outputs and no device move."""
    solution = FeederSolution(
        start.voltage_pu,
        der_p_kw=np.clip(0.0, conditions.der_p_min_kw, conditions.der_p_max_kw),
        der_q_kvar=np.clip(0.0, conditions.der_q_min_kvar, conditions.der_q_max_kvar),
        device_setting=conditions.device_setting,
    )
    circuit, loads = feeder.circuit, (conditions.load_kw, conditions.load_kvar)
    for _ in range(_STEP_LIMIT):
        flow = solve_power_flow(circuit, *loads, solution, bus_voltage_pu * feeder.source_ratio, pattern)
        solution = replace(solution, voltage_pu=solution.voltage_pu + flow.correction_pu)
        if flow.voltage_error_pu.max() < _TOLERANCE_PU:
            break
    else:
        return IdleComparison()
    narrowed = replace(
        conditions,
        voltage_margin_pu=conditions.voltage_margin_pu + _MARGIN_PU,
        ampacity_scale=conditions.ampacity_scale * (1 - _RELATIVE_MARGIN),
    )
    findings, limits = Findings(feeder.name), published.limits
    lowest, highest = limits.voltage_min_pu + _MARGIN_PU, limits.voltage_max_pu - _MARGIN_PU
    recorder = ExcessRecorder(replace(limits, voltage_min_pu=lowest, voltage_max_pu=highest))
    check_voltage_limits(findings, circuit, narrowed, solution.voltage_pu, recorder)
    check_currents(findings, circuit, narrowed, flow, recorder)
    if findings.violations or flow.unstable_port:
        return IdleComparison()
    idle = recorder.largest_emergency_excesses
    if idle.keys() != {"voltage_min"}:
        return IdleComparison(meets_limits=not idle)
    return IdleComparison(False, published.largest_emergency_excesses.get("voltage_min", 0.0) - idle["voltage_min"])
