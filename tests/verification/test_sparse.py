import numpy as np
import pytest

from tdopf.verification.sparse import analyze_pattern, solve_sparse


@pytest.mark.parametrize(
    ("size", "loop_count", "island_count"), [(1, 0, 1), (60, 0, 1), (60, 3, 3), (40, 200, 1), (300, 150, 1)]
)
def test_solution_matches_dense_solver(size, loop_count, island_count):
    rng = np.random.default_rng(size + loop_count)
    edges = [(node, rng.integers(node)) for node in range(island_count, size)]
    edges += map(tuple, rng.integers(size, size=(loop_count, 2)))
    entries = [(node, node) for node in range(size)] + edges + [edge[::-1] for edge in edges]
    row, column = np.array(entries, np.int32).T.copy()
    coefficients = rng.normal(size=(len(row), 4)).view(complex)
    coefficients[:size] += [20, 20j]
    right_hand_sides = rng.normal(size=(2, 2 * size)).view(complex)
    split = len(row) // 2
    coefficients[split:, 1] = 1j * coefficients[split:, 0]
    dense = np.zeros((2 * size, 2 * size))
    for i, j, block in zip(row, column, coefficients, strict=True):
        dense[2 * i : 2 * i + 2, 2 * j : 2 * j + 2] += [block.real, block.imag]

    pattern = analyze_pattern(row, column, size, size // 2)
    solutions = solve_sparse(pattern, coefficients[:split], coefficients[split:, 0].copy(), right_hand_sides)

    for solution, right_hand_side in zip(solutions, right_hand_sides, strict=True):
        assert solution == pytest.approx(np.linalg.solve(dense, right_hand_side.view(float)).view(complex), abs=1e-12)


def test_mesh_has_little_fill():
    node = np.arange(900, dtype=np.int32).reshape(30, 30)
    first, second = np.hstack([[node[:-1].ravel(), node[1:].ravel()], [node[:, :-1].ravel(), node[:, 1:].ravel()]])
    pattern = analyze_pattern(np.append(first, second), np.append(second, first), node.size, 0)
    assert len(pattern.target) < 12 * node.size  # Breadth-first order needs 20 per unknown.
