"""The opt-in policy under which a dispatch must withstand the outage of one branch or generator."""

from dataclasses import dataclass, field, replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import RatingName, select_rating
from tdopf.model.transmission import TransmissionNetwork

DEFAULT_OVERLOAD_PRICE_PER_MVAH = 2000.0
DEFAULT_VOLTAGE_PRICE_PER_PU_H = 200_000.0
DEFAULT_VOLTAGE_MARGIN_PU = 0.05
DEFAULT_REACTIVE_RESERVE_FRACTION = 0.05
DEFAULT_REACTIVE_RESERVE_PRICE_PER_MVARH = 200.0
# The price of a lacking margin against a collapse, over that of an overload. At the default prices, the margins of a
# double circuit's two outages then shed no load.
MARGIN_PRICE_RATIO = 2.0

# The release check refuses a result that does not list an excess above these thresholds.
OVERLOAD_THRESHOLD = 0.01  # Relative to the post-outage rating.
VOLTAGE_THRESHOLD_PU = 0.01
SHORTAGE_THRESHOLD_MW = 1.0  # Of the generation that must balance an outage.


@dataclass(frozen=True, slots=True)
class SecurityPolicy:
    """``[security]`` of grid.toml; see docs/reference/security.md."""

    # Per row of the network: whether its outage is selected, while it is in service. None selects every row.
    is_branch_selected: BoolArray | None = None
    is_generator_selected: BoolArray | None = None
    rating: RatingName = "C"
    rating_scale: float = 1.0
    overload_price_per_mvah: float = DEFAULT_OVERLOAD_PRICE_PER_MVAH  # Of each branch's largest excess in any outage.
    voltage_margin_pu: float = DEFAULT_VOLTAGE_MARGIN_PU
    voltage_price_per_pu_h: float = DEFAULT_VOLTAGE_PRICE_PER_PU_H  # Of each bus's largest excess in any outage.
    # The part of each generator's reactive range that is kept free in the intact network, and the price of using it.
    reactive_reserve_fraction: float = DEFAULT_REACTIVE_RESERVE_FRACTION
    reactive_reserve_price_per_mvarh: float = DEFAULT_REACTIVE_RESERVE_PRICE_PER_MVARH


@dataclass(frozen=True, slots=True)
class SecurityRows:
    """The master's rows of post-outage limits, and their multipliers in $/h. ``model/screening.py`` has the indices."""

    terminal_pairs: IntegerArray  # [row, (outage index, terminal)]
    terminal_price: FloatArray  # Per MVA.
    bus_pairs: IntegerArray  # [row, (outage index, bus index)]
    bus_price: FloatArray  # Per pu; positive for the upper limit, and negative for the lower one.
    has_reactive_reserve: bool = False  # The master keeps it only after outages have lost their power flows.
    margin_pairs: IntegerArray = field(default_factory=lambda: np.zeros((0, 2), np.int64))  # Like ``bus_pairs``.
    margin_price: FloatArray = field(default_factory=lambda: np.zeros(0))  # Per MVA.


def compute_margin_price(policy: SecurityPolicy) -> float:
    """Return the $/h per MVA that an outage lacks for a power flow."""
    return MARGIN_PRICE_RATIO * policy.overload_price_per_mvah


def select_outages(network: TransmissionNetwork, policy: SecurityPolicy | None) -> tuple[BoolArray, BoolArray]:
    """Return whether the outage of each branch, and of each generator, is screened. Without a policy, all are."""
    branches, generators = network.branches.in_service, network.generators.in_service
    if policy is None:
        return branches, generators
    return (
        branches if policy.is_branch_selected is None else branches & policy.is_branch_selected,
        generators if policy.is_generator_selected is None else generators & policy.is_generator_selected,
    )


def apply_post_outage_limits(network: TransmissionNetwork, policy: SecurityPolicy | None) -> TransmissionNetwork:
    """Return ``network`` with the limits that apply after an outage as its rating A and its buses' voltage limits."""
    if policy is None:
        return network
    buses, branches = network.buses, select_rating(network.branches, policy.rating)
    currents = branches.max_mva_per_pu
    branches = replace(
        branches,
        rating_mva=policy.rating_scale * branches.rating_mva,
        max_mva_per_pu=None if currents is None else policy.rating_scale * currents,
        emergency_rating_mva=None,
        emergency_mva_per_pu=None,
        follows_rating_a=None,
    )
    buses = replace(
        buses,
        voltage_min_pu=np.maximum(buses.voltage_min_pu - policy.voltage_margin_pu, 0.0),
        voltage_max_pu=buses.voltage_max_pu + policy.voltage_margin_pu,
    )
    return replace(network, buses=buses, branches=branches)
