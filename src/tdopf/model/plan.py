"""A look-ahead plan: its inputs over the horizon, its schedule, and what it transfers to the binding case.

Interval 0 is the binding one. Power is delivered power, so it is negative while a battery charges.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import StrEnum, auto
from math import inf

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.security_task import SecurityTask
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import TransmissionNetwork


@dataclass(frozen=True, slots=True)
class FeederTotals:
    """The sums over each feeder's elements."""

    bus_index: IntegerArray  # Per feeder.
    has_regulator: BoolArray  # Per feeder: a tap that the solver may move shifts its voltage window.
    in_service: BoolArray  # [interval, feeder]
    load_mva: ComplexArray  # [interval, feeder]: the nominal power of its loads.
    q_min_mvar: FloatArray  # [interval, feeder]: of all its DERs, batteries included. Finite.
    q_max_mvar: FloatArray


@dataclass(frozen=True, slots=True)
class DerGroups:
    """The feeders' DERs other than batteries. A group is any number of DERs of one feeder with similar offers."""

    feeder_index: IntegerArray  # Per group.
    p_min_mw: FloatArray  # This and the following are [interval, group].
    p_max_mw: FloatArray
    cost_per_mwh: FloatArray
    cost_per_mw2h: FloatArray  # Of the group's total power.


@dataclass(frozen=True, slots=True)
class Batteries:
    """The energy-limited devices. One that cannot charge, such as a generator with fuel, has ``p_min_mw`` 0.

    An interval costs ``discharge_cost_per_mwh * max(P, 0) + charge_value_per_mwh * min(P, 0) + cost_per_mw2h * P**2``
    per hour. The energy that remains after the horizon has no further value, since these offers state it.
    """

    feeder_index: IntegerArray  # Per battery; -1 for a transmission generator.
    generator_index: IntegerArray  # -1 for a DER. These offers and limits replace that generator's in every interval.
    stored_mwh: FloatArray  # At the start of the binding interval.
    charge_efficiency: FloatArray
    discharge_efficiency: FloatArray
    idle_mw: FloatArray  # A constant drain of the stored energy.
    floor_mwh: FloatArray  # This and the following are [interval, battery]. Energy limits hold at the interval's end.
    capacity_mwh: FloatArray
    # Without the energy limits; both 0 out of service. A range that excludes 0 is a duty in the battery's feeder, which
    # the plan meets as far as the energy allows.
    p_min_mw: FloatArray
    p_max_mw: FloatArray
    charge_value_per_mwh: FloatArray
    discharge_cost_per_mwh: FloatArray
    cost_per_mw2h: FloatArray


@dataclass(frozen=True, slots=True)
class FeederCalibration:
    """An exact solution of the feeders, normally the last published one, which their reduced models reproduce.

    Any value may be NaN. A feeder with an unknown ``boundary_mva`` has no losses and no voltage window.
    """

    load_mva: ComplexArray  # Per feeder: ``FeederTotals.load_mva`` of that solution's case, less the load it has shed.
    boundary_mva: ComplexArray  # Its draw.
    der_q_mvar: FloatArray  # The sum over all its DERs.
    voltage_pu: FloatArray  # At its bus.
    bus_price_per_mwh: FloatArray
    window_pu: FloatArray  # [(lowest, highest), feeder]: ``MasterResult.feeder_windows_pu``.
    group_p_mw: FloatArray  # Per row of ``DerGroups``.
    group_p_max_mw: FloatArray
    group_price_per_mwh: FloatArray  # The mean price at its DERs' terminals, weighted by their sizes.
    battery_p_mw: FloatArray  # Per row of ``Batteries``; ignored for a transmission generator.
    battery_price_per_mwh: FloatArray


@dataclass(frozen=True, slots=True)
class Horizon:
    """The inputs of a plan of at least two intervals."""

    duration_hours: FloatArray  # Per interval. The first lasts until the first advisory offset.
    # Per interval, with the same rows and with secondary costs. Only the first has its ramp limits applied.
    networks: tuple[TransmissionNetwork, ...]
    # Per generator; infinite if unlimited. Between two intervals it applies for the duration of the earlier one.
    ramp_mw_per_hour: FloatArray
    feeders: FeederTotals
    der_groups: DerGroups
    batteries: Batteries
    calibration: FeederCalibration | None = None
    shortage: ShortagePolicy | None = None
    required_mwh: FloatArray | None = None  # [interval, battery]: a further floor, for which a battery must charge.
    setpoint_hours: float = inf  # For how long the binding case requires a battery to sustain its setpoint.
    model_p_max_mw: FloatArray | None = None  # Per generator, without a forecast. None for each interval's own.
    # [interval - 1, generator]: it keeps its ramp limit even where its range could override that.
    has_strict_ramp: BoolArray | None = None
    # [interval, generator]: the output of one that must rise as fast as it can, or NaN; see ``plan/serving.py``.
    serving_mw: FloatArray | None = None
    surplus_price_factor: FloatArray | float = 1.0  # Of the price of lost load, per interval.
    has_priced_duties: bool = False  # The feeders may exceed their normal limits, so no duty bounds a binding setpoint.
    has_margins: bool = False  # The advisory intervals allow for the errors of the plan; see ``plan/margins.py``.
    has_setpoint_errors: bool = False  # A setpoint misses its plan, so the ramps keep a few kW even without margins.


@dataclass(frozen=True, slots=True)
class PlanTransfer:
    """The changes that make the binding case optimal for the horizon. A result's objective omits their costs."""

    # Per generator: further bounds on P, to be clipped to its range. Infinite where the plan sets none.
    generator_p_min_mw: FloatArray
    generator_p_max_mw: FloatArray
    # Per generator: ``cost_per_mwh * P + cost_per_mw2h * P**2`` is added to its cost, as the opportunity cost of its
    # ramp. Both are 0 for most, and the second is positive wherever the first is not 0.
    generator_cost_per_mwh: FloatArray
    generator_cost_per_mw2h: FloatArray
    # Per row of ``Batteries``: these replace its offers. The discharge cost is never below the charge value.
    battery_charge_value_per_mwh: FloatArray
    battery_discharge_cost_per_mwh: FloatArray
    battery_cost_per_mw2h: FloatArray
    battery_p_max_mw: FloatArray  # It keeps the energy that later intervals cannot do without. Infinite for most.


@dataclass(frozen=True, slots=True)
class Plan:
    """The advisory schedule. The first axis of each array is the interval."""

    generator_p_mw: FloatArray
    group_p_mw: FloatArray
    battery_p_mw: FloatArray
    battery_stored_mwh: FloatArray  # At the interval's start.
    feeder_p_mw: FloatArray  # Each feeder's draw.
    feeder_voltage_pu: FloatArray  # At its bus.
    price_per_mwh: FloatArray  # Per bus; NaN out of service.
    unserved_mw: FloatArray  # One total per interval, of buses and feeders.
    imbalance_mva: FloatArray  # One total per interval: the power that no dispatch can absorb or supply.
    cost: float  # In $ over the horizon, of generators, DERs, batteries, reserve and shed load.
    transfer: PlanTransfer
    iteration_count: int
    solve_path: tuple[str, ...]  # "stage:outcome:iterations" of each run.
    warm_start: bytes  # For the next case's plan; safe to pass with any horizon.
    # Of a plan that has not been screened: it screens each interval, and returns ``warm_start`` with new N-1 rows.
    refit_rows: Callable[[Sequence[SecurityTask]], bytes] | None = None


class PlanFailureCause(StrEnum):
    NOT_CONVERGED = auto()  # Within the iteration budget. No diagnosis tells whether the horizon is infeasible.


@dataclass(frozen=True, slots=True)
class PlanFailure:
    cause: PlanFailureCause
    reason: str  # For the result's warning.
    iteration_count: int
    solve_path: tuple[str, ...]
