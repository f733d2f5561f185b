"""The end of the run that finds a damped solution's prices. See journal/decisions/secured-prices.md."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.master.coupled import CoupledIterate

# Of a cost weight of 1. The barrier may also be this multiple of the final one.
_BARRIER, _DUAL_TOLERANCE, _FINAL_BARRIER_RATIO = 3e-5, 1e-3, 3.0
# A step of this length has changed that share of the bus prices by at most this part.
_STEP_LENGTH, _SETTLED_SHARE, _PRICE_TOLERANCE = 0.9, 0.9, 0.03
_SMALLEST_PRICE_PER_MWH = 1.0
# Each later iteration multiplies the tolerances by this. Those prices are still far better than the damped ones.
_STRICT_ITERATION_COUNT, _TOLERANCE_GROWTH = 20, 1.2


class PriceMonitor:
    """Along flat directions, a run can take many further steps that change no price by more than the rows' errors."""

    def __init__(self) -> None:
        self._prices: FloatArray | None = None
        self._iteration_count = 0

    def has_settled_prices(self, iterate: CoupledIterate) -> bool:
        """Record ``iterate``, and return whether its run can end."""
        network, weight = iterate.problem.network, iterate.weights.cost
        prices = iterate.master.y[network.buses.in_service, 0] / (iterate.cost_scale * network.base_mva)
        previous, self._prices = self._prices, prices
        factor = _TOLERANCE_GROWTH ** max(self._iteration_count - _STRICT_ITERATION_COUNT, 0)
        self._iteration_count += 1
        if previous is None or iterate.length < _STEP_LENGTH:
            return False
        scale = np.maximum(abs(prices), max(np.median(abs(prices)), _SMALLEST_PRICE_PER_MWH))
        return bool(
            iterate.barrier <= factor * max(_BARRIER * weight, _FINAL_BARRIER_RATIO * iterate.compute_final_barrier())
            and iterate.residuals.dual <= factor * _DUAL_TOLERANCE * weight
            and np.quantile(abs(prices - previous) / scale, _SETTLED_SHARE) <= factor * _PRICE_TOLERANCE
        )
