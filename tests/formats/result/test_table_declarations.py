"""The rules that every declaration of a result table must follow."""

import subprocess
import sys
from pathlib import Path

import pytest

from tdopf.model.result_tables import RESULT_TABLES, Origin

MANUAL = (Path(__file__).parents[3] / "docs" / "results.md").read_text()


@pytest.mark.parametrize("table", RESULT_TABLES, ids=lambda table: table.name)
def test_declaration_is_consistent_and_documented(table):
    names, flags = [column.name for column in table.columns], [column.is_optional for column in table.columns]
    assert len(set(names)) == len(names) and set(table.key) <= set(names)
    assert flags == sorted(flags)
    (row,) = [
        line for line in MANUAL.splitlines() if line[:3] == "| `" and f"`{table.file_name}`" in line.split("|")[1]
    ]
    if table.origin in (Origin.SOLUTION, Origin.FEEDER_SOLUTION):
        assert [name for name in names if f"`{name}`" not in row] == []


def test_client_loads_the_declarations_without_numpy():
    code = "import sys, tdopf.client, tdopf.model.result_tables; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
