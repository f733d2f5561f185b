"""A feeder's compiled network depends only on the present case's conditions, never on earlier cases."""

import numpy as np
import pytest

from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.solver.feeder.model.formulation import Formulation
from testbed.discrete_controls import enable_discrete_controls
from tests.support.solving import select_feeder


@pytest.mark.parametrize("earlier_case", ["held devices", "other taps after held devices"])
def test_compiled_network_is_independent_of_earlier_cases(grid, earlier_case):
    grid = enable_discrete_controls(select_feeder(grid, "regulators"))
    feeder, settings = grid.feeders[0], grid.header.settings
    own_setting = feeder.conditions.device_setting
    steps = np.array([regulator.tap_step for regulator in feeder.circuit.regulators])
    steps = np.pad(steps, (0, len(own_setting) - len(steps)))

    def create_conditions(step_count, hold=0.0):
        columns = {"setting": own_setting + step_count * steps, "hold": np.full(len(steps), hold)}
        return apply_overrides(feeder, FeederOverrides(columns), settings)

    primary, standby = Formulation(feeder), Formulation(feeder)
    primary.update_network(create_conditions(1, hold=1.0))
    if earlier_case == "other taps after held devices":
        primary.update_network(create_conditions(2))
    problems = []
    for formulation in (primary, standby):
        formulation.update_network(conditions := create_conditions(1))
        problems.append(formulation.build_problem(conditions, 1.0))
    assert problems[0].controls.tobytes() == problems[1].controls.tobytes()
    assert [device.ratios.tolist() for device in primary.compiled.devices] == [
        device.ratios.tolist() for device in standby.compiled.devices
    ]
