"""A feeder's exact power flow at a fixed dispatch, by repeating the verifier's Newton step."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.circuit import compute_base_ratios
from tdopf.verification.power_flow import solve_power_flow


@dataclass(frozen=True)
class DispatchFlow:
    voltage_pu: np.ndarray
    loading: float  # The largest current, over its limit.
    draw_mva: complex


def solve_dispatch(feeder, conditions, solution, source_pu):
    """Hold the DERs and devices of ``solution``, and start from its voltages."""
    for _ in range(20):
        flow = solve_power_flow(feeder.circuit, conditions.load_kw, conditions.load_kvar, solution, source_pu)
        solution = replace(solution, voltage_pu=solution.voltage_pu + flow.correction_pu)
        if flow.voltage_error_pu.max() < 1e-7:
            lines = feeder.circuit.lines
            limit = np.tile(np.repeat(lines.current_max_pu, np.diff(lines.offset)), 2) * conditions.ampacity_scale
            limit[len(lines.from_node) :] *= np.repeat(compute_base_ratios(feeder.circuit), np.diff(lines.offset))
            loading = (np.abs(flow.terminal_current_pu[: len(limit)]) / limit).max()
            rated_limit = feeder.circuit.elements.rated.max_amps * conditions.ampacity_scale
            loading = (np.abs(flow.rated_current_amps) / rated_limit).max(initial=loading)
            return DispatchFlow(solution.voltage_pu, loading, flow.draw_mva)
    raise AssertionError(f"the power flow of feeder {feeder.name} did not converge")
