import numpy as np

from tdopf.solver.linalg.complementarity import step_pairs


def test_step_corrects_only_the_pairs_that_leave_the_interior():
    count, blocked = 1000, [3, 500, 999]
    slack, dual, slack_step, dual_step = np.ones(count), np.ones(count), np.full(count, 0.5), np.full(count, -0.25)
    slack_step[blocked] = -2.0

    step_pairs(slack, dual, slack_step, dual_step, 1.0, 1.0, 0.1)

    assert (np.delete(slack, blocked) == 1.5).all()
    assert (np.delete(dual, blocked) == 0.75).all()
    assert (slack[blocked] > 0).all()
    np.testing.assert_allclose(slack[blocked] * dual[blocked], 0.05)
