"""The balanced transmission network, in MATPOWER's units and row order, out-of-service rows included.

An absent limit is an infinity. A forecast yields a modified copy of the network.
"""

from collections.abc import Sequence
from dataclasses import MISSING, dataclass, field, fields, replace

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.model.control_costs import ControlCosts

_UNLIMITED_MVA = 1e4


@dataclass(frozen=True, slots=True)
class Buses:
    number: IntegerArray
    in_service: BoolArray
    is_reference: BoolArray  # Exactly one bus of each in-service island; its angle is zero.
    load_mw: FloatArray
    load_mvar: FloatArray
    shunt_mw: FloatArray  # Gs: consumed at 1 pu.
    shunt_mvar: FloatArray  # Bs: injected at 1 pu.
    base_kv: FloatArray
    voltage_min_pu: FloatArray
    voltage_max_pu: FloatArray
    # A star point or a boundary point, which is no equipment; None if there is none. Its load is a scheduled exchange.
    is_internal: BoolArray | None = None
    is_assigned: BoolArray | None = None  # The import chose its number, above all others; None if there is none.
    # [bus, (MW, MVA, scale)]: the most that the terminals of its loads allow in total, and the largest factor by which
    # every one of them can be scaled. None if no load has a limit.
    load_limits: FloatArray | None = None
    # [bus, (MVA, scale)]: likewise for their limits on the current, at 1 pu. Below 1 pu, both fall with the voltage.
    load_current_limits: FloatArray | None = None
    shunt_voltage_max_pu: FloatArray | None = None  # Above it, a shunt exceeds its terminal's limit.
    # [(minimum, maximum), bus]: the voltage limits before those of the change narrowed them. None unless they have.
    own_voltage_limits_pu: FloatArray | None = None
    has_open_shunt: BoolArray | None = None  # The model has a shunt out of service there. None if it has none.


@dataclass(frozen=True, slots=True)
class CostCurves:
    """An element's cost in $/h is its polynomial plus the maximum over its segments, if it has any."""

    polynomial: FloatArray  # [element, k] multiplies the k-th power of MW or Mvar; at least three columns.
    segment_owner: IndexArray  # Ascending element index of each convex piecewise-linear segment.
    segment_slope: FloatArray
    segment_intercept: FloatArray


@dataclass(frozen=True, slots=True)
class UnitRange:
    """The bounds on the total active power of several generators."""

    generator_index: IndexArray
    p_min_mw: float
    p_max_mw: float
    capacity_mw: float | None = field(default=None, kw_only=True)  # Its maximum, while a start fixes its range.


@dataclass(frozen=True, slots=True)
class GeneratingUnit(UnitRange):
    """A unit with several dispatched machines, as its model states it."""

    share: FloatArray  # Of the unit's range. A forecast's ``scale`` multiplies a machine's share.
    machine_limits_mw: FloatArray  # [(minimum, maximum), machine]: its own, from its rating and its capability curve.


@dataclass(frozen=True, slots=True)
class UnitLimit:
    """A generating unit's permanent limit on the total power of several machines."""

    label: str
    generator_index: IndexArray
    limit_mva: float
    is_active_power: bool  # limit_mva is in MW, and reactive power does not count.
    is_current: bool = False  # limit_mva is at 1 pu, and falls with the voltage below that.


@dataclass(frozen=True, slots=True)
class Generators:
    """An optional field is None if no generator uses it."""

    bus_index: IndexArray
    in_service: BoolArray  # False if the bus is out of service.
    p_min_mw: FloatArray
    p_max_mw: FloatArray
    q_min_mvar: FloatArray
    q_max_mvar: FloatArray
    cost_polynomial: FloatArray  # This and the next three fields are those of active_cost.
    segment_generator: IndexArray
    segment_slope: FloatArray
    segment_intercept: FloatArray
    # [generator, (Pc1, Pc2, Qc1min, Qc1max, Qc2min, Qc2max)]: Q lies between two lines, each given by its Mvar at
    # Pc1 and at Pc2 MW. A generator with Pc1 equal to Pc2 has no curve.
    capability_curve: FloatArray | None = None
    q_per_p: FloatArray | None = None  # Mvar per MW at a fixed power factor; NaN where it is free.
    reactive_cost: CostCurves | None = None
    is_scheduled: BoolArray | None = None  # Its active power is fixed, so p_min_mw equals p_max_mw.
    is_locked_out: BoolArray | None = None  # Out of service, and it would be misrepresented in service.
    terminal_limit_mw: FloatArray | None = None  # The largest |P| at which its terminal allows its whole range of Q.
    terminal_limit_mva: FloatArray | None = None  # The limit on its terminal's apparent power. None if none has one.
    branch_index: IndexArray | None = None  # The branch whose outage disconnects it, or -1. None if none has one.
    # In a model, their machines' ranges are their shares. A forecast has their own ranges, and unit_ranges.
    units: tuple[GeneratingUnit, ...] | None = None
    unit_limits: tuple[UnitLimit, ...] | None = None
    # By generator index, [point, (P, Qmin, Qmax)]: a polygon that also limits Q. It is flat beyond its ends.
    curve_points: dict[int, FloatArray] | None = None
    # [generator, (minimum, maximum)]: a compensator's range at 1 pu, which also limits Q. Infinite for other rows.
    nominal_q_mvar: FloatArray | None = None
    q_voltage_exponent: FloatArray | None = None  # 1 or 2: that range follows this power of the bus's voltage.
    unit_ranges: tuple[UnitRange, ...] | None = None  # Disjoint. Only a forecast has them.
    max_mva_per_pu: FloatArray | None = (
        None  # The limit on its terminal's current. terminal_limit_mva includes it at 1 pu.
    )

    @property
    def active_cost(self) -> CostCurves:
        return CostCurves(self.cost_polynomial, self.segment_generator, self.segment_slope, self.segment_intercept)


@dataclass(frozen=True, slots=True)
class Branches:
    from_index: IndexArray
    to_index: IndexArray
    in_service: BoolArray  # False if either bus is out of service.
    resistance_pu: FloatArray
    reactance_pu: FloatArray
    charging_pu: FloatArray  # Total susceptance.
    tap_ratio: FloatArray  # 1 for a line.
    shift_deg: FloatArray
    rating_mva: FloatArray
    angle_min_deg: FloatArray
    angle_max_deg: FloatArray
    # [branch, (from, to)]: a further admittance to ground at each bus, such as a line reactor or a magnetizing
    # admittance. It opens with the branch and is part of its flow. None if no branch has one.
    end_shunt_pu: ComplexArray | None = None
    is_locked_out: BoolArray | None = None  # Out of service, and it would be misrepresented in service.
    max_rating_mva: FloatArray | None = None  # Its part of a shared switch's limit, which no forecast raises.
    # [branch, (from, to)]: the part of each bus's shunt that ends with an outage of the branch, but is not in its flow:
    # a reactor on its side of the breaker, or its own admittance if only that end is connected.
    bus_shunt_mva: ComplexArray | None = None
    bus_load_mva: ComplexArray | None = None  # Likewise, the part of each bus's load on its side of the breaker.
    # [branch, (from, to)]: the limit on each end's current, in MVA at 1 pu, so |S| <= V * max_mva_per_pu. It applies
    # together with rating_mva, and the two are rating A. None if no branch has one.
    max_mva_per_pu: FloatArray | None = None
    # [branch, (B, C)]: rating_mva of the emergency ratings, which select_rating reads. None if they are rating A.
    emergency_rating_mva: FloatArray | None = None
    emergency_mva_per_pu: FloatArray | None = None  # [branch, (B, C), (from, to)]: their max_mva_per_pu, or None.
    # [branch, (B, C)]: the model has no such rating, so it is the forecast's rating A. Only a forecast has it.
    follows_rating_a: BoolArray | None = None


@dataclass(frozen=True, slots=True)
class DcLines:
    """A line takes P from its from bus, and delivers ``P - loss_mw - loss_per_mw * P`` to its to bus.

    A limit on P that is negative applies to the delivered power instead, since that end then sends.
    """

    from_index: IndexArray
    to_index: IndexArray
    in_service: BoolArray  # False if either bus is out of service.
    p_min_mw: FloatArray
    p_max_mw: FloatArray
    q_min_mvar: FloatArray  # [line, (from, to)], injected into the bus.
    q_max_mvar: FloatArray
    loss_mw: FloatArray
    loss_per_mw: FloatArray  # Below 1.
    cost: CostCurves  # Of P.
    # [line, (from, to)]: the current limit of a converter with a fixed P, in MVA at 1 pu. None if none has one.
    max_mva_per_pu: FloatArray | None = None


@dataclass(frozen=True, slots=True)
class Statuses:
    """Each row's own status. Its ``in_service`` is also false where one of its buses is out of service or dead."""

    buses: BoolArray
    generators: BoolArray
    branches: BoolArray
    dc_lines: BoolArray | None


@dataclass(frozen=True, slots=True)
class SharedLimits:
    """Each row lowers a terminal's limit while an element that returns behind the same closed switch is in service."""

    returning_index: IndexArray  # Into the generators, then the branches.
    limited_index: IndexArray  # Into the buses, then the generators.
    limits: FloatArray  # As ``Buses.load_limits``. A generator's two terminal limits are in columns 0 and 1.
    current_limits: FloatArray | None = None  # As ``Buses.load_current_limits``, with ``max_mva_per_pu`` in column 0.


@dataclass(frozen=True, slots=True)
class Reserves:
    """Upward spinning reserve. A generator's award counts in each of its zones."""

    names: tuple[str, ...]  # Of the zones, normalized.
    requirement_mw: FloatArray
    is_member: BoolArray  # [zone, generator]
    cost_per_mwh: FloatArray  # Per generator.
    max_mw: FloatArray
    shortfall_price_per_mwh: float | None = None  # Without it, the requirements are hard limits.
    capacity_mw: FloatArray | None = None  # Each generator's maximum without ramp limits. Only a forecast has it.
    # A battery's award plus ``output_weight`` times its P is at most ``sustained_mw``. Only a forecast has them.
    output_weight: FloatArray | None = None  # 0 for any other generator, which has no such limit.
    sustained_mw: FloatArray | None = None
    ramp_mw: FloatArray | None = None  # MATPOWER's ramp_10, above which no forecast raises max_mw.


@dataclass(frozen=True, slots=True)
class Interfaces:
    """An interface's flow is the signed sum of its members' active power at their from ends."""

    names: tuple[str, ...]  # Normalized.
    flow_min_mw: FloatArray
    flow_max_mw: FloatArray
    interface_index: IndexArray  # Per member.
    branch_index: IndexArray
    sign: FloatArray
    excess_price_per_mwh: float | None = None  # Only the search for a verdict's amounts sets it.


@dataclass(frozen=True, slots=True)
class GeneratorBatteries:
    """The generators that have stored energy."""

    generator_index: IndexArray  # Ascending.
    capacity_kwh: FloatArray
    stored_kwh: FloatArray  # The model's, or in a case that of its initial state. ``stated_kwh`` takes precedence.
    min_stored_kwh: FloatArray
    charge_efficiency: FloatArray
    discharge_efficiency: FloatArray
    reserve_hours: FloatArray  # For how long it must be able to deliver its reserve award.
    # A forecast's columns, with NaN for an empty cell. The generators' costs include the offers.
    stated_kwh: FloatArray
    charge_cost_per_mwh: FloatArray
    discharge_cost_per_mwh: FloatArray
    cost_per_mwh: FloatArray
    interval_hours: float = 0.0  # Set once the energy limits the generators' ranges.


@dataclass(frozen=True, slots=True)
class TransmissionNetwork:
    base_mva: float
    buses: Buses
    generators: Generators
    branches: Branches
    secondary_costs: ControlCosts | None = None  # Of the generators. Only a forecast's network has them.
    dc_lines: DcLines | None = None  # None if the case has none in service.
    statuses: Statuses | None = None  # None if every bus is in service, and in a model of format version 3 or earlier.
    shared_limits: SharedLimits | None = None
    reserves: Reserves | None = None
    interfaces: Interfaces | None = None
    batteries: GeneratorBatteries | None = None


def get_group_names(network: TransmissionNetwork) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return the names of the reserve zones, and those of the interfaces."""
    return network.reserves.names if network.reserves else (), network.interfaces.names if network.interfaces else ()


def get_statuses(network: TransmissionNetwork) -> Statuses:
    """Return ``network.statuses``, or else the ``in_service`` flags."""
    flags = network.buses.in_service, network.generators.in_service, network.branches.in_service
    return network.statuses or Statuses(*flags, None if network.dc_lines is None else network.dc_lines.in_service)


def find_negative_losses(lines: DcLines) -> BoolArray:
    """Return whether each line delivers more than it takes at its largest reverse flow."""
    with np.errstate(invalid="ignore"):
        return (lines.p_min_mw < 0) & (lines.loss_per_mw > 0) & (lines.loss_mw + lines.loss_per_mw * lines.p_min_mw < 0)


def find_bus_indices(buses: Buses, bus_numbers: Sequence[int]) -> IntegerArray:
    """Return the row of each of ``bus_numbers``, which must all exist."""
    order = np.argsort(buses.number)
    return order[np.searchsorted(buses.number, bus_numbers, sorter=order)]


def compute_consumer_load(buses: Buses) -> ComplexArray:
    """Return each bus's load in MVA, without the scheduled exchanges at boundary points."""
    load_mva = buses.load_mw + 1j * buses.load_mvar
    return load_mva if buses.is_internal is None else np.where(buses.is_internal, 0, load_mva)


def isolate_buses(network: TransmissionNetwork) -> TransmissionNetwork:
    """Return the buses with their voltage limits, each an island with an ample generator."""
    buses, count = network.buses, len(network.buses.number)
    limit, index, empty = np.full(count, _UNLIMITED_MVA), np.arange(count, dtype=np.int32), np.empty(0)
    return TransmissionNetwork(
        network.base_mva,
        replace(buses, is_reference=buses.in_service, load_mw=np.zeros(count), load_mvar=np.zeros(count)),
        Generators(
            index, buses.in_service, -limit, limit, -limit, limit, np.zeros((count, 3)), index[:0], empty, empty
        ),
        Branches(*(getattr(network.branches, each.name)[:0] for each in fields(Branches) if each.default is MISSING)),
    )
