"""Evidence that a feeder can meet its emergency limits by itself, so that a result must not exceed them."""

from dataclasses import replace

import numpy as np

from tdopf.model.emergency_limits import EmergencyLimits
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


def meets_emergency_limits_when_idle(
    feeder: Feeder,
    conditions: FeederConditions,
    start: FeederSolution,
    limits: EmergencyLimits,
    pattern: SparsePattern | None,
) -> bool:
    """Return whether ``limits`` hold by a margin at a bus voltage of 1 pu, the least DER outputs and no device move."""
    solution = FeederSolution(
        start.voltage_pu,
        der_p_kw=np.clip(0.0, conditions.der_p_min_kw, conditions.der_p_max_kw),
        der_q_kvar=np.clip(0.0, conditions.der_q_min_kvar, conditions.der_q_max_kvar),
        device_setting=conditions.device_setting,
    )
    circuit, loads = feeder.circuit, (conditions.load_kw, conditions.load_kvar)
    for _ in range(_STEP_LIMIT):
        flow = solve_power_flow(circuit, *loads, solution, feeder.source_ratio, pattern)
        solution = replace(solution, voltage_pu=solution.voltage_pu + flow.correction_pu)
        if flow.voltage_error_pu.max() < _TOLERANCE_PU:
            break
    else:
        return False
    narrowed = replace(
        conditions,
        voltage_margin_pu=conditions.voltage_margin_pu + _MARGIN_PU,
        ampacity_scale=conditions.ampacity_scale * (1 - _RELATIVE_MARGIN),
    )
    findings = Findings(feeder.name)
    lowest, highest = limits.voltage_min_pu + _MARGIN_PU, limits.voltage_max_pu - _MARGIN_PU
    recorder = ExcessRecorder(replace(limits, voltage_min_pu=lowest, voltage_max_pu=highest))
    check_voltage_limits(findings, circuit, narrowed, solution.voltage_pu, recorder)
    check_currents(findings, circuit, narrowed, flow, recorder)
    return not (recorder.exceeds_emergency_limits or findings.violations or flow.unstable_port)
