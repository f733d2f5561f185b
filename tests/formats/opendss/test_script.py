"""Models as people save them, and the tokenizer against the engine's own."""

from contextlib import suppress

import pytest
from dss_python_backend import ffi, lib
from hypothesis import example, given, settings
from hypothesis import strategies as st

from tdopf.formats.file_tree import FileTree
from tdopf.formats.opendss import allow_list
from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.script import ModelLocation, locate_model, read_script
from tdopf.formats.opendss.syntax import parse_parameters
from tdopf.model.errors import InputError
from tests.support.fuzzing import fuzz_settings
from tests.support.opendss import BASE_MODEL, assert_same_solution, import_in_process, write_model

CIRCUIT, LINE, LOAD = BASE_MODEL.splitlines()
FRAGMENTS = [
    *" \t,=()[]{}\"'!~.|\n",
    *["//", "/*", "*/", "new ", "edit ", "set ", "var ", "@x", "redirect ", "open ", "select ", "1", "a", "é"],
    *[
        "\nnew line.x ",
        "\nnew generator.g ",
        "\nnew loadshape.s ",
        "circuit.c ",
        "u=",
        "d=",
        "mult=",
        "file=",
        "data.txt",
    ],
]


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    return import_in_process(write_model(tmp_path_factory.mktemp("model")))


@pytest.fixture(scope="module")
def engine():
    with Engine() as engine:
        yield engine


def parse_with_engine(engine, line):
    lib.ctx_Parser_Set_CmdString(engine.context, line.encode())
    parameters = []
    while True:
        name = ffi.string(lib.ctx_Parser_Get_NextParam(engine.context)).decode().lower()
        if not (value := ffi.string(lib.ctx_Parser_Get_StrValue(engine.context)).decode()):
            return parameters
        parameters.append((name, value))


@pytest.mark.parametrize(
    "data",
    [
        BASE_MODEL.replace("\n", "\r\n").encode("utf-8-sig"),
        BASE_MODEL.replace("\n", "\r").upper().encode() + b"\x1a",
        BASE_MODEL.replace("\n", " ! 20 °C\n\n").encode("cp1252") + b"\0",
        BASE_MODEL.replace("=", " = ").replace(" bus", ",\tbus").encode(),
        f"/* {LINE}\nnot a command\n*/\n// comment\n{BASE_MODEL}".encode(),
        f"{CIRCUIT}\n{LINE}\nn object=Load.a 3 a 12.47\n~ kw=(450 2 *)\nLoad.a.kvar=300".encode(),
        f"var @bus=a @kw=(450 2 *)\n{CIRCUIT}\n{LINE}\nNew Load.a bus1=@bus.1.2.3 kv=12.47 kw=@kw kvar=300".encode(),
        f"var @half=450 @sum=(1 1 +)\n{BASE_MODEL}Edit Load.a kw=(@half @sum *) kvar={{150 @sum *}}".encode(),
        f"var @kv=12.47\n{BASE_MODEL}Set VoltageBases=[0.48, @kv]\nCalcVoltageBases ! \x1b\u2028".encode(),
        f"{BASE_MODEL}Edit Load.a kvar=(300) , kw=1".encode(),  # The engine reads an empty value before the comma.
        f"Set DataPath=C:\\Results\n{BASE_MODEL}Buscoords absent.csv\nSolve\nShow Voltages LN\nPlot Circuit".encode(),
        f"{BASE_MODEL}New LoadShape.s npts=24 mult=(file=absent.csv) action=normalize\nLoad.a.daily=s".encode(),
    ],
)
def test_spelling_does_not_change_the_result(tmp_path, expected, data):
    (tmp_path / "master.dss").write_bytes(data)
    assert_same_solution(import_in_process(tmp_path / "master.dss"), expected)


@pytest.mark.parametrize(
    "reference",
    ["'sub dir\\LOADS.DSS'", '".\\Sub Dir\\loads"', "(C:\\Models\\Sub Dir\\Loads.dss)", "[x/../sub dir/loads.dss]"],
)
def test_windows_path_is_resolved(tmp_path, expected, reference):
    (tmp_path / "Sub Dir").mkdir()
    (tmp_path / "Sub Dir" / "Loads.dss").write_text(f"Redirect ..\\lines.dss\n{LOAD}")
    (tmp_path / "Lines.DSS").write_text(LINE)
    assert_same_solution(import_in_process(write_model(tmp_path, f"\nRedirect {reference}", CIRCUIT)), expected)


def test_compile_changes_the_directory_and_redirect_does_not(tmp_path):
    (tmp_path / "sub").mkdir()
    (tmp_path / "sub" / "empty.dss").write_text("")
    (tmp_path / "sub" / "next.dss").write_text("Set loadmult=2")
    (tmp_path / "next.dss").write_text("Set loadmult=3")
    for command, multiplier in (("Compile", 2), ("Redirect", 3)):
        path = write_model(tmp_path, f"{command} sub/empty.dss\nRedirect next.dss")
        assert read_script(locate_model(path)).commands[-1] == f"set loadmult={multiplier}"


def test_data_file_reaches_the_engine(tmp_path):
    path = write_model(
        tmp_path, "New LoadShape.s npts=2 mult=(file='Data File.csv', col=2, header=yes) useactual=yes\nLoad.a.yearly=s"
    )
    with pytest.raises(InputError, match=r"loadshape.s: file 'Data File.csv' was not found.*UseActual"):
        import_in_process(path)
    (tmp_path / "data file.csv").write_text("hour,kw\n1,120\n2,340\n")
    assert import_in_process(path).conditions.load_kw.tolist() == [340]


@pytest.mark.parametrize("encoding", ["utf-8", "cp1252"])
def test_names_do_not_depend_on_the_encoding(tmp_path, encoding):
    (tmp_path / "Süd.dss").write_text("New Load.Bäckerei_Œ bus1=a kv=12.47", encoding=encoding)
    (tmp_path / "master.dss").write_text(f"{BASE_MODEL}Redirect Süd.dss", encoding=encoding)
    assert import_in_process(tmp_path / "master.dss").circuit.loads.name[1].decode() == "load.bäckerei_œ"


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("Load.a.kw=(2 @lastfile *)", "variable '@lastfile' is not defined"),
        ("var @a=(1 1)\n" + "var @a=(@a @a)\n" * 30, "the variables expand to more than"),
        ("New Load.b\x1b bus1=a", r"control character U\+001B"),
        ("New Load.b bus1='a\u2028'", r"control character U\+2028"),
        ("New XYCurve.c points=[1 2 3]", "must list pairs of numbers"),
        ("New Fuse.f line.main action=trip", "action=trip must be open or close"),
    ],
)
def test_bad_value_is_refused_with_its_cause(tmp_path, commands, message):
    with pytest.raises(InputError, match=message):
        read_script(locate_model(write_model(tmp_path, commands)))


@pytest.mark.parametrize(
    "line", ['Open object="Line.main" , term=2 , cond=1', "Close Line.main,,2", 'op Line.main "" 2']
)
def test_switch_command_with_an_empty_parameter_is_refused(tmp_path, line):
    with pytest.raises(InputError, match=r"line 4: .*empty parameter"):
        read_script(locate_model(write_model(tmp_path, line)))


@pytest.mark.parametrize(
    "text", ["Line.main , 2 , 1,", 'object="Line.main", term=2 , cond=1 ! ,, 3', "Line.main 2 1,, // 3"]
)
def test_switch_command_with_commas_is_forwarded(tmp_path, text):
    command = read_script(locate_model(write_model(tmp_path, f"Open {text}"))).commands[-1]
    assert [value.lower() for _, value, _ in parse_parameters(command)] == ["open", "line.main", "2", "1"]


@pytest.mark.parametrize("phase_count", [1, 3])
@pytest.mark.parametrize(("action", "load_count"), [("action=close", 2), ("\n~ Act=Open", 1)])
def test_fuse_action_sets_the_state_of_every_phase(tmp_path, phase_count, action, load_count):
    path = write_model(
        tmp_path,
        f"New Line.lateral bus1=a bus2=b phases={phase_count}\nNew Load.b bus1=b.{phase_count} phases=1 kv=7.2\n"
        f"New Fuse.f monitoredobj=line.lateral ratedcurrent=100 {action}",
    )
    assert "state=" in read_script(locate_model(path)).commands[-1]
    assert len(import_in_process(path).circuit.loads.name) == load_count


def test_shape_file_is_read_only_if_a_snapshot_needs_it(tmp_path):
    (tmp_path / "day.csv").write_text("1\n2\n")
    shape = "New LoadShape.s npts=2 mult=(file=day.csv) useactual=no action=normalize\n"
    location = locate_model(write_model(tmp_path, shape))
    assert read_script(location).source_paths == {location.path}
    assert read_script(location, reads_shapes=True).data_files
    for command in ("BatchEdit LoadShape..* useactual=yes", "New CapControl.c controlsignal=s"):
        assert read_script(locate_model(write_model(tmp_path, shape + command))).data_files


@settings(fuzz_settings, max_examples=2000)
@given(
    start=st.sampled_from(["new line.", "new line.x ", "new line.x 1\n~ "]),
    fragments=st.lists(st.sampled_from([*" ,=()[]/!:*|1", "//", "r1=", "file="]), max_size=8),
)
def test_line_that_skips_parsing_has_the_same_parameters_and_no_file(engine, start, fragments):
    line = (start + "".join(fragments)).split("\n")[-1]
    if match := allow_list.PLAIN_DEFINITION.fullmatch(line) or allow_list.PLAIN_CONTINUATION.fullmatch(line):
        parameters = parse_with_engine(engine, line[: match.start("comment")])
        assert parameters == parse_with_engine(engine, line)
        assert not any("=" in value for _, value in parameters)


def test_every_refused_line_is_listed(tmp_path):
    (tmp_path / "part.dss").write_text("")
    (tmp_path / "PART.dss").write_text("")
    (tmp_path / "wide.dss").write_text(LOAD, encoding="utf-16")
    commands = (
        "Frobnicate\nNew Widget.w\nEdit Load.a colour=1\nRedirect absent.dss\nRedirect Part.dss\nRedirect wide.dss"
    )
    with pytest.raises(InputError) as raised:
        read_script(locate_model(write_model(tmp_path, commands)))
    causes = ["'Frobnicate'", "'Widget'", "'colour'", "'absent.dss'", "ambiguous", "UTF-16"]
    for line_number, (problem, cause) in enumerate(zip(raised.value.problems, causes, strict=True), 4):
        assert f"master.dss, line {line_number}: " in problem and cause in problem


@settings(fuzz_settings, max_examples=2000)
@given(line=st.text("ab1. \t,=()[]{}\"'!/|é", max_size=16))
@example("a=[1] ,b=2")
@example("a=[1] =b=2")
def test_tokenizer_matches_the_engine(engine, line):
    assert [parameter[:2] for parameter in parse_parameters(line)] == parse_with_engine(engine, line)


@settings(fuzz_settings, max_examples=2000)
@given(fragments=st.lists(st.sampled_from(FRAGMENTS), max_size=12))
def test_random_script_is_refused_or_free_of_file_references(engine, tmp_path_factory, fragments):
    root = tmp_path_factory.getbasetemp() / "random_script"
    root.mkdir(exist_ok=True)
    (root / "data.txt").write_text("")
    write_model(root, "".join(fragments))
    commands, data_files = [], {}
    with suppress(InputError):
        script = read_script(ModelLocation(FileTree(str(root)), "/master.dss"))
        commands, data_files = script.commands, script.data_files
    for command in commands:
        (_, verb), *parameters = parse_with_engine(engine, command)
        assert verb.lower() in allow_list.FORWARDED_COMMANDS | {"new", "edit", "batchedit", "select", "set", "solve"}
        for name, value in parameters[1:]:
            assert name not in allow_list.LIBRARY_PROPERTIES
            if name in allow_list.FILE_PROPERTIES or "=" in value:
                assert parse_with_engine(engine, value)[0][1] in data_files
