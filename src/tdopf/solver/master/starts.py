"""The starts of a solve, in their order: when each applies, and its point, cost weight and rules."""

from collections.abc import Iterator
from enum import StrEnum, auto

from tdopf.model.arrays import FloatArray
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.device_recovery import revise_device_policies
from tdopf.solver.master.failure import Failure
from tdopf.solver.master.recovery import adapt_to_priced_limits, choose_cost_weight, tighten_options
from tdopf.solver.master.shortage import choose_shortage_weight
from tdopf.solver.master.tolerance_gap import shift_constraints
from tdopf.solver.master.verdict import Diagnosis
from tdopf.solver.master.warm_start import start_feasible, start_warm
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import DevicePolicy
from tdopf.solver.transmission.iterate import MasterIterate


class Start(StrEnum):
    WARM = auto()  # From the last published solution.
    COLD = auto()
    TIGHTENED = auto()  # Cold, with shorter steps.
    FEASIBLE_START = auto()  # Tightened, from the point that the diagnosis has found.
    DEVICES_HELD = auto()  # Moves can also fail in the transmission network, where no feeder is identified.
    DEVICES_RELEASED = auto()  # Only the feeders that failed with their devices held may move them.
    RESCALED = auto()  # Cold, with far smaller costs, for an optimum at which an excess sets extreme prices.
    RELAXED = auto()  # Cold, with smaller costs, and conflicting constraints shifted within their tolerance.


class Starts:
    """Begins each run from what the failures before it and their diagnosis have shown."""

    def __init__(
        self,
        iterate: CoupledIterate,
        warm: MasterIterate | None,
        diagnosis: Diagnosis,
        *,
        has_priced_limits: bool,
        largest_weight: float,
    ) -> None:
        self.warm, self.has_devices = warm, False
        self.failures: list[Failure] = []
        self.device_policies = [DevicePolicy.OPTIMIZE] * len(iterate.attachment.bus_index)
        self._iterate, self._diagnosis, self._has_priced_limits = iterate, diagnosis, has_priced_limits
        self._largest_weight = largest_weight
        self._warm_problem = iterate.full_problem  # A run can change the problem, but ``warm`` has this one's rows.

    def __iter__(self) -> Iterator[Start]:
        """Yield each start that applies when its turn comes."""
        remaining = list(Start)
        while remaining:
            if Start.RESCALED in remaining and self.failures and self._has_excess_prices(self.failures[-1].prices):
                remaining.sort(key=lambda start: start != Start.RESCALED)
            if self._is_applicable(start := remaining.pop(0)):
                yield start

    def _is_applicable(self, start: Start) -> bool:
        has_scarcity_prices = any(failure.scarcity_point for failure in self.failures)
        match start:
            case Start.WARM:
                return self.warm is not None
            case Start.FEASIBLE_START:
                return self._diagnosis.feasible_point is not None
            case Start.DEVICES_HELD | Start.DEVICES_RELEASED:
                return self.has_devices
            case Start.RESCALED:
                return has_scarcity_prices
        return True

    def record_failure(self, failure: Failure) -> None:
        self.failures.append(failure)
        if self.has_devices:
            self.device_policies = revise_device_policies(self.device_policies, failure.is_failing)

    def choose_options(self, start: Start) -> SolverOptions:
        options = self._iterate.problem.options
        if start in (Start.TIGHTENED, Start.FEASIBLE_START):
            options = tighten_options(options)
        if self._has_priced_limits:
            options = adapt_to_priced_limits(options, is_rescaled=start == Start.RESCALED)
        return options

    def begin_run(self, start: Start) -> bool:
        """Start the iterate. Return False if the warm start is too distant, or nothing shows what to relax."""
        iterate, options, feasible = self._iterate, self._iterate.options, self._diagnosis.feasible_point
        if start == Start.WARM and self.warm:
            iterate.full_problem, prices = self._warm_problem, self.warm.y
            weight = options.scarcity_cost_weight if self._has_excess_prices(prices) else self._choose_weight(prices)
            is_started = start_warm(iterate, self.warm, self._limit_weight(weight))
            self.has_devices |= iterate.has_relaxed_devices()
            return is_started
        weights = ObjectiveWeights(self.choose_cold_weight())
        if start == Start.DEVICES_HELD:
            self.device_policies = [DevicePolicy.HOLD] * len(self.device_policies)
        if start == Start.RELAXED:
            point = next((failure.scarcity_point for failure in self.failures if failure.scarcity_point), None)
            if not (point or feasible):
                return False
            if point:
                iterate.full_problem = shift_constraints(point, options).permit_shortage(self._diagnosis.shortage)
        if start in (Start.RESCALED, Start.RELAXED):
            self.device_policies = [DevicePolicy.OPTIMIZE] * len(self.device_policies)
            weight = options.scarcity_cost_weight if start == Start.RESCALED else options.relaxed_cost_weight
            weights = ObjectiveWeights(weight)
        if start == Start.FEASIBLE_START and feasible:
            iterate.full_problem = feasible.problem
            start_feasible(iterate, feasible.iterate, weights, self.device_policies)
        else:
            iterate.start(options.cold_barrier, None, weights, self.device_policies, self._diagnosis.dispatch)
        self.has_devices |= iterate.has_relaxed_devices()
        return True

    def choose_cold_weight(self) -> float:
        return self._limit_weight(self._choose_weight(self.failures[0].prices if self.failures else None))

    def _choose_weight(self, prices: FloatArray | None) -> float:
        options = self._iterate.options
        if self._has_priced_limits:  # The prices of excesses are extreme, whatever the offers.
            return options.extreme_cost_weight
        return 1.0 if prices is None else choose_cost_weight(prices, options)

    def _limit_weight(self, weight: float) -> float:
        policy, weight = self._iterate.full_problem.shortage, min(weight, self._largest_weight)
        return min(weight, choose_shortage_weight(self._iterate, policy)) if policy else weight

    def _has_excess_prices(self, prices: FloatArray) -> bool:
        """Return whether excesses set ``prices`` that are above ``scarcity_price`` even at ``extreme_cost_weight``."""
        options = self._iterate.options
        largest_price = options.extreme_cost_weight * float(abs(prices).max())
        return self._has_priced_limits and largest_price > options.scarcity_price
