"""The starts of a solve, in their order: when each applies, and its point, cost weight and rules."""

from collections.abc import Iterator
from dataclasses import replace
from enum import StrEnum, auto

import numpy as np

from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.device_recovery import revise_device_policies
from tdopf.solver.master.failure import Failure
from tdopf.solver.master.recovery import adapt_to_priced_limits, choose_cost_weight, cross_windows, tighten_options
from tdopf.solver.master.shortage import choose_shortage_weight
from tdopf.solver.master.verdict import Diagnosis
from tdopf.solver.master.warm_start import start_feasible, start_warm
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import DevicePolicy
from tdopf.solver.transmission.iterate import MasterIterate


class Start(StrEnum):
    WARM = auto()  # From the last published solution.
    COLD = auto()
    TIGHTENED = auto()  # With shorter steps, from the diagnosis's feasible point if there is one.
    REWEIGHTED = auto()  # Cold, with the other cost weight.
    DEVICES_HELD = auto()  # Moves can also fail in the transmission network, where no feeder is identified.
    DEVICES_RELEASED = auto()  # Only the feeders that failed with their devices held may move them.
    TIGHTENED_COLD = auto()  # The feasible point can lie in the power flow in which a feeder has stalled.
    LOADS_IN_BAND = auto()  # Cold, and continued after its failure with nearby loads confined to their band.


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
            # If every failing feeder has a load near its band, the other runs would stall in the same power flow.
            is_band_first = (
                Start.LOADS_IN_BAND in remaining and bool(self.failures) and self.failures[-1].is_due_to_band
            )
            if self._is_applicable(start := remaining.pop(-1 if is_band_first else 0)):
                yield start

    def _is_applicable(self, start: Start) -> bool:
        match start:
            case Start.LOADS_IN_BAND:
                return self._may_need_loads_in_band()
            case _ if self._diagnosis.verdict:
                return False
            case Start.WARM:
                return self.warm is not None
            case Start.DEVICES_HELD | Start.DEVICES_RELEASED:
                return self.has_devices
            case Start.TIGHTENED_COLD:  # Without a feasible point, TIGHTENED was cold already.
                return self._diagnosis.feasible_point is not None and bool(self.failures[0].is_failing.any())
        return True

    def _may_need_loads_in_band(self) -> bool:
        """Where a load's jump allows two power flows, the runs and the diagnosis can all be in the infeasible one."""
        is_near_band = np.any([failure.is_near_band for failure in self.failures], axis=0)
        if not is_near_band.any() or not self._diagnosis.verdict:
            return bool(is_near_band.any())
        certificate, options = self._diagnosis.verdict.certificate, self._iterate.options
        gain = certificate.feeder_penalties.sum() + certificate.feeder_gains[is_near_band].sum()
        is_violated = certificate.feeder_violations.max() > options.feasibility_tolerance
        return bool(is_violated) and not certificate.is_conclusive(options.certificate_margin, gain)

    def record_failure(self, failure: Failure, *, lacks_shedding: bool) -> None:
        """``lacks_shedding`` means that the grid permits shedding, but the failed run's problem did not.

        If such a first run has not rounded its devices, its residuals are no evidence against their policies.
        """
        keeps_policies = lacks_shedding and not self.failures and self._iterate.has_relaxed_devices()
        self.failures.append(failure)
        if self.has_devices and not keeps_policies:
            self.device_policies = revise_device_policies(self.device_policies, failure.is_failing)

    def begin_run(self, start: Start) -> SolverOptions | None:
        """Start the iterate and return the options of its run, or None if the warm start is too distant."""
        iterate, options, feasible = self._iterate, self._iterate.options, self._diagnosis.feasible_point
        if start == Start.DEVICES_HELD:
            self.device_policies = [DevicePolicy.HOLD] * len(self.device_policies)
        if start == Start.WARM and self.warm:
            iterate.full_problem = self._warm_problem
            if not start_warm(iterate, self.warm, self._choose_cost_weight(start)):
                return None
        elif start == Start.TIGHTENED and feasible:
            iterate.full_problem = feasible.problem
            start_feasible(
                iterate, feasible.iterate, ObjectiveWeights(self._choose_cost_weight(start)), self.device_policies
            )
        elif start == Start.LOADS_IN_BAND:
            iterate.start(options.cold_barrier, None, ObjectiveWeights(self._choose_cost_weight(start)))
        else:
            weights = ObjectiveWeights(self._choose_cost_weight(start))
            iterate.start(options.cold_barrier, None, weights, self.device_policies, self._diagnosis.dispatch)
        self.has_devices |= iterate.has_relaxed_devices()
        if start in (Start.TIGHTENED, Start.TIGHTENED_COLD):
            options = tighten_options(options)
        if start not in (Start.WARM, Start.COLD):  # A feeder's own choice of its loads' sides may have failed.
            options = replace(options, decision_barrier=0.0)
        if self._has_priced_limits:
            options = adapt_to_priced_limits(options)
            if self.failures and iterate.weights.cost <= options.scarcity_cost_weight:
                options = cross_windows(options)
        return options

    def _choose_cost_weight(self, start: Start) -> float:
        iterate, options = self._iterate, self._iterate.options
        prices = self.failures[0].prices if self.failures else None
        if start == Start.WARM and self.warm:
            prices = self.warm.y
        weight = choose_cost_weight(
            prices, options, has_priced_limits=self._has_priced_limits, is_alternative=start == Start.REWEIGHTED
        )
        policy = iterate.full_problem.shortage
        return min(weight, self._largest_weight, choose_shortage_weight(iterate, policy) if policy else 1.0)
