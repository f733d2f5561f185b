"""Random switch states by forecast equal an import of the model in those states, and the engine's power flow."""

import pytest

from testbed.switch_states import compare_switch_states
from tests.support.random_switching import draw_switching_case
from tests.support.replay import REPLAY_TOLERANCE_PU


@pytest.mark.parametrize("seed", range(60))
def test_forecast_equals_the_import_and_the_engine(tmp_path, seed):
    comparison = compare_switch_states(draw_switching_case(seed), tmp_path)
    assert not comparison.differences
    errors_pu = (comparison.import_error_pu, comparison.engine_error_pu, comparison.export_error_pu)
    assert max(errors_pu) <= REPLAY_TOLERANCE_PU, comparison
