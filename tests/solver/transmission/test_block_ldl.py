import numpy as np
import pytest
from scipy import sparse

from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.transmission.block_ldl import BlockLDL
from tdopf.solver.transmission.symbolic import PARALLEL_VERTEX_COUNT_MIN, PARTITION_COUNT, analyze_graph


def create_solver(vertex_count, edges, rng, dominance=0.0, thread_count=1):
    solver = BlockLDL(vertex_count, edges, TaskRunner(thread_count, 0.01))
    blocks = rng.normal(size=solver.diagonal.shape)
    solver.diagonal[:] = blocks + blocks.transpose(0, 2, 1) + dominance * np.diag([1, 1, -1, -1])
    solver.off_diagonal[:] = rng.normal(size=solver.off_diagonal.shape)
    return solver


def build_matrix(solver, edges):
    rows, columns = np.indices((4, 4))
    indices = ((4 * edges[:, 0, None, None] + rows).ravel(), (4 * edges[:, 1, None, None] + columns).ravel())
    off_diagonal = sparse.csr_array((solver.off_diagonal.ravel(), indices), (4 * len(solver.diagonal),) * 2)
    return off_diagonal + off_diagonal.T + sparse.block_diag(solver.diagonal)


@pytest.mark.parametrize("seed", range(20))
def test_solution_and_inertia_match_dense(seed):
    rng = np.random.default_rng(seed)
    edges = rng.integers(0, 15, (3 * seed, 2))
    edges = edges[edges[:, 0] != edges[:, 1]]
    solver = create_solver(15, edges, rng)
    solver.diagonal[::2] *= 1 - np.eye(4)  # A zero diagonal requires 2x2 pivots.
    matrix, right_hand_side = build_matrix(solver, edges).toarray(), rng.normal(size=(15, 4))

    assert solver.factor_matrix() == (np.linalg.eigvalsh(matrix) < 0).sum()
    expected = np.linalg.solve(matrix, right_hand_side.ravel())
    np.testing.assert_allclose(solver.solve_system(right_hand_side).ravel(), expected, rtol=1e-8, atol=1e-8)
    diagonal = solver.compute_inverse_diagonal(np.arange(len(right_hand_side)), 1)
    np.testing.assert_allclose(diagonal, np.linalg.inv(matrix).diagonal()[1::4], atol=1e-6)


@pytest.mark.parametrize("value", [0.0, 1.0, np.nan])
def test_singular_pivot_is_reported(value):
    solver = create_solver(3, np.array([[0, 1]]), np.random.default_rng(0))
    solver.diagonal[2] = value
    assert solver.factor_matrix() is None


def create_lattices(island_count, row_count):
    """Return the vertices as [island, row, column], and the edges."""
    lattice = np.arange(PARALLEL_VERTEX_COUNT_MIN).reshape(island_count, row_count, -1)
    edges = [np.column_stack([grid[:, :-1].ravel(), grid[:, 1:].ravel()]) for grid in (lattice, lattice.mT)]
    return lattice, np.concatenate(edges)


@pytest.mark.parametrize("group_index", range(3))
def test_singular_pivot_in_a_separator_group_is_reported(group_index):
    lattice, edges = create_lattices(3, 25)
    pattern = analyze_graph(lattice.size, edges)
    solver = create_solver(lattice.size, edges, np.random.default_rng(0), 30, 2)
    solver.diagonal[pattern.order[pattern.group_start[group_index]]] = np.nan
    assert solver.factor_matrix() is None


@pytest.mark.parametrize(
    ("island_count", "row_count", "min_partition_count"),
    [(1, 50, 4), (1, 30, PARTITION_COUNT), (3, 25, 6)],
)
def test_parallel_factorization_is_accurate_and_deterministic(island_count, row_count, min_partition_count):
    rng, (lattice, edges) = np.random.default_rng(0), create_lattices(island_count, row_count)
    pattern = analyze_graph(lattice.size, edges)
    assert np.count_nonzero(np.diff(pattern.partition_start)) >= min_partition_count
    assert np.count_nonzero(np.diff(pattern.group_start)) == island_count
    right_hand_side = rng.normal(size=(lattice.size, 4))

    solutions = set()
    for thread_count in (1, 2, 3, 8, 8):
        solver = create_solver(lattice.size, edges, np.random.default_rng(1), 30, thread_count)
        assert solver.factor_matrix() == 2 * lattice.size
        solutions.add(solver.solve_system(right_hand_side).tobytes())

    (solution,) = solutions
    product = build_matrix(solver, edges) @ np.frombuffer(solution)
    np.testing.assert_allclose(product, right_hand_side.ravel(), atol=1e-12)
    vertices, expected_diagonal = rng.choice(lattice.size, 20), []
    for vertex in vertices:
        right_hand_side[:], right_hand_side[vertex, 1] = 0.0, 1.0
        expected_diagonal.append(solver.solve_system(right_hand_side)[vertex, 1])
    np.testing.assert_allclose(solver.compute_inverse_diagonal(vertices, 1), expected_diagonal, rtol=1e-10)
