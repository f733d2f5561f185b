"""The search for the least wider limits, and the whole device positions, with which a case's feeders are feasible."""

from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import replace

import numpy as np

from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.relaxation import LimitRelaxation, admit_violations
from tdopf.solver.interface import ConvergenceError, FeederStateLostError
from tdopf.solver.master.certificate import Certificate
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import explain_infeasibility, find_causes
from tdopf.solver.master.feasibility import minimize_violations
from tdopf.solver.master.loop import Observer
from tdopf.solver.protocol import Action, Reply


class RelaxationSearch:
    """The feeders of ``iterate`` must have begun the case. Each search restarts them under other limits."""

    def __init__(self, iterate: CoupledIterate, limits: EmergencyLimits, observe: Observer | None) -> None:
        self._iterate, self._pool, self._options, self._observe = iterate, iterate.pool, iterate.options, observe
        self._unrelaxed, self._search_count = LimitRelaxation(limits), 0
        self.relaxations: dict[int, LimitRelaxation] = {}
        self.margin_scale = 1.0
        self.faulty_indices: set[int] = set()  # The feeders that any search has found at fault.

    def revise_limits(self, rounded_indices: Collection[int] = ()) -> bool:
        """Widen the violated limits of the feeders at fault, and return whether any relaxation has changed.

        Their devices are fixed first, because fractional settings understate a violation. So are those of the
        feeders among ``rounded_indices`` that only fractional settings make feasible.
        """
        previous = dict(self.relaxations)
        while self._search_count < self._options.relaxation_search_limit:
            with suppress(FeederStateLostError):
                indices = self._find_violating_feeders(self.relaxations)
                has_devices = self._iterate.replies[:, Reply.RELAXED_DEVICE_COUNT] > 0
                if movable := [index for index in indices if has_devices[index]]:
                    self._round_near_least_violation(indices)
                elif indices:
                    self._widen_limits(indices)
                    return True
                elif has_devices[list(rounded_indices)].any():
                    movable = [index for index in self._round_devices() if index in rounded_indices]
                if not movable:
                    return self.relaxations != previous
                self._fix_devices(movable)
        raise ConvergenceError(
            f"did not converge: {self._search_count} searches found no limits that admit the feeders"
        )

    def apply_relaxations(self, relaxations: Mapping[int, LimitRelaxation]) -> None:
        scale = self.margin_scale
        self._pool.relax_limits({index: replace(each, margin_scale=scale) for index, each in relaxations.items()})

    def _find_violating_feeders(self, relaxations: Mapping[int, LimitRelaxation]) -> list[int]:
        """Minimize the violations of ``relaxations``. Raise the diagnosis if no feeder is among their causes."""
        self._search_count += 1
        self.apply_relaxations(relaxations)
        if (certificate := self._minimize_violations()) is None:
            return []
        causes = find_causes(self._iterate, certificate)
        self.faulty_indices.update(causes.feeder_indices)
        if not causes.feeder_indices:
            raise explain_infeasibility(self._iterate, certificate)
        return causes.feeder_indices

    def _minimize_violations(self) -> Certificate | None:
        """Raise the master's penalty so that the feeders' limits yield first. If that fails, try other penalties."""
        for factor in self._options.master_penalty_factors:
            multiplier = factor * self._options.largest_balance_multiplier
            self._iterate.options = replace(self._options, largest_balance_multiplier=multiplier)
            try:
                return minimize_violations(self._iterate, self._observe)
            except ConvergenceError as error:
                failure = error
        raise failure

    def _get_relaxation(self, index: int) -> LimitRelaxation:
        return replace(self.relaxations.get(index, self._unrelaxed), margin_scale=self.margin_scale)

    def _admit_iterate(self, indices: list[int]) -> dict[int, LimitRelaxation]:
        pairs = zip(indices, self._pool.describe_violations(indices), strict=True)
        return {index: admit_violations(self._get_relaxation(index), violations) for index, violations in pairs}

    def _round_near_least_violation(self, indices: list[int]) -> None:
        """Round under limits that admit the iterate: beside a large violation, trials cannot rank the positions."""
        admitting = {
            index: replace(each, may_exceed_emergency=True) for index, each in self._admit_iterate(indices).items()
        }
        self.apply_relaxations(self.relaxations | admitting)
        with suppress(ConvergenceError):  # Any point near the least violation serves.
            self._minimize_violations()
        self._round_devices()

    def _widen_limits(self, indices: list[int]) -> None:
        widened = self._admit_iterate(indices)
        self.relaxations |= widened | self._resolve_emergencies(widened)

    def _round_devices(self) -> list[int]:
        """Move every device to a whole position, and return the feeders that this leaves outside their limits."""
        iterate = self._iterate
        has_devices = iterate.replies[:, Reply.RELAXED_DEVICE_COUNT] > 0
        iterate.recenter(iterate.barrier, Action.ROUND)
        is_violated = iterate.replies[:, Reply.VIOLATION] > self._options.feasibility_tolerance
        return np.flatnonzero(has_devices & is_violated).tolist()

    def _fix_devices(self, indices: list[int]) -> None:
        for index, violations in zip(indices, self._pool.describe_violations(indices), strict=True):
            self.relaxations[index] = replace(self._get_relaxation(index), device_setting=violations.device_setting)

    def _resolve_emergencies(self, widened: dict[int, LimitRelaxation]) -> dict[int, LimitRelaxation]:
        """Decide, for each feeder whose least violation exceeds an emergency limit, whether it can avoid that.

        It can if it meets its emergency limits when it and the other feeders at fault at its bus have only those.
        """
        undecided = [
            index
            for index, relaxation in widened.items()
            if not (relaxation.may_exceed_emergency or relaxation.is_within_emergency_limits())
        ]
        if not undecided:
            return {}
        bus_index = self._iterate.attachment.bus_index
        involved = {index: each for index, each in widened.items() if bus_index[index] in bus_index[undecided]}
        widest = {index: replace(relaxation, emergency_fraction=1.0) for index, relaxation in involved.items()}
        violating = self._find_violating_feeders(self.relaxations | widened | widest)
        beyond = [index for index in undecided if index in violating]
        return {index: replace(widened[index], may_exceed_emergency=True) for index in beyond} | {
            index: replace(relaxation, emergency_fraction=self._raise_fraction(relaxation.emergency_fraction))
            for index, relaxation in involved.items()
            if bus_index[index] not in bus_index[beyond]
        }

    def _raise_fraction(self, fraction: float) -> float:
        """A feeder that can meet its emergency limits does so at the expense of its other limits."""
        return next((each for each in self._options.emergency_fractions if each > fraction), 1.0)
