"""The limits of CGMES injections and units under a forecast, and those of DC terminals."""

import zipfile
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.model.forecast import create_empty_forecast
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.formats.powsybl.test_powsybl import build_archive, format_object, write_grid
from tests.support.cgmes_files import CgmesModel
from tests.support.generator_ranges import compute_total_range

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize(
    ("class_name", "valid_row", "invalid_row", "expected"),
    [
        ("ApparentPowerLimit", "bus.*,1.15,,", "bus.*,1.5,,", "allow 350 MW"),
        ("ApparentPowerLimit", "bus.1000002,,280,210", "bus.1000002,,280,211", "allow 350 MVA"),
        ("ActivePowerLimit", "bus.1000002,,350,211", "bus.1000002,,-351,0", "allow 350 MW"),
    ],
)
def test_forecast_above_the_limit_of_a_load_terminal_is_refused(tmp_path, class_name, valid_row, invalid_row, expected):
    model = CgmesModel()
    model.add_limit("LOAD_T1", 350, class_name)
    assert apply_forecast(model, tmp_path, f"element,scale,p_mw,q_mvar\n{valid_row}\n").buses.load_mw[1] != 300
    with pytest.raises(InputError, match=f"bus.1000002: .*{expected}"):
        apply_forecast(model, tmp_path, f"element,scale,p_mw,q_mvar\n{invalid_row}\n")


def test_limit_of_one_of_two_loads_bounds_only_the_scale_of_their_bus(tmp_path):
    model = CgmesModel()
    model.add_equipment("EnergyConsumer", "OTHER", ["B1"], {}, {"p": 40, "q": 30})
    model.add_breaker("K", "B", "B1")
    model.add_limit("K_T1", 60, "ApparentPowerLimit")
    assert apply_forecast(model, tmp_path, "element,p_mw\nbus.1000002,600\n").buses.load_mw[1] == 600
    with pytest.raises(InputError, match=r"1\.25 times the model's, .* allow 1\.2 times"):
        apply_forecast(model, tmp_path, "element,scale\nbus.*,1.25\n")


@pytest.mark.parametrize(("class_name", "expected_mw"), [("ApparentPowerLimit", 240), ("ActivePowerLimit", 260)])
def test_available_power_ends_at_the_limit_of_the_generator_terminal(tmp_path, class_name, expected_mw):
    model = CgmesModel()
    model.add_machine("G3", "B", (0, 200))
    model.add_limit("G3_T1", 260, class_name)
    generators = apply_forecast(model, tmp_path, "element,scale\ngen.*,1.5\n").generators
    assert generators.p_max_mw == pytest.approx([600, 600, expected_mw])


def test_schedule_above_the_limit_of_its_terminal_is_refused(tmp_path):
    model = CgmesModel()
    model.add_injection("EQUIVALENT", "B", -40)
    model.add_limit("EQUIVALENT_T1", 50, "ApparentPowerLimit")
    assert apply_forecast(model, tmp_path, "element,p_mw\ngen.EQUIVALENT,50\n").generators.p_min_mw[0] == 50
    with pytest.raises(InputError, match=r"gen\.1: it must run at 51 MW.* allows 50 MW"):
        apply_forecast(model, tmp_path, "element,p_mw\ngen.EQUIVALENT,-51\n")


def create_shared_breaker_model(returning_class, class_name="ActivePowerLimit", limit_mva=210):
    """Breaker K feeds node B1. NEW, of 100 MW, can return to that node."""
    model = CgmesModel(is_node_breaker=True)
    model.add_breaker("K", "B", "B1")
    model.add_limit("K_T1", limit_mva, class_name)
    model.add_breaker("K2", "B1", "B2", is_open=True)
    if returning_class == "gen":
        model.add_machine("NEW", "B2", (0, 100))
    else:
        model.add_line("NEW", "B2", "A")
        model.add_limit("NEW_T1", 100, "ApparentPowerLimit")
    return model


@pytest.mark.parametrize("returning_class", ["gen", "branch"])
@pytest.mark.parametrize("row", ["gen.G3,,200", "gen.G5,false,"], ids=["available_power", "unit_share"])
def test_returning_element_lowers_the_limit_of_a_generator_behind_its_breaker(tmp_path, returning_class, row):
    model = create_shared_breaker_model(returning_class)
    model.add_machine("G3", "B1", (0, 200), "PLANT")
    model.add_machine("G5", "A", (0, 200), "PLANT")
    for in_service, expected_mw in (("false", 200), ("true", 110)):
        table = f"element,in_service,p_mw\n{row}\n{returning_class}.NEW,{in_service},\n"
        assert apply_forecast(model, tmp_path, table).generators.p_max_mw[2] == pytest.approx(expected_mw)


@pytest.mark.parametrize(("scale", "expected_mva"), [(1.3, 100), (0.8, 80)])
def test_branch_that_returns_behind_a_shared_breaker_stays_within_its_rating(tmp_path, scale, expected_mva):
    model = create_shared_breaker_model("branch")
    model.add_machine("G3", "B1", (0, 100))
    table = f"element,in_service,rating_scale\nbranch.NEW,true,\nbranch.*,,{scale}\n"
    assert apply_forecast(model, tmp_path, table).branches.rating_mva[1] == pytest.approx(expected_mva)


def test_generators_share_the_apparent_power_of_their_breaker(tmp_path):
    model = create_shared_breaker_model("gen", "ApparentPowerLimit", 400)
    model.add_machine("G3", "B1", (0, 100))
    table = "element,in_service,p_mw\ngen.G3,,500\ngen.NEW,true,500\n"
    generators = apply_forecast(model, tmp_path, table).generators
    assert abs(generators.p_max_mw + 1j * generators.q_max_mvar)[2:].sum() == pytest.approx(400)


@pytest.mark.parametrize("returning_class", ["gen", "branch"])
def test_returning_element_lowers_the_limit_of_a_load_behind_its_breaker(tmp_path, returning_class):
    model = create_shared_breaker_model(returning_class)
    model.add_equipment("EnergyConsumer", "OTHER", ["B1"], {}, {"p": 100, "q": 0})
    table = f"element,in_service,scale\n{returning_class}.NEW,{{}},\nbus.*,,{{}}\n"
    for in_service, scale in (("false", 2), ("true", 1.1)):
        network = apply_forecast(model, tmp_path, table.format(in_service, scale))
        assert network.buses.load_mw.sum() == pytest.approx(400 * scale)
    with pytest.raises(InputError, match=r"1\.2 times the model's, .* allow 1\.1 times"):
        apply_forecast(model, tmp_path, table.format("true", 1.2))


@pytest.mark.parametrize(
    ("rated_mva", "rows", "expected_mw"),
    [
        (None, "gen.G5,false,", [30, 120, 120]),
        (None, "gen.G4,false,\ngen.G5,false,", [30, 120, 120]),
        (None, "gen.G5,false,\ngen.G3,,0.5", [30, 120, 30]),
        (None, "gen.G1,false,", [30, 120, 120]),
        (50, "gen.G5,false,", [30, 100, 50]),
    ],
)
def test_machine_gets_the_share_of_one_that_a_forecast_stops(tmp_path, rated_mva, rows, expected_mw):
    model = CgmesModel()
    for identifier in ("G3", "G4", "G5"):
        model.add_machine(identifier, "B", (30, 120), "PLANT")
        if rated_mva:
            model.update(identifier, {"RotatingMachine.ratedS": rated_mva}, "EQ")
    generators = apply_forecast(model, tmp_path, f"element,in_service,scale\n{rows}\n").generators
    assert [*compute_total_range(generators, [2, 3, 4]), generators.p_max_mw[2]] == pytest.approx(expected_mw)


def create_limited_unit(limit, class_name="ActivePowerLimit", limits_mw=(0, 200)):
    """G3 and G4, of -100 to 100 Mvar each, share the unit PLANT."""
    model = CgmesModel()
    for identifier in ("G3", "G4"):
        model.add_machine(identifier, "B", limits_mw, "PLANT")
    model.add_limit("PLANT", limit, class_name)
    return model


@pytest.mark.parametrize(
    ("limit", "class_name", "rows", "expected_mw"),
    [
        (220, "ActivePowerLimit", "gen.*,,2", 220),
        (150, "ActivePowerLimit", "gen.*,,1", 150),
        (150, "ActivePowerLimit", "gen.G4,,0.3", 150),
        (150, "ActivePowerLimit", "gen.G4,false,", 150),
        (250, "ApparentPowerLimit", "gen.*,,1", 150),
        (260, "ApparentPowerLimit", "gen.G4,false,\ngen.G3,,2", 240),
    ],
)
def test_permanent_limit_of_a_unit_bounds_the_sum_of_its_machines(tmp_path, limit, class_name, rows, expected_mw):
    model = create_limited_unit(limit, class_name)
    generators = apply_forecast(model, tmp_path, f"element,in_service,scale\n{rows}\n").generators
    assert compute_total_range(generators, [2, 3])[1] == pytest.approx(expected_mw)


def test_derated_machine_keeps_its_maximum_under_the_permanent_limit_of_its_unit(tmp_path):
    generators = apply_forecast(create_limited_unit(150), tmp_path, "element,scale\ngen.G4,0.3\n").generators
    assert [compute_total_range(generators, [row])[1] for row in (2, 3)] == pytest.approx([150, 30])


@pytest.mark.parametrize(
    ("limit_mw", "rows", "expected_mw"),
    [
        (150, "gen.G3,100,\ngen.G4,0,", [90, 0, 110, 10]),
        (500, "gen.G3,150,\ngen.G4,0,", [140, 0, 160, 10]),
        (150, "gen.G3,150,\ngen.G4,0,", [140, 0, 150, 10]),
        (150, "gen.G3,100,\ngen.G4,100,", [75, 75, 75, 75]),
        (500, "gen.G3,150,60\ngen.G4,0,", [60, 0, 60, 10]),
        (500, "gen.G3,160,\ngen.G4,20,\ngen.*,,,0.98", [150, 10, 170, 30]),
        (500, "gen.G3,160,,0.5\ngen.G4,20,", [50, 10, 50, 30]),
    ],
)
def test_division_of_a_unit_keeps_its_machines_within_their_ramp_limits(tmp_path, limit_mw, rows, expected_mw):
    assert compute_ramped_ranges(tmp_path, create_limited_unit(limit_mw), rows) == pytest.approx(expected_mw)


@pytest.mark.parametrize(("measured_mw", "expected_mw"), [(150, [140, 0, 150, 10]), (0, [10, 10, 10, 10])])
def test_running_machine_supplies_the_minimum_of_its_unit(tmp_path, measured_mw, expected_mw):
    model = create_limited_unit(150, limits_mw=(60, 200))
    assert compute_ramped_ranges(tmp_path, model, f"gen.G3,{measured_mw}\ngen.G4,0") == pytest.approx(expected_mw)


@pytest.mark.parametrize(
    ("limit", "rows", "expected_mw"),
    [
        (220, "gen.G3,160\ngen.G4,20,25", [150, 10, 170, 25]),
        (220, "gen.G3,160\ngen.G4,20,,0.5", [150, 10, 170, 30]),
        (220, "gen.G3,150,,0.98\ngen.G4,20,,0.25", [140, 10, 160, 25]),
        (220, "gen.G3,160\ngen.G4,20,,1.05", [150, 10, 170, 30]),
        (165, "gen.G3,160\ngen.G4,0,0", [150, 0, 165, 0]),
    ],
)
def test_derated_machine_yields_its_share_to_the_ramp_window_of_another(tmp_path, limit, rows, expected_mw):
    assert compute_ramped_ranges(tmp_path, create_limited_unit(limit), rows) == pytest.approx(expected_mw)


@pytest.mark.parametrize(
    ("limit_mw", "rows", "expected_mw"),
    [(150, "gen.G3,150\ngen.G4,0", [140, 150]), (500, "gen.G3,160\ngen.G4,20\ngen.*,,,0.98", [160, 196])],
)
def test_sum_of_the_ramp_windows_ends_at_the_maximum_of_the_unit(tmp_path, limit_mw, rows, expected_mw):
    assert compute_ramped_ranges(tmp_path, create_limited_unit(limit_mw), rows, [[2, 3]]) == pytest.approx(expected_mw)


def compute_ramped_ranges(tmp_path, model, rows, groups=([2], [3])):
    """Return the minima and then the maxima of ``groups``, by default G3 and G4, with ramp limits of 10 MW."""
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    header = replace(grid.header, settings=replace(grid.header.settings, generator_ramp_mw=np.full(4, 10.0)))
    table = f"element,measured_p_mw,p_mw,scale\n{rows}\n".encode()
    generators = parse_forecast(table, index_grid(replace(grid, header=header))).transmission.generators
    return np.ravel([compute_total_range(generators, group) for group in groups], "F").tolist()


def test_stored_limit_of_a_unit_bounds_both_directions_without_a_forecast(tmp_path):
    (tmp_path / "model.zip").write_bytes(create_limited_unit(150, limits_mw=(-180, 200)).build_archive())
    header = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1).header
    forecast = create_empty_forecast(decode_header(encode_header(header)))
    generators = forecast.transmission.generators
    assert compute_total_range(generators, [2, 3]) == pytest.approx([-150, 150])
    assert forecast.warnings == (
        "the permanent limit of GeneratingUnit 'PLANT' limits the sum of gen.3, gen.4 to 150 MW",
    )


@pytest.mark.parametrize(
    ("class_name", "expected"), [("ActivePowerLimit", "150 MW"), ("ApparentPowerLimit", "250 MVA")]
)
def test_unit_that_cannot_meet_its_permanent_limit_is_refused(class_name, expected):
    with pytest.raises(InputError, match=f"'PLANT': its machines .* need {expected} .* allows 120"):
        create_limited_unit(120, class_name, (150, 200)).convert()


def test_asynchronous_machines_divide_the_permanent_limit_of_their_unit(tmp_path):
    model = CgmesModel()
    model.define("GeneratingUnit", "WIND", {"minOperatingP": 0, "maxOperatingP": 100})
    state = {"RotatingMachine.p": -40, "RotatingMachine.q": 0, "RegulatingCondEq.controlEnabled": False}
    state["asynchronousMachineType"] = ":AsynchronousMachineKind.generator"
    for identifier in ("M1", "M2"):
        model.add_equipment(
            "AsynchronousMachine", identifier, ["B"], {"RotatingMachine.GeneratingUnit": "#WIND"}, state
        )
    model.add_limit("WIND", 96, "ActivePowerLimit")
    with pytest.raises(InputError, match=r"'WIND': its machines .* need 100 MW .* permanent limit allows 96 MW"):
        apply_forecast(model, tmp_path, "element,scale\ngen.M1,1.25\ngen.M2,1.25\n")
    model.add_limit("WIND", 70, "ActivePowerLimit")
    with pytest.raises(InputError, match=r"'WIND': its machines .* need 80 MW .* permanent limit allows 70 MW"):
        model.convert()


def test_permanent_limit_of_a_battery_bounds_its_converter(tmp_path):
    model = CgmesModel()
    model.define("BatteryUnit", "CELLS")
    model.add_equipment(
        "PowerElectronicsConnection", "BATTERY", ["B"], {"PowerElectronicsUnit": "#CELLS"}, {"p": 12, "q": 0}
    )
    model.add_limit("CELLS", 15, "ActivePowerLimit")
    with pytest.raises(InputError, match=r"it must run at 16 MW.* allows 15 MW"):
        apply_forecast(model, tmp_path, "element,p_mw\ngen.BATTERY,16\n")


def convert_with_dc_limit(powsybl, owner, class_name, value, kind="PATL"):
    """HVDC1 takes 10 MW, of which 9.89 MW remain at 400 kV behind its rectifier VSC1."""
    with zipfile.ZipFile(powsybl.create_four_substations_node_breaker_network().save_to_binary_buffer("CGMES")) as file:
        files = {name: file.read(name).decode() for name in file.namelist()}
    limit = {"OperationalLimit.OperationalLimitSet": "#_SET", "OperationalLimit.OperationalLimitType": "#_TYPE"}
    objects = [
        format_object("OperationalLimitType", "_TYPE", {"IdentifiedObject.name": kind}),
        format_object("OperationalLimitSet", "_SET", {f"OperationalLimitSet.{owner[0]}": f"#_{owner[1]}"}),
        format_object(class_name, "_LIMIT", limit | {f"{class_name}.value": str(value)}),
    ]
    eq_name = next(name for name in files if name.endswith("_EQ.xml"))
    files[eq_name] = files[eq_name].replace("</rdf:RDF>", f"{''.join(objects)}</rdf:RDF>")
    return convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1))).network.dc_lines


@pytest.mark.parametrize(
    ("owner", "class_name", "flow"),
    [
        (("Terminal", "HVDC1_DCLS_T_1"), "CurrentLimit", 24.725),
        (("Terminal", "VSC1_DCCS_ACDCCDCT_1"), "CurrentLimit", 24.725),
        (("Equipment", "HVDC1"), "ActivePowerLimit", 9.89),
    ],
)
def test_dc_schedule_above_the_limit_of_its_terminal_is_refused(powsybl, owner, class_name, flow):
    for name in ("PATL", "TATL"):
        assert convert_with_dc_limit(powsybl, owner, class_name, 1.001 * flow, name).in_service.all()
        with pytest.raises(InputError, match=f"{class_name} 'LIMIT'.* the schedule of 'HVDC1' needs"):
            convert_with_dc_limit(powsybl, owner, class_name, 0.999 * flow, name)
