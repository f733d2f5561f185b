import pytest

from testbed.optimality import compare_with_oracle


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 5])
def test_decomposed_optimum_matches_the_monolithic_one(tmp_path, seed):
    comparison = compare_with_oracle(tmp_path, seed)
    assert comparison.passed, comparison
