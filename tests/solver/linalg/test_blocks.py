import numpy as np
import pytest
from numba import njit

from tdopf.solver.linalg.block_factorization import factor_symmetric, invert_block
from tdopf.solver.linalg.blocks import get_count, load_block, select_size, store_block, transpose_block
from tdopf.solver.linalg.dynamic_blocks import compute_arena_length
from tdopf.solver.linalg.static_blocks import VECTOR_LENGTH, make_size


@njit
def evaluate_formulas(static_size, arena, real, complex_matrix, output):
    conductors = select_size(static_size, len(complex_matrix), arena)
    size = conductors + conductors
    count = get_count(size)
    matrix = load_block(real, 0, count, size, size)
    expanded = load_block(complex_matrix, 0, count // 2, conductors, conductors)
    reciprocals, _, _, _, _ = factor_symmetric(matrix.T @ matrix, None, matrix)
    _, _, solved, scaled, negative_count = factor_symmetric(matrix + transpose_block(matrix), reciprocals, expanded)
    store_block(output[0], 0, output.shape[2], invert_block(matrix) @ transpose_block(expanded) - matrix)
    store_block(output[1], 0, output.shape[2], solved.T @ scaled)
    return negative_count


@pytest.mark.parametrize(("count", "is_static"), [(1, True), (3, True), (4, False), (7, False), (9, False)])
def test_static_and_dynamic_blocks_match_numpy(count, is_static):
    arena = np.full(compute_arena_length(2 * count, 2 * count), np.nan)
    random = np.random.default_rng(count)
    real = random.normal(size=(2 * count, 2 * count))
    complex_matrix = random.normal(size=(count, 2 * count)).view(complex)
    output = np.zeros((2, 2 * count, 2 * count + VECTOR_LENGTH))

    negative_count = evaluate_formulas(make_size(count) if is_static else None, arena, real, complex_matrix, output)

    output = output[:, :, : 2 * count]
    expanded = np.kron(complex_matrix.real, np.eye(2)) + np.kron(complex_matrix.imag, [[0, -1], [1, 0]])
    shifted = real + real.T + np.diag(np.diag(np.linalg.cholesky(real.T @ real)) ** -2)
    np.testing.assert_allclose(output[0], np.linalg.inv(real) @ expanded.T - real, atol=1e-9)
    np.testing.assert_allclose(output[1], expanded.T @ np.linalg.solve(shifted, expanded), atol=1e-9)
    assert negative_count == (np.linalg.eigvalsh(shifted) < 0).sum()


def test_exhausted_arena_raises_memory_error():
    with pytest.raises(MemoryError, match="arena is too short"):
        evaluate_formulas(None, np.zeros(200), np.eye(8), np.eye(4, dtype=complex), np.zeros((2, 8, 8)))
