"""The choice of whole positions for a feeder's regulators and capacitors; docs/discrete-controls.md has the method.

Every comparison uses a trial's merit, so the search that improves feasible positions also repairs infeasible ones.
"""

from collections.abc import Iterator, Sequence
from operator import attrgetter

from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.devices import DeviceRange, count_relaxed_devices
from tdopf.solver.feeder.model.network import Device
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.trials import Positions, Trial, TrialSolver
from tdopf.solver.protocol import DevicePolicy


def round_devices(
    subproblem: Subproblem,
    devices: Sequence[Device],
    conditions: FeederConditions,
    price_scale: float,
    policy: DevicePolicy,
) -> None:
    """Fix the devices of a linearized subproblem at the best whole positions that the search finds."""
    if not count_relaxed_devices(subproblem):
        return
    ranges, stages = [DeviceRange(device, conditions) for device in devices], subproblem.network.clusters["device"]
    solver = TrialSolver(subproblem, ranges, price_scale * conditions.device_operation_cost)
    order, best = stages[stages >= 0].tolist(), None
    if policy == DevicePolicy.MAXIMIZE_MARGIN:
        best = _PositionSearch(solver, order, subproblem.options.recovery_margin_pu).find_best_trial()
        best = solver.solve_trial(best.positions, best)
    if best is None or not best.is_feasible:
        best = _PositionSearch(solver, order, 0.0).find_best_trial()
    solver.adopt_trial(best)


def _choose_best(*trials: Trial) -> Trial:
    """Return the first of the trials with the lowest merit."""
    return min(trials, key=attrgetter("merit"))


def _replace_position(positions: Positions, device: int, position: int) -> Positions:
    return (*positions[:device], position, *positions[device + 1 :])


class _PositionSearch:
    def __init__(self, solver: TrialSolver, order: list[int], margin_pu: float) -> None:
        """``order`` lists the devices from the source outward."""
        self._solver, self._order, self._margin_pu = solver, order, margin_pu
        self._ranges, self._options = solver.ranges, solver.options

    def find_best_trial(self) -> Trial:
        """Return a trial whose merit is at most that of the present positions."""
        relaxed = self._solver.relaxed
        if self._margin_pu:
            relaxed = self._solve_trial(relaxed.positions, relaxed)
        best = self._solve_trial(tuple(each.present for each in self._ranges), relaxed)
        pairs = zip(self._ranges, relaxed.values, strict=True)
        if not best.is_feasible or any(each.list_nearest_positions(value)[0] != each.present for each, value in pairs):
            rounded = self._improve_trial(self._round_with_restarts(relaxed))
            if rounded.merit < best.merit - self._solver.smallest_gain:
                return rounded
        return self._improve_trial(best)

    def _improve_trial(self, trial: Trial) -> Trial:
        last_trial_count = self._solver.trial_count + self._options.neighbor_trial_limit
        while better := self._find_better_neighbor(trial, last_trial_count):
            trial = better
        return trial

    def _solve_trial(self, positions: Positions, start: Trial) -> Trial:
        return self._solver.solve_trial(positions, start, self._margin_pu)

    def _round_with_restarts(self, relaxed: Trial) -> Trial:
        """Round in order. A device that has no feasible position then is fixed first in the next pass."""
        order, trials = self._order, []
        for _ in range(self._options.rounding_pass_limit):
            trial, blocked = self._round_in_order(order, relaxed)
            trials.append(trial)
            if trial.is_feasible or blocked is None or blocked == order[0]:
                break
            order = [blocked, *(device for device in order if device != blocked)]
        return _choose_best(*trials)

    def _round_in_order(self, order: list[int], relaxed: Trial) -> tuple[Trial, int | None]:
        """Fix the devices one at a time, so that the others and the DERs can compensate.

        Return the last trial, and the first device for which both neighboring positions were infeasible.
        """
        trial, positions, blocked = relaxed, relaxed.positions, None
        for device in order:
            values, value = self._ranges[device].values, trial.values[device]
            nearer, farther = self._ranges[device].list_nearest_positions(value)
            positions = _replace_position(positions, device, nearer)
            if abs(values[nearer] - value) < self._options.whole_step_fraction * abs(values[nearer] - values[farther]):
                continue
            start, trial = trial, self._solve_trial(positions, trial)
            if not trial.is_feasible:
                trial = _choose_best(trial, self._solve_trial(_replace_position(positions, device, farther), start))
            if not trial.is_feasible and blocked is None:
                blocked = device
            positions = trial.positions
        return self._solve_trial(positions, trial), blocked

    def _find_better_neighbor(self, trial: Trial, last_trial_count: int) -> Trial | None:
        for positions in self._list_promising_neighbors(trial):
            if self._solver.trial_count >= last_trial_count:
                break
            neighbor = self._solve_trial(positions, trial)
            if neighbor.merit < trial.merit - self._solver.smallest_gain:
                return neighbor
        return None

    def _list_promising_neighbors(self, trial: Trial) -> Iterator[Positions]:
        """Yield the single steps that lower the merit to first order: all together, then the most promising first.

        If there are none and the merit is convex, ``trial`` is optimal.
        """
        moves = []
        for device, (position, device_range) in enumerate(zip(trial.positions, self._ranges, strict=True)):
            assert position is not None
            values, step_counts = device_range.values, device_range.step_counts
            for target in {position - 1, position + 1} - {-1, len(values)}:
                change = trial.gradient[device] * (values[target] - values[position])
                change += self._solver.operation_cost * (step_counts[target] - step_counts[position])
                if change < -self._solver.smallest_gain:
                    moves.append((change, device, target))
        targets = {device: target for _, device, target in moves}
        if len(targets) > 1:
            yield tuple(targets.get(device, position) for device, position in enumerate(trial.positions))
        for _, device, target in sorted(moves):
            yield _replace_position(trial.positions, device, target)
