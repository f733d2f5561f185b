import numpy as np
import pytest
from numba import njit

from tdopf.solver.block_factorization import factor_symmetric, invert_block
from tdopf.solver.blocks import get_count, load_block, release_blocks, store_block
from tdopf.solver.dynamic_blocks import DynamicSize, compute_arena_length
from tdopf.solver.static_blocks import make_size


@njit
def evaluate_formulas(conductors, real, complex_matrix, output):
    release_blocks(conductors)
    size = conductors + conductors
    count = get_count(size)
    matrix = load_block(real, 0, count, size, size)
    expanded = load_block(complex_matrix, 0, count // 2, conductors, conductors)
    reciprocals, _, _, _, _ = factor_symmetric(matrix.T @ matrix, None, matrix)
    _, _, solved, scaled, negative_count = factor_symmetric(matrix + matrix.T, reciprocals, expanded)
    store_block(output[0], 0, count, invert_block(matrix) @ expanded.T - matrix)
    store_block(output[1], 0, count, solved.T @ scaled)
    return negative_count


@pytest.mark.parametrize("conductors", [make_size(1), make_size(3), 4, 7, 9])
def test_static_and_dynamic_blocks_match_numpy(conductors):
    count = conductors if isinstance(conductors, int) else len(conductors)
    if isinstance(conductors, int):
        conductors = DynamicSize(count, np.full(compute_arena_length(2 * count), np.nan))
    random = np.random.default_rng(count)
    real = random.normal(size=(2 * count, 2 * count))
    complex_matrix = random.normal(size=(count, 2 * count)).view(complex)
    output = np.zeros((2, *real.shape))

    negative_count = evaluate_formulas(conductors, real, complex_matrix, output)

    expanded = np.kron(complex_matrix.real, np.eye(2)) + np.kron(complex_matrix.imag, [[0, -1], [1, 0]])
    shifted = real + real.T + np.diag(np.diag(np.linalg.cholesky(real.T @ real)) ** -2)
    np.testing.assert_allclose(output[0], np.linalg.inv(real) @ expanded.T - real, atol=1e-9)
    np.testing.assert_allclose(output[1], expanded.T @ np.linalg.solve(shifted, expanded), atol=1e-9)
    assert negative_count == (np.linalg.eigvalsh(shifted) < 0).sum()


def test_exhausted_arena_raises_memory_error():
    with pytest.raises(MemoryError, match="arena is too short"):
        evaluate_formulas(DynamicSize(4, np.zeros(200)), np.eye(8), np.eye(4, dtype=complex), np.zeros((2, 8, 8)))
