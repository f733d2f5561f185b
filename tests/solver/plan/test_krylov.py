import numpy as np

from tdopf.solver.plan.krylov import KrylovSolver


def test_weights_combine_the_multiplied_vectors_into_each_solution():
    rng, solver, vectors = np.random.default_rng(0), KrylovSolver(30), {}
    matrix = np.eye(30) + 0.1 * rng.normal(size=(30, 30))

    def multiply_matrix(index, vector):
        vectors[index] = vector
        return matrix @ vector

    for tolerance in (1e-2, 1e-10):
        right_hand_side = rng.normal(size=30)
        weights = solver.compute_weights(multiply_matrix, right_hand_side, tolerance)
        solution = weights @ np.array(list(vectors.values()))
        assert np.linalg.norm(matrix @ solution - right_hand_side) <= tolerance
    assert len(vectors) <= 30
