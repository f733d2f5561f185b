"""The syntax of RAW files, and the errors for records that are invalid or not supported."""

import re
from contextlib import suppress

import pytest

from tdopf.formats.codec import encode_value
from tdopf.formats.grid.transmission_model import convert_model_file
from tdopf.formats.raw.layouts import VERSIONS, get_layouts
from tdopf.formats.raw.records import Record, split_fields
from tdopf.model.errors import InputError
from tests.support.raw_files import convert_raw_case, convert_raw_text, format_raw_text

TRANSFORMER = "1,3,0,'T',1,1,1,0,0,2,'',{status}\n0,0.1\n{ratio},0,0,90,0,0,0,0,1.1,0.9,1.1,0.9,33,{table}\n1.0"
SUBSTATION = "1,'S'\n1,'A',3\n2,'B',3\n0\n1,2,'1','',2,{status}\n0\n3,1,'L','1 '\n3,2,'B',1,'{circuit}'\n0"
EVERY_RECORD = {
    "load": "3,'2',1,1,1,1,1,0,0,0,0,1,1,0,5,1,1",
    "fixed_shunt": "3,'1',1,1,5",
    "generator": "2,'W',0,0,9,-9,1,0,0,100,0,1,0,0,1,1,100,50,0,0,1,1,0,1,0,1,0,1,2,0.9\n3,'1',0,0,9,-9",
    "switch": "1,2,'S',0.001,90",
    "transformer": "1,2,3,'T',3,3,2,1e4,0.01\n1e4,0.1,50,1e4,0.1,50,1e4,0.1,50\n1.02,220\n1,220\n1,220",
    "lcc": "'L',1,5,100,250\n1,2,20,15,0.1,8,230,0.44\n3,2,20,15,0.1,8,230,0.44",
    "vsc": "'V',1,8\n1,1,1,640,1,10,1,20,400,2000\n3,2,1,180,1,10,1,20,400,2000",
    "multi_terminal": "'M',1,1,1,0\n1,2\n1,1\n1,2",
    "facts": "'F',3,0,1,0,0,1,50",
    "switched_shunt": "3,'1',1,0,1,1.05,0.95,0,0,100,'',20",
    "induction": "3,'1',0",
    "substation": SUBSTATION.format(status=1, circuit="1").replace("3,1,'L'", "3,2,'3',1,2,'T'\n3,1,'L'"),
}


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("1 'A, B / C'\t230 , 3,,1 / it's a comment", ["1", "A, B / C", "230", "3", "", "1"]),
        ("1,'O'HARA',2", ["1", "O'HARA", "2"]),
        ("1,'12'' PIPE','',\"A'B\",,", ["1", "12' PIPE", "", "A'B"]),
        ("1 '' 2 'A'", ["1", "", "2", "A"]),
        ("1,'AREA\0',2", ["1", "AREA ", "2"]),
    ],
)
def test_line_is_split_into_fields(line, expected):
    assert split_fields(line) == expected


@pytest.mark.parametrize(
    "text",
    [
        *map(format_raw_text, VERSIONS),
        "\ufeff@! HEADER\n" + format_raw_text().replace("\n", "\r\n") + "\x1a",
        format_raw_text().replace(",", " \N{NO-BREAK SPACE}"),
        format_raw_text().replace("1,3,'1 ',0.01", "1,-3,'1 ',1.0D-2"),
        format_raw_text().replace("0 / END", "\n@! COMMENT\n 0 END"),
        format_raw_text().removesuffix("Q\n"),
        format_raw_text().partition("0 / END OF branch")[0] + "Q",
        format_raw_text(area="1,1,0,10,'A'", zone="1,'Z'", owner="1,'O'", correction="1,0.9,1.1,1.1,0.9"),
        format_raw_text(multi_terminal=EVERY_RECORD["multi_terminal"], induction="3,'1',0", facts="'F',1,3,0"),
    ],
    ids=lambda _: "",
)
def test_variant_reads_like_the_base_case(text):
    assert encode_value(convert_raw_text(text)) == encode_value(convert_raw_case())


@pytest.mark.parametrize(
    ("records", "message"),
    [
        ({"version": 30}, "line 1: the version (REV, the third field) is '30'"),
        ({"bus": "3,'AGAIN'"}, "line 7: bus '3': line 6 has the same bus number"),
        ({"load": "3,'2',1,1,1,7O.0"}, "line 9: load '3-2': PL is '7O.0'; expected a number"),
        ({"load": "44,'1',1,1,1,70"}, "line 9: load '44-1': I is '44'; no bus record"),
        ({"load": "3,'2',1,1,1,0,0,0,0,5"}, "line 9: load '3-2': YP is '5'; constant-current and constant-admittance"),
        ({"generator": "2,'2',0,0,-5,5"}, "line 13: generator 'B2-G2': its minimum reactive power 5 Mvar exceeds"),
        ({"branch": "1,2,'2',0.01"}, "line 17: branch '1-2-2': X is missing"),
        ({"branch": "2,2,'1',0,0.1"}, "line 17: branch '2-2-1': two ends are on the same bus"),
        ({"transformer": TRANSFORMER.format(status=1, ratio=0, table=0)}, "line 20: transformer '1-3-T': WINDV is '0'"),
        ({"transformer": TRANSFORMER.format(status=1, ratio=1, table=4)}, "TAB is '4'; impedance correction tables"),
        ({"lcc": EVERY_RECORD["lcc"] + ",1,1.5,0.5,0.01,0,0,0,'1',3"}, "line 22: two-terminal DC 'L': XCAP is '3'"),
        ({"vsc": EVERY_RECORD["vsc"].replace("180", "480")}, "exceeds the 400 MVA that SMAX and IMAX allow"),
        (
            {"multi_terminal": "'M',4,5,4,1"},
            "line 23: multi-terminal DC 'M': multi-terminal DC lines are not supported",
        ),
        ({"owner": "3,1,0,1,1.05,0.95,0,100,'',20"}, "line 27: owner '3': the line has 10 fields"),
        ({"facts": "'UPFC',1,3,1"}, "line 28: FACTS device 'UPFC': series devices"),
        ({"gne": "'G','MODEL',1,3"}, "line 30: GNE device 'G'"),
        ({"induction": "3,'1',1"}, "line 31: induction machine '3-1'"),
        ({"version": 35, "substation": SUBSTATION.format(status=0, circuit="1")}, "separate nodes 1 and 2 of bus 3"),
    ],
)
def test_record_is_refused_by_name_and_line(records, message):
    with pytest.raises(InputError, match=re.escape(message)):
        convert_raw_case(**records)


def test_open_substation_switch_may_disconnect_equipment_that_is_out_of_service():
    branch = "1,3,'2',0,0.1,0,''" + ",0" * 17
    model = convert_raw_case(version=35, branch=branch, substation=SUBSTATION.format(status=0, circuit="2"))
    assert model.network.branches.in_service.tolist() == [True, True, True, False]


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"\n", "the file is empty"),
        (format_raw_text().encode("utf-16"), "encoded as UTF-16"),
        (b"1" + format_raw_text().encode()[1:], "a file of changes is not supported"),
        (format_raw_text().encode().partition(b"2,3,'1 '")[0], "ends in the branch section"),
    ],
    ids=lambda _: "",
)
def test_file_that_is_not_a_whole_case_is_refused(data, message):
    with pytest.raises(InputError, match=message):
        convert_model_file(data, "case.raw")


def test_every_field_is_read_or_declared_to_have_no_effect(monkeypatch):
    read_fields, get_text = set(), Record.get_text

    def record_access(record, name):
        read_fields.add((record.layout.kind, name))
        return get_text(record, name)

    monkeypatch.setattr(Record, "get_text", record_access)
    convert_raw_case(version=35, **EVERY_RECORD)
    for kind, layout in get_layouts(35).items():
        assert {name for name in layout.indices if (kind, name) not in read_fields} == layout.fields_without_effect


@pytest.mark.parametrize("value", ["", "0", "-1", "1e308", "1e-320", "x"])
def test_any_damaged_field_gives_a_network_or_an_input_error(value):
    text = format_raw_text(version=35, **EVERY_RECORD)
    for field in re.finditer(r"[^,\n]+", text):
        with suppress(InputError):
            assert len(convert_raw_text(text[: field.start()] + value + text[field.end() :]).network.buses.number) == 4
