"""RAW records whose status or identity is ambiguous."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.model.generator_identity import list_generator_identities, match_generators
from tests.formats.raw.test_raw_grids import read_raw_grid
from tests.support.raw_files import convert_raw_case, format_raw_text

TRANSFORMER = "4,1,2,'T',1,1,1,0,0,2,'',1\n0,0.1,100,0,0.1,100,0,0.1,100\n1\n1\n1"


def convert_load_bus_generator(angle_deg, output_mw, **link):
    """Bus 4 has IDE = 1 and 10 MW of load. It sends 50 MW at 2.866 degrees, or 2.149 through ``TRANSFORMER``."""
    return convert_raw_case(
        bus=f"4,'PLANT',230,1,1,1,1,1.0,{angle_deg}",
        load="4,'1',1,1,1,10,0",
        generator=f"4,'1',{output_mw},0,50,-50",
        **link or {"branch": "4,1,'1',0,0.1"},
    )


@pytest.mark.parametrize(("angle_deg", "link"), [(2.866, {}), (2.149, {"transformer": TRANSFORMER})])
def test_generator_at_a_load_bus_runs_if_the_stored_state_has_its_output(angle_deg, link):
    model = convert_load_bus_generator(angle_deg, 60, **link)
    assert model.network.generators.in_service[2] and not model.warnings


@pytest.mark.parametrize("output_mw", [60, 0])
def test_generator_at_a_load_bus_is_out_of_service_if_it_supplies_nothing(output_mw):
    model = convert_load_bus_generator(-0.573, output_mw)
    assert not model.network.generators.in_service[2] and "'4-1': it is out of service" in model.warnings[0]


def test_generator_at_a_load_bus_is_refused_without_a_solved_state():
    with pytest.raises(InputError, match="generator '4-1': its bus has IDE = 1"):
        convert_load_bus_generator(0, 60)


@pytest.mark.parametrize(
    ("section", "record"),
    [("load", "3,'1',{},1,1,30"), ("generator", "1,'1',0,0,50,-50,1,0,100,0,1,0,0,1,{}")],
)
def test_repeated_injection_is_refused_if_it_is_in_service(section, record):
    with pytest.raises(InputError, match=rf"{section} '\d-1': line \d+ has the same bus and identifier"):
        convert_raw_case(**{section: record.format(1)})
    network = convert_raw_case(**{section: record.format(0)}).network
    assert (network.buses.load_mw.sum(), network.generators.in_service.sum()) == (200, 2)


@pytest.mark.parametrize("identifier", ["B1-G2", "B1-G 2"])
def test_leading_blank_is_no_part_of_an_identifier(tmp_path, identifier):
    text = format_raw_text(generator="1,' 2',0,0,50,-50", branch="1,2,' 2',0,0.1")
    header = read_raw_grid(tmp_path, text, f"{identifier},7,\n*,40,").header
    assert header.transmission.generators.cost_polynomial[2, 1] == 7 and header.branch_names[3] == "l-1-2-2"


@pytest.mark.parametrize("equipment", [{"load": "4,'1',1,1,1,5,1,2"}, {"induction": "4,'1',1"}])
def test_unsupported_equipment_at_an_isolated_bus_only_keeps_it_isolated(tmp_path, equipment):
    grid = read_raw_grid(tmp_path, format_raw_text(bus="4,'SPARE',230,4", branch="3,4,'1',0,0.1", **equipment))
    assert not grid.header.transmission.buses.in_service[3]
    with pytest.raises(InputError, match=r"branch\.4 cannot return to service"):
        parse_forecast(b"element,in_service\nbranch.4,true\n", index_grid(grid))


def test_padded_generator_keeps_the_identity_that_stored_results_have(tmp_path):
    grid = read_raw_grid(tmp_path, format_raw_text(generator="1,' 2',0,0,50,-50"))
    present = list_generator_identities(grid.header)
    stored = [*present[:2], present[2]._replace(name="b1-g 2")]
    assert match_generators(present, stored).tolist() == [0, 1, 2]
    for spelling in ("B1-G2", "B1-G 2"):
        forecast = parse_forecast(f"element,in_service\ngen.{spelling},false\n".encode(), index_grid(grid))
        assert forecast.transmission.generators.in_service.tolist() == [True, True, False]
