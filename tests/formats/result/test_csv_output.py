import pyarrow as pa

from tdopf.formats.result.csv_output import encode_csv_chunks
from tdopf.formats.result.encoding import encode_table


def test_text_stays_text_and_null_is_empty():
    table = pa.table({"feeder": ["=1+1", 'a,"b"', None, "-é"], "p_mw": [-1.5, None, 0.1, 2.0]})
    text = b"".join(encode_csv_chunks(encode_table(table))).decode()
    assert text == 'feeder,p_mw\n"\'=1+1",-1.5\n"a,""b""",\n,0.1\n"\'-é",2\n'


def test_empty_table_has_its_header():
    assert b"".join(encode_csv_chunks(encode_table(pa.table({"bus": pa.array([], pa.int64())})))) == b"bus\n"
