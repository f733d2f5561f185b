"""Compares the screening's status of each outage with the solutions of ``oracle/outage_modes.py``."""

from enum import StrEnum

import numpy as np

from tdopf.model.contingency import OperatingPoint, get_outage, list_outage_indices
from tdopf.model.screening import ScreeningQuery
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.interface import SolveError
from tdopf.solver.transmission_only import solve_transmission
from testbed.oracle.outage_modes import OutageEquations

# A solution this near to the intact state is taken to be on the upper branch.
_NEAR_VOLTAGE_PU, _NEAR_ANGLE_RAD = 0.1, 0.7
_LARGEST_ERROR_PU = 1e-4


class Agreement(StrEnum):
    SOLVED = "solved by both"
    UNSOLVED = "unsolved, without a near solution"
    MISSED = "unsolved, with a near solution"
    FALSE = "solved, but no solution"


def compare_statuses(network: TransmissionNetwork) -> dict[str, Agreement]:
    """Compare the outages that de-energise no bus, at the optimum of ``network``. Without an optimum there are none."""
    try:
        point = OperatingPoint(network, solve_transmission(network).unpriced_solution)
    except SolveError:
        return {}
    states, agreements, intact_pu = {}, {}, point.compute_phasors()
    outages = (
        OutageScreener(point)
        .screen_outages(
            ScreeningQuery(list_outage_indices(network)),
            lambda batch: states.update(zip(batch.outage.tolist(), batch.voltage_pu, strict=True)),
        )
        .outages
    )
    for index in outages.outage[outages.lost_bus_count == 0].tolist():
        outage = get_outage(network, index)
        equations = OutageEquations(point, outage)
        if index in states:
            is_right = equations.measure_error(states[index]) < _LARGEST_ERROR_PU
            agreement = Agreement.SOLVED if is_right else Agreement.FALSE
        else:
            is_missed = any(_is_near(each, intact_pu) for each in equations.iterate_solutions(intact_pu))
            agreement = Agreement.MISSED if is_missed else Agreement.UNSOLVED
        agreements[outage.name] = agreement
    return agreements


def _is_near(state_pu, intact_pu):
    is_level_near = abs(abs(state_pu) - abs(intact_pu)).max() < _NEAR_VOLTAGE_PU
    return is_level_near and np.ptp(np.angle(state_pu / intact_pu)) < _NEAR_ANGLE_RAD
