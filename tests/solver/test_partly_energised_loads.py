"""A load that lists a phase which no conductor supplies, as in models exported from a utility's GIS."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.model_blobs import decode_feeder, encode_feeder
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tests.support.engine_results import read_grid, replay_element
from tests.support.opendss import import_in_process

COMMANDS = """\
New Line.drop phases=2 bus1=a.2.3 bus2=b.2.3 length=5
New Load.b bus1=b kv=12.47 kw=600 kvar=150 vminpu=0.8 vmaxpu=1.2"""


@pytest.mark.parametrize(("values", "expected_kva"), [("0.5,,", 200 + 50j), (",0.9,0.3", 600 + 200j)])
def test_energised_phases_draw_their_share(tmp_path, values, expected_kva):
    grid = read_grid(tmp_path, COMMANDS)
    forecast = parse_forecast(f"feeder,element,scale,p_mw,q_mvar\nf,load.b,{values}".encode(), index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    load = replay_element(tmp_path, grid, files, "load.b", forecast).ActiveCktElement
    assert load.Powers.view(complex).sum() == pytest.approx(expected_kva)
    nodes = grid.feeders[0].circuit.nodes
    volts = 1e3 * nodes.base_kv * decode_feeder_solution(grid.feeders[0], files).voltage_pu
    assert volts[nodes.name == b"b.2"].item() == pytest.approx(load.Voltages.view(complex)[1], rel=1e-7)


def test_de_energised_phase_gives_a_warning_and_is_stored(tmp_path):
    feeder = decode_feeder(encode_feeder(read_grid(tmp_path, COMMANDS).feeders[0]))
    assert feeder.circuit.loads.energised_fraction.tolist() == [1, 2 / 3]
    expected_warning = "1 loads have a de-energised phase, which draws no power: load.b"
    assert import_in_process(tmp_path / "master.dss").warnings == (expected_warning,)
