"""A model cannot write files, start programs, load libraries or read outside its tree."""

import json

import pytest
from dss_python_backend import ffi, lib

from tdopf.formats.file_tree import FileTree
from tdopf.formats.opendss import allow_list, script
from tdopf.formats.opendss.engine import Engine, get_schema
from tdopf.formats.opendss.script import ModelLocation, locate_model, read_script
from tdopf.model.errors import InputError
from tests.support.opendss import BASE_MODEL, import_in_process, write_model


def translate_commands(directory, commands):
    return read_script(locate_model(write_model(directory, commands))).commands[BASE_MODEL.count("\n") :]


@pytest.mark.parametrize(
    "commands",
    [
        "DOScmd echo text",
        "dos echo text",
        '"DOScmd" echo text',
        "var @command=doscmd\n@command echo text",
        "Distribute file=output.dss",
        "Rephase startline=line.main scriptfilename=output.dss",
        "NewActor",
        "New Generator.g bus1=a UserModel=library.so",
        "New Generator.g bus1=a userm = library.so",
        "New Generator.g bus1=a d=1 library.so",
        "New Generator.g bus1=a\n~ shaft=library.so",
        "New Generator.g bus1=a\nGenerator.g.u=library.so",
        "New Generator.g bus1=a\nu=library.so",
        "New Generator.g bus1=a\nEdit Line.main\nSelect Generator.g\nMore u=library.so",
        "New Generator.g bus1=a\nEdit Line.main\nSet object=Generator.g\nM u=library.so",
        "New object=Storage.s bus1=a dynad=library.so",
        "New Line.x =Generator.g usermodel=library.so",
        "BatchEdit PVSystem..* usermodel=library.so",
        "New CapControl.c userm=library.so",
        "Set VoltageBases=(file=values.txt)",
    ],
)
def test_command_is_refused(tmp_path, commands):
    with pytest.raises(InputError, match=r"master.dss, line \d+: .*not allowed"):
        translate_commands(tmp_path, commands)


def test_engine_variables_are_refused(tmp_path):
    with pytest.raises(InputError, match="'@result' is not defined"):
        translate_commands(tmp_path, "New LoadShape.s npts=1 mult=@result")


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ("Show voltages\nsho v\nExport voltages out.csv\nexp v\nPlot profile\nSave circuit\nDump\nFileEdit x", []),
        ("Set editor=program showexport=yes demand=yes trace=yes recorder=yes querylog=yes log=yes", []),
        ("Solve mode=harmonics demandinterval=yes tol=1e-6", ["solve mode=snapshot tolerance=1e-6"]),
        ("New Generator.g bus1=a debug=yes 1", ["new generator.g bus1=a balanced=1"]),
        ("New LoadShape.s npts=1 mult=[1] act=dblsave", ["new loadshape.s npts=1 mult=[1]"]),
        ("New EnergyMeter.m line.main 1 zonedump", ["new energymeter.m element=line.main terminal=1"]),
    ],
)
def test_output_commands_never_reach_the_engine(tmp_path, commands, expected):
    assert translate_commands(tmp_path, commands) == expected


def test_import_writes_no_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    commands = f"Set DataPath={tmp_path}\nSolve\nExport voltages {tmp_path}/voltages.csv\nSave circuit dir={tmp_path}"
    path = write_model(tmp_path, commands)
    import_in_process(path)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("reference", ["../outside.txt", "..\\..\\outside.txt", "{directory}/outside.txt", "link.txt"])
@pytest.mark.parametrize(
    "template",
    [
        "Redirect {}",
        "comp ({})",
        "New XYCurve.c npts=1 csv={}",
        "New XYCurve.c npts=1 xarray=[1] {}",
        "New Capacitor.c bus1=a kvar=(file={})",
        "New Transformer.t kvs=[d={}]",
        "New Linecode.c ratings='sng={}'",
    ],
)
def test_file_outside_the_tree_is_not_read(tmp_path, template, reference):
    root = tmp_path / "root"
    root.mkdir()
    (tmp_path / "outside.txt").write_text("")
    (root / "link.txt").symlink_to(tmp_path / "outside.txt")
    write_model(root, template.format(reference.format(directory=tmp_path)))
    with pytest.raises(InputError, match=r"was not found|outside the bundle"):
        read_script(ModelLocation(FileTree(str(root)), "/master.dss"))


def test_every_file_property_of_the_engine_is_screened():
    with Engine() as engine:
        classes = json.loads(ffi.string(lib.DSS_ExtractSchema(engine.context, False)))["classes"]
    found = {
        (item["name"].lower(), entry["name"].lower())
        for item in classes
        for entry in item["properties"]
        if "IsFilename" in entry["flags"]
    }
    assert {name for _, name in found} == allow_list.FILE_PROPERTIES | allow_list.LIBRARY_PROPERTIES
    assert not {class_name for class_name, _ in found} & set(allow_list.PASSIVE_CLASSES)


def test_allow_list_uses_the_names_of_the_engine():
    schema = get_schema()
    assert set(schema.commands) >= allow_list.FORWARDED_COMMANDS | allow_list.IGNORED_COMMANDS
    assert set(schema.options) >= allow_list.FORWARDED_OPTIONS


def test_redirect_cycle_is_refused(tmp_path):
    with pytest.raises(InputError, match="redirects to itself"):
        translate_commands(tmp_path, "Redirect master.dss")


@pytest.mark.parametrize(("depth", "message"), [(30, "limit of"), (40, "nested more than")])
def test_exponential_redirects_are_refused(tmp_path, monkeypatch, depth, message):
    monkeypatch.setattr(script, "MAX_FILE_REFERENCES", 200)
    for level in range(depth):
        (tmp_path / f"{level}.dss").write_text(f"Redirect {level + 1}.dss\n" * 2)
    (tmp_path / f"{depth}.dss").write_text("")
    with pytest.raises(InputError, match=message):
        translate_commands(tmp_path, "Redirect 0.dss")
