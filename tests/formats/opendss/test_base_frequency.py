"""The advice for a model whose source and solution have different frequencies."""

import re

import pytest

from tdopf.model.errors import InputError
from tests.support.opendss import BASE_MODEL, import_in_process, write_model


@pytest.mark.parametrize(
    ("before", "after", "expected_hz"),
    [
        ("", "Set DefaultBaseFrequency=50", 50),
        ("", "Set defaultbase=50\nSolve", 50),
        ("", "Set BaseFrequency=50", 50),
        ("", "Set Frequency=50", 50),
        ("", "Edit Vsource.source frequency=50", 50),
        ("", "Set DefaultBaseFrequency=400", 400),
        ("", "Set Frequency=300", 60),
        ("Set DefaultBaseFrequency=50\n", "Set Frequency=60", 50),
        ("Set DefaultBaseFrequency=50\n", "Set DefaultBaseFrequency=60", 60),
    ],
)
def test_advice_names_the_models_own_frequency(tmp_path, before, after, expected_hz):
    with pytest.raises(InputError) as error:
        import_in_process(write_model(tmp_path, after, before + BASE_MODEL))
    assert re.findall(r"DefaultBaseFrequency=(\d+)", str(error.value)) == [str(expected_hz)]
