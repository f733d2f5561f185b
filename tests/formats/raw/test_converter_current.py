"""IMAX of a voltage-source converter, under the voltage limits of the model and of a forecast."""

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.converter_limits import compute_lowest_voltages, freeze_reactive_ranges
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.model.forecast import create_empty_forecast
from tests.support.raw_files import format_raw_text


def create_forecast(directory, power_mw, voltage_cells):
    """The converter at bus 3 delivers ``power_mw``, and its IMAX is 100 MVA at 1 pu."""
    record = f"'V',1,0.5\n1,1,1,300,1,0,0,0,0,0,1,999,-999\n3,2,1,{power_mw},1,0,0,0,0,251.02186,1,999,-999"
    (directory / "case.raw").write_text(format_raw_text(vsc=record))
    (directory / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (directory / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    index = index_grid(read_grid_directory(directory, process_count=1))
    if not voltage_cells:
        return create_empty_forecast(index.header)
    return parse_forecast(f"element,voltage_min_pu,voltage_max_pu\nbus.3,{voltage_cells}\n".encode(), index)


@pytest.mark.parametrize(
    ("power_mw", "voltage_cells", "expected_pu"), [(80, "0.85,", 0.85), (90, "0.85,", 0.9), (98, "", 0.98)]
)
def test_converter_stays_within_imax_at_the_lowest_voltage(tmp_path, power_mw, voltage_cells, expected_pu):
    network = create_forecast(tmp_path, power_mw, voltage_cells).transmission
    lowest_pu = compute_lowest_voltages(network.buses, network.dc_lines)
    lines = freeze_reactive_ranges(network, lowest_pu).dc_lines
    assert lowest_pu[2] == pytest.approx(expected_pu)
    assert np.hypot(power_mw, [lines.q_min_mvar[0, 1], lines.q_max_mvar[0, 1]]) == pytest.approx(100 * expected_pu)
    assert lines.q_max_mvar[0, 0] == 999


def test_voltage_band_in_which_the_schedule_exceeds_imax_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"dcline\.1 needs 0\.9 pu at bus\.3 .* voltage_max_pu is 0\.88"):
        create_forecast(tmp_path, 90, "0.8,0.88")
