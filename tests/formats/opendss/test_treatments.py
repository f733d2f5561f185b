"""Every class, option and property of the engine has a treatment, and the import behaves as the treatment says."""

import pytest

from tdopf.formats.codec import encode_value
from tdopf.formats.opendss.engine import Engine, get_schema
from tdopf.formats.opendss.treatments import CLASSES, OPTIONS, PROPERTIES, Treatment, list_names
from tdopf.model.errors import InputError
from tests.support.opendss import BASE_MODEL, import_in_process, write_model

ELEMENTS = """\
New LoadShape.shape npts=1 mult=[0.3]
New TShape.shape npts=1 temp=[60]
New GrowthShape.shape npts=1 year=[1] mult=[1.3]
New XYCurve.heat npts=2 xarray=[25 75] yarray=[1 0.8]
New PVSystem.x bus1=a kv=12.47 kvar=50 p-tcurve=heat
New Storage.x bus1=a kv=12.47 kw=10 kvar=5
New Generator.x bus1=a kv=12.47 model=7
New Transformer.x buses=[a r] kvs=[12.47 12.47] xhl=0.1
New RegControl.x transformer=x winding=2
New AutoTrans.x buses=[a s] kvs=[12.47 4.16]
New Capacitor.x bus1=r kv=12.47 kvar=100
New CapControl.x capacitor=x element=line.main type=voltage onsetting=130 offsetting=140
New Reactor.x bus1=s bus2=t x=0.1
New Line.x bus1=t bus2=u
New Load.x bus1=u kv=4.16 kw=100
"""
# Other properties without effect take the value 3.
SAMPLE_VALUES = {
    **dict.fromkeys(("yearly", "daily", "duty", "tyearly", "tdaily", "tduty", "growth", "cvrcurve"), "shape"),
    **dict.fromkeys(("debugtrace", "eventlog", "sub", "varfollowinverter"), "yes"),
    **{"spectrum": "defaultgen", "core": "5-leg", "linetype": "ug", "scantype": "zero"},
}
READ_ONLY_OR_DYNAMIC = {"dynamiceq", "dynout", "wdgcurrents", "safemode"}
REFUSED_VALUES = {"controlmode": "gfm", "balanced": "yes", "cktmodel": "positive", "seasonrating": "yes"}


def test_every_class_and_option_has_a_treatment():
    assert sorted(CLASSES) == sorted(get_schema().properties)
    assert sorted(OPTIONS) == sorted(get_schema().options)


@pytest.mark.parametrize("class_name", PROPERTIES)
def test_every_property_has_a_treatment(class_name):
    assert sorted(PROPERTIES[class_name]) == sorted(get_schema().properties[class_name])


def solve_in_engine(commands):
    with Engine() as engine:
        for command in f"{BASE_MODEL}{commands}\nsolve tolerance=1e-12 maxiterations=100".splitlines():
            engine.run_command(command)
        return engine.get_node_voltages()


@pytest.mark.parametrize("class_name", PROPERTIES)
def test_properties_without_effect_change_neither_the_engines_solution_nor_the_import(tmp_path, class_name):
    names = [
        name for name in list_names(PROPERTIES[class_name], Treatment.NO_EFFECT) if name not in READ_ONLY_OR_DYNAMIC
    ]
    edits = {name: f"{name}={SAMPLE_VALUES.get(name, 3)}" for name in names}
    target = f"Edit {class_name}.{'source' if class_name == 'vsource' else 'x'} "
    expected = import_in_process(write_model(tmp_path, f"{ELEMENTS}{target}enabled=yes"))
    imported = import_in_process(write_model(tmp_path, ELEMENTS + target + " ".join(edits.values())))
    assert encode_value((imported.circuit, imported.conditions)) == encode_value(
        (expected.circuit, expected.conditions)
    )
    untraced_edits = " ".join(text for name, text in edits.items() if name != "debugtrace")  # It would write a file.
    assert solve_in_engine(ELEMENTS + target + untraced_edits) == pytest.approx(solve_in_engine(ELEMENTS), rel=1e-8)


@pytest.mark.parametrize(
    ("command", "name"),
    [(f"Edit {owner}.x", name) for owner in PROPERTIES for name in list_names(PROPERTIES[owner], Treatment.REFUSED)]
    + [("Set", name) for name in list_names(OPTIONS, Treatment.REFUSED)],
)
def test_refusal_names_the_property_or_option(tmp_path, command, name):
    with pytest.raises(InputError, match=f"(?i){name}="):
        import_in_process(write_model(tmp_path, f"{ELEMENTS}{command} {name}={REFUSED_VALUES.get(name, 3)}"))


def test_series_winding_is_refused_only_at_a_tap_of_zero(tmp_path):
    booster = "New Transformer.booster phases=1 buses=[a.1.0 a.1.4] kvs=[7.2 0.72] kvas=[200 200] wdg=2 tap="
    import_in_process(write_model(tmp_path, f"{booster}-0.125"))
    with pytest.raises(InputError, match=r"transformer\.booster: tap=0"):
        import_in_process(write_model(tmp_path, f"{booster}0"))


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("New GenDispatcher.d element=line.main", "gendispatcher.d: class 'gendispatcher' is not supported"),
        ("Open PVSystem.x 1 2", "pvsystem.x: 1 of its 3 phases are open"),
        ("Open Storage.x 1 4", "storage.x: only its neutral is open"),
        ("Open Load.x 1 1", "load.x: 1 of its 3 phases are open"),
        ("Edit XYCurve.heat points=[75 0.8 25 1]", "pvsystem.x: p-tcurve=xycurve.heat must have finite points with"),
        ("New XYCurve.e\nEdit PVSystem.x effcurve=e", "pvsystem.x: effcurve=xycurve.e must have finite points"),
        ("New XYCurve.e npts=2 points=[0 0 1 1]\nEdit Storage.x effcurve=e", "effcurve=xycurve.e must stay above 0"),
        ("Edit Generator.x kva=10 minkvar=20", "generator.x: kva=10 must be above 0 and leave a Q"),
        ("Edit Vsource.source frequency=50", "source is at 50 Hz but the solution at 60 Hz.*DefaultBaseFrequency=50"),
    ],
)
def test_unsupported_state_is_refused_by_name(tmp_path, commands, message):
    with pytest.raises(InputError, match=message):
        import_in_process(write_model(tmp_path, ELEMENTS + commands))
