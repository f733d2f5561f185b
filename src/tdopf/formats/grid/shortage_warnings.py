"""The warnings about a ``[shortage]`` table that probably does not do what its author expects."""

import numpy as np

from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.shortage import ShortagePolicy, select_overload_ratings
from tdopf.model.transmission import Generators, TransmissionNetwork


def list_shortage_warnings(policy: ShortagePolicy, network: TransmissionNetwork, source: str) -> list[str]:
    warnings, price = [], policy.lost_load_price_per_mwh
    offers = np.where(network.generators.in_service, _compute_last_offers(network.generators), -np.inf)
    if (is_above := offers > price).any():
        warnings.append(
            f"{source}: shortage.lost_load_price_per_mwh = {price:g} is below the offer of {is_above.sum()} "
            f"generator(s), such as gen.{offers.argmax() + 1} at {offers.max():g} $/MWh, so load is shed before they "
            "reach their maximum"
        )
    limits_mva = compute_end_limits(network.branches)
    has_margin = compute_end_limits(select_overload_ratings(network.branches, policy)) > limits_mva
    if policy.branch_overload_price_per_mvah is not None and not has_margin.any():
        ratings = "B or C" if policy.overload_rating == "C" else f"{policy.overload_rating} (security.rating)"
        warnings.append(
            f"{source}: shortage.branch_overload_price_per_mvah is set, but no branch has a rating {ratings} above "
            "its rating A, so only a branch that a forecast derates can be overloaded"
        )
    return warnings


def _compute_last_offers(generators: Generators) -> np.ndarray:
    """Return each generator's marginal cost in $/MWh at its maximum, or at 0 MW if it has none."""
    p_mw = np.nan_to_num(generators.p_max_mw, posinf=0.0)
    derivative = np.polynomial.polynomial.polyder(generators.cost_polynomial.T)
    slope = np.zeros(len(p_mw))
    np.maximum.at(slope, generators.segment_generator, generators.segment_slope)
    return np.polynomial.polynomial.polyval(p_mw, derivative, tensor=False) + slope
