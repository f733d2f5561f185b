"""A DER's or reactor's limits are those that the model states, and a forecast can name every element."""

import pytest

from tdopf.formats.opendss.engine import Engine
from tdopf.model.errors import InputError
from tests.support.opendss import decode_names, import_in_process, write_model
from tests.support.original_models import SolvedModel

STORAGE = "New Storage.s bus1=a kv=12.47 kwrated=500 kva=500 kwhrated=1000 %stored=20 %reserve=10"


@pytest.mark.parametrize(
    ("properties", "row", "expected_kw"),
    [("", "3,", 500), ("kva=900", ",2", 500), ("\nSet GenMult=0.5", "3,", 500), ("\nSet GenMult=1.2", ",2", 600)],
)
def test_forecast_cannot_raise_a_generator_above_its_rating(tmp_path, properties, row, expected_kw):
    commands = f"New Generator.g bus1=a kv=12.47 kw=500 pf=0.9 {properties}"
    solved = SolvedModel(tmp_path, commands, f"feeder,element,p_mw,scale\nf,generator.g,{row}")
    assert solved.solution.der_p_kw == pytest.approx([expected_kw], abs=0.1)
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize(("ending", "expected_kw"), [("", 3000), ("Solve", 3000), ("Solve\nPVSystem.p.%pmpp=95", 2850)])
def test_exp_control_does_not_cap_a_pv_system(tmp_path, ending, expected_kw):
    commands = (
        "Vsource.source.pu=1.03\nNew PVSystem.p bus1=a kv=12.47 kva=3000 pmpp=3000\n"
        f"New ExpControl.x PVSystemList=[p] vreg=1.0 slope=22 vregtau=0 deltaq_factor=0.3 PreferQ=yes\n{ending}"
    )
    assert import_in_process(write_model(tmp_path, commands)).conditions.der_p_max_kw == pytest.approx([expected_kw])


@pytest.mark.parametrize(("properties", "expected_kwh"), [("", 100), ("\nSolve", 100), ("%reserve=15", 150)])
def test_only_a_stated_reserve_of_a_storage_controller_applies(tmp_path, properties, expected_kwh):
    solved = SolvedModel(tmp_path, f"{STORAGE}\nNew StorageController.c element=line.main kwtarget=9000 {properties}")
    assert solved.feeder.circuit.ders.reserve_kwh == pytest.approx([expected_kwh])
    assert solved.solution.der_p_kw[0] > 100
    assert solved.compute_export_error() < 1e-6


def test_storage_without_a_kw_limit_has_the_power_of_the_engine(tmp_path):
    path = write_model(tmp_path, f"{STORAGE} %kwrated=0 state=discharging")
    with Engine() as engine:
        for command in (f'redirect "{path}"', "solve"):
            engine.run_command(command)
        storage = engine.get_batch("storage")
        delivered_kw = (
            -(engine.get_node_voltages()[storage.get_nodes()[:3]] @ storage.get_currents()[:3].conj()).real / 1e3
        )
    assert import_in_process(path).conditions.der_p_max_kw == pytest.approx([delivered_kw], abs=0.1)


@pytest.mark.parametrize(("properties", "expected_amps"), [("normamps=5", {5}), ("", set())])
def test_neutral_reactor_has_its_stated_rating(tmp_path, properties, expected_amps):
    commands = (
        "New Transformer.t buses=[a b.1.2.3.4] conns=[delta wye] kvs=[12.47 4.16] kvas=[900 900] normhkva=0\n"
        f"New Reactor.n phases=1 bus1=b.4 bus2=b.0 x=2 {properties}\nNew Load.b phases=1 bus1=b.1 kv=2.4 kw=30"
    )
    assert set(import_in_process(write_model(tmp_path, commands)).circuit.elements.rated.max_amps) == expected_amps


@pytest.mark.parametrize("name", ["İzmir", "ΟΔΟΣ", "οδος"])
def test_forecast_names_a_load_as_the_model_spells_it(tmp_path, name):
    solved = SolvedModel(tmp_path, f"New Load.{name} bus1=a kv=12.47 kw=9", f"feeder,element,p_mw\nf,Load.{name},0.5")
    assert solved.conditions.load_kw.tolist() == [900, 500]
    assert solved.compute_export_error() < 1e-6


def test_refusal_of_a_repeated_name_names_it(tmp_path):
    with pytest.raises(InputError, match=r"load\.a: two element names"):
        SolvedModel(tmp_path, "Set AllowDuplicates=yes\nNew Load.a bus1=a kv=12.47 kw=9")


def test_neutral_that_an_impedance_load_grounds_is_not_floating(tmp_path):
    commands = (
        "New Transformer.t buses=[a b.1.2.3.4] conns=[delta wye] kvs=[12.47 4.16] kvas=[900 900]\n"
        "New Load.b phases=1 bus1=b.1 kv=2.4 kw=30\nNew Load.c phases=1 bus1=b.2 kv=2.4 kw=20\n"
    )

    def import_grounded_by(element):
        imported = import_in_process(write_model(tmp_path, commands + element))
        names = [*decode_names(imported.circuit.nodes.name), "ground"]
        assert not any("floating" in warning for warning in imported.warnings)
        return {(names[first], names[second]) for first, second in imported.circuit.voltage_limits.port}

    expected = import_grounded_by("New Reactor.n phases=1 bus1=b.4 bus2=b.0 r=1 x=0")
    assert import_grounded_by("New Load.n phases=1 bus1=b.4 kv=1 kw=1000 kvar=0 model=2") == expected


@pytest.mark.parametrize("name", ["İzmir", "ΟΔΟΣ"])
def test_cost_table_names_a_der_as_the_model_spells_it(tmp_path, name):
    rows = [{"feeder": "f", "element": f"Generator.{name}", "cost_per_mwh": 70}]
    solved = SolvedModel(tmp_path, f"New Generator.{name} bus1=a kv=12.47 kw=9", der_cost_rows=rows)
    assert solved.conditions.der_cost_per_mwh.tolist() == [70]
