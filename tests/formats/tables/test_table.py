import csv
import io
import re

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tdopf.formats.tables import parquet_input
from tdopf.formats.tables.reader import Column, ColumnKind, parse_table
from tdopf.model.errors import InputError
from tests.support.fuzzing import fuzz_settings, mutate_bytes

COLUMNS = (
    Column("feeder", required=True, is_data_cell=bool, known_names=frozenset({"alder"})),
    Column("bus", ColumnKind.INTEGER, required=True),
    Column("source_ratio", ColumnKind.RATIO),
    Column("hold", ColumnKind.BOOLEAN),
)
TEXT = "feeder,bus,source_ratio,hold\n007,1,1.025,true\nNA,20,,\n"
RECORDS = [
    {"feeder": "007", "bus": 1, "source_ratio": 1.025, "hold": True},
    {"feeder": "NA", "bus": 20, "source_ratio": None, "hold": None},
]


def parse_records(data):
    return parse_table(data.encode() if isinstance(data, str) else data, "table.csv", COLUMNS).to_records()


@pytest.mark.parametrize(
    "text",
    [
        TEXT.rstrip(),
        "\ufeff" + TEXT.replace("\n", "\r\n"),
        TEXT.replace("\n", "\r"),
        TEXT.replace(",", "\t"),
        TEXT.replace(",", ";"),
        "sep=;\n" + TEXT.replace(",", ";").replace(".", ","),
        "Feeder list, June; draft\n,,,\n\n" + TEXT.replace("\n", "\n\n,,,\n  \n"),
        "Feeder\n" + TEXT,
        ' Feeder , BUS ,Source Ratio,hold\n "007", 1.0 , +1.025E0 , YES\nNA ,"20", , \n',
        "feeder,bus,source_ratio,hold\n007,1,1.025,true,\nNA,20,,,\n",
        'feeder,bus,source_ratio,hold,note\n"007",1,1.025,true,"hot,\ndry, windy"\n\n"NA",20,,,5" pipe\n',
        "feeder,bus,source_ratio,hold,,\n007,1,1.025,1,,,,\nNA,20\n",
        ',note,hold,source_ratio,bus,feeder\n0,"two\nlines, ""quoted""",TRUE,1.025,1,007\n1,,,,20,NA\n',
    ],
)
def test_spreadsheet_variants_give_the_same_records(text):
    assert parse_records(text) == RECORDS


@pytest.mark.parametrize("note_index", range(5))
@pytest.mark.parametrize("delimiter", ",;")
@pytest.mark.parametrize(
    "note",
    [
        "Holiday load.\nAgreed with North, East, West, Centre, and South.",
        "Holiday, and storm.\r\nSee e.g. the log, page 4, line 2, as agreed, today.\nNorth, East, West, South, all",
        "Holiday load.\nAt most 1,000 MW, as agreed with North, East, and South.",
        "Checked:\nnorth side; east side; west side; south side; centre",
    ],
)
def test_note_of_several_lines_with_delimiters_is_ignored(note, delimiter, note_index):
    rows = [["feeder", "bus", "source_ratio", "hold"], ["007", 1, 1.025, "true"], ["NA", 20, "", ""]]
    for row, cell in zip(rows, ("note", note, ""), strict=True):
        row.insert(note_index, cell)
    csv.writer(text := io.StringIO(), delimiter=delimiter).writerows(rows)
    assert parse_records(text.getvalue().replace("1.025", "1.0250")) == RECORDS


@pytest.mark.parametrize("types", [{}, {"feeder": "category", "bus": "float32"}, {"bus": "str", "hold": "float"}])
def test_parquet_column_types_give_the_same_records(types):
    assert parse_records(pd.DataFrame(RECORDS, index=[5, 3]).astype(types).to_parquet(row_group_size=1)) == RECORDS


@pytest.mark.parametrize(
    "text", ["feeder,bus", "feeder,bus\n", "feeder,bus\n\n", "feeder,bus\n , \n", "feeder,bus,Note 2.\n"]
)
def test_header_alone_is_an_empty_table(text):
    assert parse_records(text) == []


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ("", "no header row with the columns bus, feeder"),
        ("feeder,model\na,b", "the required column 'bus' is missing"),
        ("feeder,bus,Bus\na,1,2", "the column 'bus' appears 2 times"),
        ("feeder,bus,sourceratio\na,1,2", "unknown column 'sourceratio'; did you mean 'source_ratio'?"),
        ("feeder,bus,source_ratio\na,1,1,025", "has 4 cells, but the header has 3"),
        ("feeder,bus,source_ratio\na,1,000,\nb,2,", "data row 1, ['a', '1', '000', ''], has 4 cells"),
        ("feeder,bus,source_ratio,hold\nb,2\na,1,1,0,\n", "if 1,1 is one number"),
        ("feeder,bus,source_ratio\na,1,5,\nb,2,5,\n", "data row 1, ['a', '1', '5', ''], has 4 cells"),
        ('feeder,bus,note\na,1,\nb,2,"peak\nc,3,\n', "data row 2: a quoted cell is not closed"),
        ('feeder;bus;\r\na;1;"\r\nb;2;"\r\nc;3;\r\n', "data row 1: a quoted cell is not closed"),
        ('note,feeder,bus\r",a,1\r",b,2\r', "data row 1: a quoted cell is not closed"),
        ('note,feeder,bus,source_ratio,hold\n",a,1\n",b,2\n', "data row 1: a quoted cell is not closed"),
        ('feeder,bus,note,hold\na,1,"storm\nb,2,snow 6"\n', "data row 1: a quoted cell is not closed"),
        ('feeder, bus, note\na, 1,"\nNorth side, 2, "\n', "or write the cell on one line"),
        ('feeder, note, bus\na,", 1\nb,", 2\n', "data row 1: a quoted cell is not closed"),
        ('feeder,hold,note,bus\na,no,"\nNorth side,yes,",1\n', "data row 1: a quoted cell is not closed"),
        ('feeder,note,bus\na,"\nload.Main Street,",1\n', "data row 1: a quoted cell is not closed"),
        ('hold,note,bus,feeder\nno,"\n,",1,b\n', "data row 1: a quoted cell is not closed"),
        ('feeder,bus,note\na,1,"\nb,,"\n', "data row 1: a quoted cell is not closed"),
        ("feeder,bus,note a,1,x b,2,y\n", "the table is one line"),
        ('feeder,note,bus\na,"peak,1', "data row 1: a quoted cell is not closed"),
        ("feeder,bus,source_ratio,a,1,1.02b,2,1.03", "the table is one line, with the unknown columns ['a', '1',"),
        ('feeder,bus,source_ratio\na,1,"1,025"', "'1,025'; its separator could mark decimals or thousands"),
        ("feeder;bus;source_ratio\na;1;0,5\nb;1;1.025", "data row 2: source_ratio is '1.025'; its separator"),
        ("feeder;bus;source_ratio\na;2.000;0,5", "bus is '2.000'; its separator"),
        ("feeder,bus,source_ratio\na,1,2 pu", "data row 1: source_ratio is '2 pu'; expected a number"),
        ("feeder,bus,source_ratio\na,1,NaN", "data row 1: source_ratio is nan"),
        ("feeder,bus\na,1.5", "bus is 1.5; expected an integer"),
        ("feeder,bus,hold\na,1,maybe", "hold is 'maybe'; expected true or false"),
        ("feeder,bus\nsüd,1".encode("cp1252"), "UTF-8"),
        (TEXT.encode("utf-16"), "the file is encoded as UTF-16; save the table as UTF-8 CSV"),
        (b"PK\x03\x04\x14\0", "the file is an Excel or OpenDocument workbook"),
        (b"PAR1 truncated", "Parquet"),
    ],
)
def test_bad_table_names_the_cause(data, message):
    with pytest.raises(InputError, match=f"table.csv: .*{re.escape(message)}"):
        parse_records(data)


def parse_prices(text):
    columns = (Column("price", ColumnKind.NUMBER, required=True), Column("scale", ColumnKind.RATIO))
    return [record["price"] for record in parse_table(text.encode(), "table.csv", columns).to_records()]


@pytest.mark.parametrize(
    "text",
    [
        "name;price\na;1.250\nb;900",
        'name;price\r\n"a, b";"-12.500"\r\n',
        "name\tprice\na\t1.250\nb\t900",
        "name\tprice\na\t1,250\nb\t900",
        "price;scale\n1.250;1,025",
        "name;price\n" + "a;900\n" * 20_000 + "b;1.250",
    ],
    ids=range(6),
)
def test_separator_that_could_mark_thousands_is_refused(text):
    with pytest.raises(InputError, match="its separator could mark decimals or thousands"):
        parse_prices(text)


@pytest.mark.parametrize(
    "text",
    [
        "name,price\na,1.250",
        "name;price\na;1,250",
        "name;price\na;1.2500",
        "name;price\na;1.250\nb;0.5",
        "price;scale\n1.250;1.025",
        "price\tscale\n1,250\t1,025",
    ],
)
def test_separator_that_the_table_shows_to_be_decimal_is_read(text):
    assert parse_prices(text)[0] == 1.25


@pytest.mark.parametrize(
    "text",
    [
        "feeder," + ",".join(f"column{index}" for index in range(100_000)) + "\n",
        "feeder,bus," + ",".join(f"column{index}" for index in range(100_000)) + "\na,1\n",
        "feeder,bus\na," + "x" * 100_000,
    ],
    ids=["missing column", "wide header", "long cell"],
)
def test_error_about_a_huge_row_is_short(text):
    with pytest.raises(InputError, match=r"header must end within|expected a number") as raised:
        parse_records(text)
    assert len(str(raised.value)) < 1000


@pytest.mark.parametrize("cell", ["-1,240.5", "-1.240,5", "-1\u00a0240,5", "\u22121240.5", "-1240,5"])
def test_unambiguous_number_formats_are_read(cell):
    assert parse_records(f'feeder,bus,source_ratio\na,1,"{cell}"')[0]["source_ratio"] == -1240.5


def test_nan_in_parquet_is_an_empty_cell(tmp_path):
    columns = {"feeder": ["007", "NA"], "bus": [1, 20], "source_ratio": [1.025, np.nan], "hold": [1, np.nan]}
    pq.write_table(pa.table(columns), tmp_path / "table.parquet")
    assert parse_table((tmp_path / "table.parquet").read_bytes(), "table.parquet", COLUMNS).to_records() == RECORDS


def test_row_limit_is_checked_before_decoding(monkeypatch):
    monkeypatch.setattr(parquet_input, "MAX_ROW_COUNT", 1)
    with pytest.raises(InputError, match="exceed the limit of 1 rows"):
        parse_records(pd.DataFrame(RECORDS).to_parquet())


@fuzz_settings
@given(st.lists(st.floats(allow_nan=False), min_size=1), st.sampled_from([",.", ";,", ";.", "\t.", "|."]))
def test_numbers_are_read_exactly(values, separators):
    frame = pd.DataFrame({"feeder": "a", "bus": 1, "source_ratio": np.array(values)})
    records = parse_records(frame.to_csv(sep=separators[0], decimal=separators[1]))
    assert [record["source_ratio"] for record in records] == values


@fuzz_settings
@given(
    mutate_bytes(TEXT.encode(), [b",", b";", b'"', b"\n", b"\r", b"\0", b"\xff", b"1e999", b" "])
    | mutate_bytes(pd.DataFrame(RECORDS * 40).to_parquet(compression=None, store_schema=False))
)
def test_mutated_table_is_refused_or_has_the_declared_types(data):
    try:
        records = parse_records(data)
    except InputError as error:
        assert all(problem.startswith("table.csv: ") for problem in error.problems)
    else:
        for record in records:
            assert all(map(isinstance, record.values(), (str | None, int | None, float | None, bool | None)))


ELEMENT_COLUMNS = (
    Column("element", required=True),
    Column("p_mw", ColumnKind.NUMBER),
    Column("in_service", ColumnKind.BOOLEAN),
)


@pytest.mark.parametrize("row", ["bus.2,80,", "branch.1,,FALSE", "load.*,1e-3", 'bus.2,"\u22121.200,5"'])
def test_data_row_above_the_header_is_refused(row):
    data = f"Forecast\n{row}\nelement,p_mw,in_service\ngen.2,100,\n".encode()
    with pytest.raises(InputError, match=r"line 2, .* is above the header"):
        parse_table(data, "table", ELEMENT_COLUMNS)
    assert len(parse_table(data, "table", ELEMENT_COLUMNS, is_lenient=True).data) == 1


@pytest.mark.parametrize(
    "row", ["Version,3", "Rev.3,2027", "Total,1200,", "name,MW,flag", "day.csv,9.1.2027", "1,2,3", "#bus.2,80,"]
)
def test_title_with_a_number_is_ignored(row):
    assert (
        len(parse_table(f"{row}\nelement,p_mw,in_service\ngen.2,100,\n".encode(), "table", ELEMENT_COLUMNS).data) == 1
    )


@pytest.mark.parametrize("title", ["Voltage limits,2027", "Feeders as of January 9, 2027,,"])
def test_title_that_fits_the_required_columns_is_ignored(title):
    assert parse_records(f"{title}\n{TEXT}") == RECORDS


def test_data_row_above_the_header_is_refused_in_the_tables_of_a_grid():
    with pytest.raises(InputError, match="is above the header"):
        parse_records(f"alder,2,,\n{TEXT}")
    with pytest.raises(InputError, match="is above the header"):
        parse_table(b"alder,capacitor.c\nfeeder,element\n", "table", [Column("feeder"), ELEMENT_COLUMNS[0]])


def test_row_above_the_header_with_an_unknown_class_gets_a_warning():
    (warning,) = parse_table(b"Total,1\nbsu.2,80\nelement,p_mw\nbus.1,5\n", "table", ELEMENT_COLUMNS).warnings
    assert "line 2, ['bsu.2', '80'], is above the header" in warning


@pytest.mark.parametrize(
    ("data", "column_number"),
    [
        (b"element,p_mw,\nbus.1,10,\nbus.2,10,false\n", 3),
        (b"element,,p_mw\nbus.1,5,10\nbus.2\n", 2),
        (b"element;p_mw; \nbus.1;10;5\n", 3),
        (b"element,p_mw,\nbus.1,10.5,5\n", 3),
        (b"element,p_mw,,\nbus.1,10,,\xe9\n", 4),
        (b",element,p_mw\nalder,load.a,10\n", 1),
    ],
)
def test_unnamed_column_with_values_gets_a_warning(data, column_number):
    (warning,) = parse_table(data, "table", ELEMENT_COLUMNS).warnings
    assert f"without a name are ignored: ['column {column_number}']" in warning


@pytest.mark.parametrize("data", [b",element,p_mw\n0,bus.1,10\n", b"element,p_mw,,\nbus.1,10, ,\n", b"element,p_mw,\n"])
def test_pandas_index_and_empty_unnamed_column_get_no_warning(data):
    table = parse_table(data, "table", ELEMENT_COLUMNS)
    assert table.warnings == (() if len(table.data) else ("table: the table has a header, but no rows",))


@pytest.mark.parametrize("number", ["1,5", "-1,200.5"])
@pytest.mark.parametrize("other_row", ["bus.1,2.5,", "bus.1"])
def test_number_that_a_comma_splits_into_an_unnamed_column_is_refused(number, other_row):
    data = f"element,p_mw,\n{other_row}\nbus.2,{number}\n".encode()
    with pytest.raises(InputError, match=f"data row 2: column 3 .* if p_mw is {number},"):
        parse_table(data, "table", ELEMENT_COLUMNS)
    assert len(parse_table(data, "table", ELEMENT_COLUMNS, is_lenient=True).data) == 2
