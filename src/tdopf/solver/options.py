"""Every tuned constant of the solver. docs/algorithm.md defines the terms, and CONTRIBUTING.md says how to change one.

Prices and costs are scaled (see units.py), and a pair of values is a range unless its comment says otherwise.
"""

import math
from dataclasses import dataclass

from tdopf.solver.units import PRICE_SCALE

Range = tuple[float, float]


@dataclass(frozen=True, slots=True)
class SolverOptions:
    """The master and every feeder of a solve must use the same options."""

    # Termination.
    primal_tolerance: float = 1e-7  # Per unit; a tenth of the release check's tolerance.
    dual_tolerance: float = 1e-6  # Of stationarity and complementarity, relative to PRICE_SCALE.
    # Multiplies the master's stationarity residual while the barrier is at most weighted_stationarity_barrier.
    stationarity_weight: float = 20.0
    weighted_stationarity_barrier: float = 5e-6
    iteration_limit: int = 200  # Of one run.
    uses_fallbacks: bool = True  # If false, these options are the only strategy.
    large_grid_feeder_count: int = 400  # From this count on, strategy.py selects other step rules.

    # Barrier update.
    cold_barrier: float = 1.0
    warm_barrier: float = 5e-3
    # A warm start uses the relative change of load as its barrier if that is this many times warm_barrier.
    load_change_factor: float = 10.0
    largest_warm_barrier: float = 1.0
    barrier_ratio: float = 0.2  # The barrier falls by at most this factor per iteration,
    level_tolerance: float = 1e3  # and only while every residual is within this multiple of it.
    # The final barrier raises the objective by about this fraction, within the range that double precision supports.
    relative_gap_per_feeder: float = 1e-8
    relative_gap_range: Range = (5e-9, 3e-7)
    final_barrier_range: Range = (1e-9, 3e-6)
    final_barrier_factor: float = 1.5  # A barrier within this factor of the final one counts as final.
    barrier_per_regularization: float = 1e-3  # Keeps the iterate away from its bounds where the problem is nonconvex.
    rounding_barrier: float = 1e-4  # Discrete devices are rounded at this barrier,
    rounded_barrier: float = 3e-3  # and the solve continues from this one.

    # The master's step.
    overshoot: float = 1.0  # How far a step may cross a limit, from 0 (a classical interior-point step) to 1.
    margin: float = 0.0  # Times the barrier's square root: added to each slack, so that a tiny one cannot block a step.
    length_quantile: float | None = None  # The step is no longer than this quantile of the feeders' lengths.
    searches_line: bool = False  # Halve each step until the exact penalty function decreases,
    backtrack_limit: int = 8  # at most this many times.
    corrector_length_ratio: float = 0.8  # A corrector is dropped if it shrinks the product of the step lengths more.
    balance_softness_per_barrier: float = 1e-5  # Inverse penalty of the balances; bounds the multipliers early on.
    exact_balance_barrier: float = 1e-4  # Below this barrier the balances are exact.
    inertia_regularization: tuple[float, float, float] = (1e-10, 1e-4, 1e16)  # The smallest, first and largest.
    # The quadratic penalty on a feeder's mismatch in P and Q, per MVA of its size. It keeps the Hessian finite for a
    # feeder with nothing to control, and leaves a relative mismatch of price / boundary_penalty.
    boundary_penalty: float = 1e11

    # The master's proximal terms.
    proximal_weight_range: Range = (0.3, 30.0)  # At a barrier of 1; it scales with the barrier's square root.
    proximal_growth: float = 4.0
    proximal_decay: float = 2.0
    nonlinear_error_per_barrier: float = 100.0  # A smaller primal residual never raises the weight.
    reversed_step_fraction: float = 0.5  # A voltage oscillates if a step undoes this fraction of the previous one,
    negligible_voltage_step_pu: float = 1e-6  # and that one was larger than this.
    voltage_weight_per_price: float = 3.3  # The first weight of an oscillating voltage, per unit of its bus's price.
    voltage_weight_price_range: Range = (1e-3 * PRICE_SCALE, 0.3 * PRICE_SCALE)
    voltage_weight_growth: float = 10.0
    voltage_weight_decay: float = 3.0
    voltage_radius_pu: float = math.inf  # A direction that moves a voltage farther is computed again, damped,
    voltage_radius_barrier: float = 0.05  # unless the barrier is above this,
    direction_limit: int = 4  # and at most this many times in all.
    # Of the proximal term that grows once the point is stationary, so that the remaining steps only restore balance.
    final_weight_range: Range = (0.1, 1e4)
    final_weight_growth: float = 10.0
    final_weight_decay: float = 3.0
    master_final_weight_factor: float = 3.0  # The master's weight over the feeders'.

    # Voltage windows.
    settled_mismatch: float = 1e-5  # Below this mismatch, a stationary point keeps its windows.
    inactive_window_slack_pu: float = 1e-3  # A window is inactive if its slack is larger than this,
    inactive_window_dual: float = 0.1  # or its dual is smaller than this.
    largest_window_distance_pu: float = 0.3
    window_allowance_pu: float = 0.05  # Widens the limits of a feeder whose controls are as large as the feeder.
    smallest_window_allowance_pu: float = 1e-4
    largest_window_allowance_pu: float = 1e-2
    smallest_restoring_gain: float = 0.3  # A violated limit that depends less on the bus voltage moves no window.

    # Stalls and recovery.
    progress_ratio: float = 0.7  # The error or the barrier has made progress if it falls by this factor,
    significant_cost_fraction: float = 1e-4  # and the objective if it falls by this fraction.
    stall_limit: int = 10  # Iterations without progress after which the run returns to a larger barrier,
    recovery_limit: int = 2  # at most this many times.
    recovery_barrier_factor: float = 30.0
    recoverable_primal_residual: float = 3e-2  # A stall with a larger residual ends the run.

    # Signs of infeasibility, which end the first run and start the diagnosis.
    steady_iteration_count: int = 6  # A violation is steady if, over this many iterations,
    steady_ratio: float = 0.85  # its smallest value is this fraction of its largest,
    smallest_steady_violation: float = 1e-4  # it exceeds this,
    steady_total_length: float = 1.5  # and the step lengths add up to this.
    scarcity_price: float = 100 * PRICE_SCALE  # Below this price, a steady imbalance is due to short steps.
    diverged_dual_scale: float = 100.0

    # The master's cold start.
    cold_price: float = 0.3 * PRICE_SCALE
    cold_bound_margin: float = 0.1  # The fraction of a generator's range that is kept from each bound.
    # Network limits start with at least these slacks, as if they were wider. The difference is a slack residual, which
    # shrinks with the power imbalance. Clipping voltages into narrow bounds instead would cause very large flows.
    cold_voltage_slack: float = 0.1
    cold_angle_slack: float = 0.1
    cold_flow_slack: float = 1.0

    # A feeder's barrier problem.
    limit_weight: float = 1e-3  # The barrier weight of each voltage or current limit, per MVA of the feeder's size.
    feeder_step_limit: int = 16  # Newton steps that a feeder may take after following the master's step.
    feeder_level_tolerance: float = 300.0  # A level is solved when the residuals are within this times the barrier,
    largest_decrease: float = 2.0  # the next step lowers no slack or dual by more than this times its value,
    smallest_solved_length: float = 0.5  # and that step can be this long.
    overshoot_halving_steps: tuple[int, ...] = (3, 4)  # Steps that overshoot can cycle, so a long solve overshoots less
    cycle_step: int = 6  # and at this step gets a proximal term,
    largest_cycle_weight: float = 0.3  # of at most this weight,
    cycle_weight_decay: float = 0.7  # which falls by this factor per round.
    balancing_step_limit: int = 3  # Steps that only reduce the primal residual, once the point is stationary.
    control_margin: float = 0.5  # A step may cross a control's bound by this fraction of its range,
    limit_overshoot: float = 0.2  # and a limit by this fraction of its present distance
    limit_margin: float = 0.03  # plus this many pu times the barrier's square root.
    damping_per_barrier: float = 1e-7  # These two cap the curvature of an active limit; see kernels/inequalities.py.
    damping_per_violation: float = 0.1
    multiplier_radius: float = 0.3 * PRICE_SCALE  # A balance multiplier moves by at most this plus half the largest.
    # Recentring takes an inequality to be active if its dual is this many times its slack.
    control_dual_per_slack: float = 10.0
    limit_dual_per_slack: float = 1e4
    smallest_new_slack: float = 1e-2
    # A current limit joins the problem once monitored_range_fraction of the DERs' range could reach this loading.
    monitored_loading: float = 0.9
    monitored_range_fraction: float = 0.25
    power_flow_iteration_limit: int = 8  # A cold start solves the power flow in at most this many steps,
    power_flow_tolerance: float = 0.005  # to this primal residual.
    edge_width_range_pu: Range = (1e-5, 3e-3)  # Of the augmented Lagrangian on a load's edge; see kernels/loads.py.
    jump_selection_barrier: float = 2e-5  # At this barrier, loads on a jump are moved to its high-voltage side.

    # Whole positions of discrete devices; see feeder/rounding.py and feeder/trials.py.
    # A relaxed device costs its operation cost times its squared step count, over this count. With twice the default
    # move limit, a device whose step just pays moves that whole limit at once, and not one step per interval.
    relaxed_step_count: float = 8.0
    trial_barrier: float = 1e-3
    trial_softness: float = 1e-12  # The inverse penalty of the limits.
    trial_penalty: float = 1e8  # Of a change of the boundary voltage, per MVA of the feeder's size.
    trial_violation_pu: float = 3e-5  # A trial is feasible if its violation and that change are within this.
    trial_primal_tolerance: float = 1e-6
    trial_largest_decrease: float = 0.3  # As largest_decrease.
    trial_step_limit: int = 20
    trial_proximal_growth: float = 4.0  # Per step, in the second half of the steps.
    whole_step_fraction: float = 0.05  # A device this near a whole position is fixed without a trial.
    rounding_pass_limit: int = 3
    neighbor_trial_limit: int = 24
    recovery_margin_pu: float = 3e-3  # Narrows the voltage limits in the trials of a feeder that has failed.
    failing_error_fraction: float = 0.1  # A feeder has failed if its residual is this fraction of the largest.

    # The elastic coupling. An inverse penalty is the shift per unit of unpredicted gradient, for a feeder of 1 MVA.
    voltage_inverse_penalty: float = 1e-4
    power_inverse_penalty: float = 1.0
    excess_response_inverse_penalty: float = 0.01
    boundary_penalty_factor: float = 1.0  # Divides the first two.
    limits_excess_response: bool = True  # Marginal values stop where the feeder draws the master's power.
    gradient_growth: float = 2.0  # The voltage shifts once its gradient exceeds this multiple of the previous one,
    gradient_allowance: float = 100.0  # plus this much per MVA.
    deactivation_radius_per_step: float = 2.0  # Bounds the shift toward a limit that has become inactive.

    # Predicted replies; see feeder/prediction.py.
    predicts_replies: bool = False
    prediction_tolerance: float = 1.0  # The largest second-order error, relative to the barrier.
    final_prediction_tolerance: float = 0.1
    exact_reply_error: float = 300.0  # Within this multiple of the stopping tolerances, every feeder takes its step.
    unit_change_per_root_barrier: float = 0.3  # The change of a limit's value that counts as an error of 1.
    unit_decrease: float = 2.0  # The relative decrease of a slack or dual that counts as an error of 1.
    negligible_marginal_step: float = 2e-7 * PRICE_SCALE
    negligible_gradient_step: float = 1e-5 * PRICE_SCALE
    predicting_primal_target: float = 100 * 1e-7  # The primal residual that a feeder aims at while it may predict.


DEFAULT_OPTIONS = SolverOptions()
