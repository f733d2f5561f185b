import pytest

from tests.support.solved_grid import copy_solved_grid


@pytest.fixture
def solved():
    return copy_solved_grid()
