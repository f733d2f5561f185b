"""Which balance multipliers are prices.

At a degenerate optimum a multiplier can take any value in an interval, which may be unbounded. The barrier then selects
one, and the cost of one more MW differs from the saving of one MW less. See journal/degenerate-prices.md.
"""

import numpy as np

from tdopf.model.arrays import BoolArray
from tdopf.solver.master.boundary import FeederModels
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.units import PRICE_SCALE

_PROBE_COUNT = 3
_LOAD_PERTURBATION_PU = 1e-12
# A multiplier is a price if no probe moves it by more than the larger of these.
_RELATIVE_TOLERANCE, _TOLERANCE_PER_MWH = 0.01, 1.0
# The relative tolerance stops growing here. Regularization caps the response of a multiplier that has diverged.
_LARGEST_MULTIPLIER = 100 * PRICE_SCALE


def find_undetermined_prices(iterate: CoupledIterate) -> BoolArray:
    """Return whether each bus's multiplier depends on perturbations that leave the problem unchanged.

    A probe reweights each barrier term at random, and moves each load by a rounding error. A unique multiplier responds
    in proportion to the barrier, and any other in proportion to its interval.
    """
    point, master = iterate.point, iterate.master
    models = FeederModels(iterate.attachment, iterate.replies, master, iterate.barrier)
    system = NewtonSystem(point, *models.compute_matrix_terms())
    products, rng = master.s * master.z, np.random.default_rng(0)
    unperturbed, response = system.compute_direction(products).y[:, 0], np.zeros(len(master.y))
    for _ in range(_PROBE_COUNT):
        target = products * (1 + rng.standard_normal(len(products)))
        draw = point.draw + _LOAD_PERTURBATION_PU * rng.standard_normal(point.draw.shape)
        response = np.maximum(response, np.abs(system.compute_direction(target, draw).y[:, 0] - unperturbed))
    network = iterate.problem.network
    smallest_tolerance = _TOLERANCE_PER_MWH * iterate.problem.cost_scale * network.base_mva
    magnitude = np.minimum(np.abs(master.y[:, 0]), _LARGEST_MULTIPLIER)
    is_determined = response <= np.maximum(_RELATIVE_TOLERANCE * magnitude, smallest_tolerance)
    return network.buses.in_service & ~is_determined
