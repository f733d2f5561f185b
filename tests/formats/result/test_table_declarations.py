"""The rules that every declaration of a result table must follow."""

import subprocess
import sys

import pytest

from tdopf.model.result_tables import RESULT_TABLES


@pytest.mark.parametrize("table", RESULT_TABLES, ids=lambda table: table.name)
def test_declaration_is_consistent(table):
    names, flags = [column.name for column in table.columns], [column.is_optional for column in table.columns]
    assert len(set(names)) == len(names) and set(table.key) <= set(names)
    assert flags == sorted(flags)


def test_client_loads_the_declarations_without_numpy():
    code = "import sys, tdopf.client, tdopf.model.result_tables; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
