"""Comparison of a result with its replay in the OpenDSS engine."""

import numpy as np

from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.opendss.replay import replay_setpoints
from tdopf.formats.result.decoding import decode_feeder_solution, decode_transmission_solution
from tdopf.model.forecast import create_empty_forecast
from tdopf.results.feeder_case import prepare_feeder

REPLAY_TOLERANCE_PU = 1e-6


def compute_replay_errors(grid_directory, grid, files, forecast=None):
    """Return, by feeder name, the largest voltage difference and the draw difference, both per unit."""
    forecast = forecast or create_empty_forecast(grid.header)
    network, transmission = grid.header.transmission, decode_transmission_solution(grid.header, files)
    bus_voltage_pu = dict(zip(network.buses.number.tolist(), transmission.voltage_pu, strict=True))
    draw_mva = transmission.boundary_p_mw + 1j * transmission.boundary_q_mvar
    definitions = read_grid_definition(grid_directory).feeders
    errors = {}
    for index, stored in enumerate(grid.feeders):
        case = prepare_feeder(stored, forecast.feeders[index], grid.header.settings)
        feeder, conditions = case.feeder, case.conditions
        solution = decode_feeder_solution(feeder, files)
        script = format_setpoint_script(feeder, conditions, solution, bus_voltage_pu[feeder.bus_number])
        replay = replay_setpoints(definitions[index].model_path, script)
        errors[feeder.name] = (
            np.abs(replay.get_voltage_pu(feeder.circuit) - solution.voltage_pu).max(),
            abs(complex(replay.draw_mw, replay.draw_mvar) - draw_mva[index]) / network.base_mva,
        )
    return errors


def assert_replay_agrees(grid_directory, grid, files, forecast=None):
    errors = compute_replay_errors(grid_directory, grid, files, forecast)
    assert np.max(list(errors.values())) <= REPLAY_TOLERANCE_PU, errors
