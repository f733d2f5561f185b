"""Wye-connected loads and DERs where nothing fixes the voltage of their neutral."""

import pytest

from tdopf.model.errors import InputError
from tdopf.results.pipeline import VerificationError
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import SolvedModel

DELTA_SECONDARY = """\
New Load.lane bus1=a.1 phases=1 kv=7.2 kw=200
New Transformer.step buses=[a plant] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] xhl=5
"""


def import_commands(directory, commands):
    return import_in_process(
        write_model(directory, f"{DELTA_SECONDARY}{commands}\nSet VoltageBases=[12.47 0.48]\nCalcV\n")
    )


@pytest.mark.parametrize(
    "commands",
    [
        "New PVSystem.unit bus1=plant kv=0.48 kva=110 pmpp=100",
        "New PVSystem.unit bus1=plant kv=0.48 kva=110 pmpp=100 irradiance=0",
        "New Storage.unit bus1=plant.1 phases=1 kv=0.277 kwrated=20",
        "New Generator.unit bus1=a.1.2.3.4 kv=12.47 kw=100",
        "New Generator.unit bus1=plant kv=0.48 kw=100\nNew Load.small bus1=plant kv=0.48 kw=10 model=2",
        "New Generator.unit bus1=plant kv=0.48 kw=100\nNew Load.constant bus1=plant kv=0.48 kw=300",
    ],
)
def test_der_with_a_floating_neutral_is_refused_by_name(tmp_path, commands):
    with pytest.raises(InputError) as raised:
        import_commands(tmp_path, commands)
    assert commands.split()[1].lower() in str(raised.value)
    assert "conn=delta" in str(raised.value)


@pytest.mark.parametrize(
    "commands",
    ["", "New Capacitor.grounded bus1=plant kv=0.48 kvar=300\nNew Generator.other bus1=plant kv=0.48 kw=20"],
)
def test_der_in_delta_or_in_a_grounded_section_is_imported(tmp_path, commands):
    imported = import_commands(
        tmp_path, f"New PVSystem.unit bus1=plant conn=delta kv=0.48 kva=110 pmpp=100\n{commands}"
    )
    assert not any("neutral" in warning for warning in imported.warnings)


def test_der_beside_a_large_impedance_load_is_imported_with_a_warning(tmp_path):
    commands = "New Generator.unit bus1=plant kv=0.48 kw=100\nNew Load.large bus1=plant kv=0.48 kw=300 model=2"
    (warning,) = import_commands(tmp_path, commands).warnings
    assert "conn=delta" in warning and warning.endswith("generator.unit, load.large")


@pytest.mark.parametrize("properties", ["kw=90", "kw=400", "kw=90 model=6", "kw=90 vminpu=0.8 vmaxpu=1.2"])
def test_constant_power_load_on_a_floating_neutral_of_an_unbalanced_feeder_is_refused(tmp_path, properties):
    with pytest.raises(InputError, match=r"load\.unit is connected in wye to a floating neutral.*conn=delta"):
        import_commands(tmp_path, f"New Load.unit bus1=plant kv=0.48 {properties}")


@pytest.mark.parametrize("properties", ["model=2", "model=5", "vminpu=1.3 vmaxpu=1.4", "\nDisable Load.lane"])
def test_wye_load_with_a_stable_floating_neutral_is_imported_with_a_warning(tmp_path, properties):
    (warning,) = import_commands(tmp_path, f"New Load.unit bus1=plant kv=0.48 kw=90 {properties}").warnings
    assert "conn=delta" in warning and warning.endswith("load.unit")


CABLE = """\
New Transformer.step buses=[a c] conns=[wye delta] kvs=[12.47 4.16] kvas=[2750 2750] xhl=5
New Load.lane bus1=a.1 phases=1 kv=7.2 kw=250
New Line.cable bus1=c bus2=d r1=0.1 x1=0.1 r0=0.3 x0=0.3 c1=300 c0=300 length=5 units=km
Set VoltageBases=[12.47 4.16]
CalcV
"""


@pytest.mark.parametrize("properties", ["kw=0 kvar=0", "kw=5 kvar=0", "kw=4 pf=0.88 vminpu=0.8 vmaxpu=1.2"])
def test_wye_load_whose_neutral_a_cable_holds_replays_in_the_engine(tmp_path, properties):
    assert SolvedModel(tmp_path, f"{CABLE}New Load.unit bus1=d kv=4.16 {properties}").compute_export_error() < 1e-6


@pytest.mark.parametrize("properties", ["kw=0 kvar=0", "kw=5 kvar=0"])
def test_stable_wye_load_with_a_phase_outside_its_band_replays_in_the_engine(tmp_path, properties):
    lateral = "New Line.lateral bus1=d.1 bus2=e.1 phases=1 c1=300 c0=300 length=1 units=km\nCalcV"
    commands = f"{CABLE}{lateral}\nNew Load.unit bus1=d kv=4.16 {properties}"
    assert SolvedModel(tmp_path, commands).compute_export_error() < 1e-6


def test_wye_load_on_a_floating_neutral_replays_when_a_forecast_unbalances_its_feeder(tmp_path):
    commands = (
        "New Transformer.step buses=[a plant] conns=[wye delta] kvs=[12.47 0.48] kvas=[750 750] xhl=5\n"
        "New Load.lane bus1=a.1 phases=1 kv=7.2 kw=0 kvar=0\nNew Load.large bus1=plant kv=0.48 kw=400"
    )
    forecast = "feeder,element,p_mw,q_mvar\nf,load.lane,0.25,0.135"
    assert (
        SolvedModel(tmp_path, commands, forecast, voltage_min_pu=0.85, voltage_max_pu=1.15).compute_export_error()
        < 1e-6
    )


def test_wye_load_on_a_floating_neutral_replays_when_the_result_raises_it_into_its_band(tmp_path):
    commands = (
        "New Transformer.step buses=[a c] conns=[wye delta] kvs=[12.47 4.16] kvas=[2750 2750] xhl=5\n"
        "New Line.cable bus1=c bus2=d r1=0.1 x1=0.1 r0=0.3 x0=0.3 c1=300 c0=300 length=15 units=km\n"
        "New Load.lane bus1=a.1 phases=1 kv=7.2 kw=20\nNew Load.large bus1=d kv=4.16 kw=600\n"
        "Set VoltageBases=[12.47 4.16]\nCalcV"
    )
    assert SolvedModel(tmp_path, commands).compute_export_error() < 1e-6


@pytest.mark.parametrize(
    "commands",
    [
        "New Load.unit bus1=plant kv=0.48 kw=6 model=2\nNew Storage.unit bus1=plant kv=0.48 kwrated=17 kva=17",
        "New Load.unit bus1=plant kv=0.48 kw=280 model=3\nEdit Vsource.source angle=30",
        "New Load.unit bus1=plant kv=0.48 kw=22 model=4\nNew Load.other bus1=plant kv=0.48 kw=8",
    ],
)
def test_export_converges_to_a_stable_floating_neutral(tmp_path, commands):
    assert solve_unbalanced(tmp_path, commands).compute_export_error() < 1e-6


def solve_unbalanced(directory, commands):
    """Only the forecast unbalances the feeder."""
    commands = f"{DELTA_SECONDARY}Edit Load.lane kw=0 kvar=0\n{commands}"
    return SolvedModel(directory, commands, "feeder,element,p_mw,q_mvar\nf,load.lane,0.25,0.12")


def test_result_with_an_unstable_floating_neutral_is_refused_by_name(tmp_path):
    message = r"failed: feeder f, load\.unit: floating_neutral \(its voltage is unstable[^:]*$"
    with pytest.raises(VerificationError, match=message):
        solve_unbalanced(tmp_path, "New Load.unit bus1=plant kv=0.48 kw=20")


def test_load_that_a_fixed_bus_voltage_keeps_on_a_jump_on_a_floating_neutral_is_refused_by_name(tmp_path):
    commands = (
        f"{DELTA_SECONDARY}Edit Load.lane kw=0 kvar=0\n"
        "New Load.unit bus1=a.1.2.3.4 kv=12.47 kw=95 pf=0.9 model=3 vmaxpu=0.9991"
    )
    forecast = "feeder,element,p_mw,q_mvar,voltage_min_pu,voltage_max_pu\nf,load.lane,0.25,0.12,,\n,bus.2,,,1,1"
    message = r"failed: feeder f, load\.unit: load_jump \(its voltage rests on a jump"
    with pytest.raises(VerificationError, match=message):
        SolvedModel(tmp_path, commands, forecast)


@pytest.mark.parametrize("properties", ["pf=1 model=4", "pf=0.9 model=3"])
def test_load_that_left_a_jump_on_a_floating_neutral_replays_in_the_engine(tmp_path, properties):
    solved = solve_unbalanced(tmp_path, f"New Load.unit bus1=a.1.2.3.4 kv=12.47 kw=95 {properties}")
    assert solved.compute_export_error() < 1e-6


def test_der_is_refused_by_name_when_a_forecast_removes_the_load_that_holds_its_neutral(tmp_path):
    commands = "New Generator.unit bus1=plant kv=0.48 kw=100\nNew Load.large bus1=plant kv=0.48 kw=300 model=2"
    with pytest.raises(VerificationError, match=r"generator\.unit, load\.large: floating_neutral"):
        SolvedModel(tmp_path, DELTA_SECONDARY + commands, "feeder,element,scale\nf,load.large,0")


@pytest.mark.parametrize("nodes", ["1.2", "2.1"])
@pytest.mark.parametrize("model", [1, 2, 5])
def test_delta_load_without_voltage_behind_an_open_conductor_has_no_limit(tmp_path, model, nodes):
    commands = (
        "New Line.tap phases=2 bus1=a.1.2 bus2=b.1.2 length=0.5\n"
        f"New Load.d phases=1 bus1=b.{nodes} conn=delta kv=12.47 kw=30 model={model}\nOpen Line.tap 1 2"
    )
    solved = SolvedModel(tmp_path, commands)
    assert solved.compute_export_error() < 1e-6
    (warning,) = (each for each in import_in_process(solved.path).warnings if "load.d" in each)
    assert "no voltage limit applies" in warning
