"""The cell arrays that name a case's generators."""

import numpy as np
import pytest

from tdopf.formats.matpower.names import read_names


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("{'a' 'PV';\n 'b;' 'PV'}", ["a", "b;"]),
        ("{'a', 'b'}", ["a", "b"]),
        ("{'a'; 'b'; 'c'; 'd'}", []),
        ("{'a', 'b', 'c', 'd'}", []),
    ],
)
def test_surplus_names_are_not_read_as_further_columns(text, expected):
    warnings = []
    assert read_names({"gen": np.zeros((2, 10)), "gen_name": text}, "gen", "case.m", warnings) == expected
    assert bool(warnings) != bool(expected)
