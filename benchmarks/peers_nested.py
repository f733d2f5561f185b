"""The textbook two-stage peer: Ipopt solves the master, and every feeder's barrier problem at every trial point."""

import time
from dataclasses import replace

import casadi
import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from testbed.oracle.feeder import FeederModel
from testbed.oracle.monolithic import IpoptError
from testbed.oracle.program import (
    WARM_START_OPTIONS,
    Program,
    create_ipopt_solver,
    differentiate_program,
    get_warm_start,
    merge_programs,
)
from testbed.oracle.transmission import build_transmission_program

_BARRIERS = (1.0, 1e-1, 1e-2, 1e-3, 1e-4, 1e-5)  # $/h
_ELASTIC_PENALTY = np.array([1e5, 1e3, 1e3])  # $/h per pu, MW and Mvar of boundary mismatch.
_MISMATCH_TOLERANCE_PU = 1e-6


def _build_barrier_options(barrier, tolerance):
    fixed_barrier = {"mu_init": barrier, "mu_target": barrier, "nlp_scaling_method": "none", "kappa_d": 0}
    return fixed_barrier | {"tol": tolerance, "compl_inf_tol": tolerance}


class _FeederProblem:
    def __init__(self, feeder, conditions):
        model, elastic = FeederModel(feeder, conditions).program, Program(slack=6)
        elastic.bound_variables("slack", 0, np.inf)
        elastic.add_cost(np.tile(_ELASTIC_PENALTY, 2), elastic.variables["slack"])
        program = merge_programs([model, elastic])
        program.add_constraints(sparse.hstack([model.variables["boundary"], -sparse.eye_array(3), sparse.eye_array(3)]))
        self.initial_boundary = model.variables["boundary"] @ model.start
        self._arguments = program.build_arguments()
        self._symbolic = symbolic = differentiate_program(program)
        inputs = [symbolic.x, symbolic.cost_multiplier, symbolic.row_multipliers]
        self._evaluate_matrices = casadi.Function("matrices", inputs, [symbolic.hessian, symbolic.jacobian])
        self._warm_start = {}

    def set_barrier(self, barrier):
        self._barrier, options = barrier, _build_barrier_options(barrier, max(1e-4 * barrier, 1e-8))
        self._cold_solver = create_ipopt_solver(self._symbolic, options | {"mu_init": 1.0})
        self._warm_solver = create_ipopt_solver(self._symbolic, options | WARM_START_OPTIONS | {"max_iter": 60})

    def compute_reply(self, boundary):
        """Return the barrier cost at ``boundary`` with its gradient and Hessian, and keep its mismatch and DER cost."""
        arguments = self._arguments
        arguments["lbg"][-3:] = arguments["ubg"][-3:] = boundary
        attempts = [(self._warm_solver, self._warm_start)] if self._warm_start else []
        for solver, start in [*attempts, (self._cold_solver, {})]:
            result = solver(**arguments | start)
            if solver.stats()["success"]:
                break
        else:
            return np.nan, np.zeros(3), np.zeros((3, 3))  # The master's line search backtracks.
        self._warm_start = get_warm_start(result)
        x, rows, multipliers = (result[name].full().ravel() for name in ("x", "g", "lam_g"))
        self.mismatch = x[-6:-3] - x[-3:]
        self.der_cost = float(result["f"]) - _ELASTIC_PENALTY @ (x[-6:-3] + x[-3:])

        value = np.concatenate([x, rows])
        lower, upper = (np.concatenate([arguments[f"{side}x"], arguments[f"{side}g"]]) for side in ("lb", "ub"))
        distance = np.where(lower < upper, [value - lower, upper - value], np.inf)
        cost = float(result["f"]) - self._barrier * np.log(distance[np.isfinite(distance)]).sum()
        weight = self._barrier * (distance**-2.0).sum(axis=0)
        np.divide(-1, weight[len(x) :], out=weight[len(x) :], where=weight[len(x) :] > 0)
        hessian, jacobian = (matrix.sparse() for matrix in self._evaluate_matrices(x, 1, multipliers))
        kkt = sparse.block_array([[hessian, jacobian.T], [jacobian, None]], format="csc") + sparse.diags_array(weight)
        kept = np.flatnonzero((lower < upper) | (np.arange(len(value)) >= len(x)))
        sensitivity = splu(kkt[kept][:, kept].tocsc()).solve(np.eye(len(kept), 3, 3 - len(kept)))
        return cost, -multipliers[-3:], -sensitivity[-3:]


class _Gather(casadi.Callback):
    """All boundaries -> the feeders' summed cost, gradient and Hessian."""

    def __init__(self, problems, deadline):
        super().__init__()
        self._problems, self._deadline, self._boundaries = problems, deadline, None
        self.construct("gather", {})

    def get_n_out(self):
        return 3

    def get_sparsity_in(self, index):
        return casadi.Sparsity.dense(3 * len(self._problems))

    def get_sparsity_out(self, index):
        hessian = casadi.kron(casadi.Sparsity.diag(len(self._problems)), casadi.Sparsity.dense(3, 3))
        return (casadi.Sparsity.dense(1), self.get_sparsity_in(0), hessian)[index]

    def eval(self, arguments):
        boundaries = arguments[0].full().reshape(-1, 3)
        if self._boundaries is None or (time.monotonic() < self._deadline and (boundaries != self._boundaries).any()):
            costs, gradients, hessians = zip(
                *map(_FeederProblem.compute_reply, self._problems, boundaries), strict=True
            )
            hessian = casadi.DM(self.get_sparsity_out(2), np.ravel(hessians))
            self._boundaries, self._outputs = boundaries, [sum(costs), np.concatenate(gradients), hessian]
        return self._outputs


def solve_nested(network, feeders, conditions, time_limit):
    """Return the objective in $/h and the master's iteration count, or raise ``IpoptError``."""
    deadline = time.monotonic() + time_limit
    problems = list(map(_FeederProblem, feeders, conditions))
    program = build_transmission_program(network, [feeder.bus_number for feeder in feeders])
    initial = np.array([problem.initial_boundary for problem in problems])
    radius_mva = np.array([(2 * each.load_kw.sum() + each.der_p_max_kw.sum()) / 1000 for each in conditions])
    radius = np.column_stack([np.full(len(feeders), np.inf), radius_mva, radius_mva])
    program.bound_variables("boundary", (initial - radius).ravel(), (initial + radius).ravel(), initial.ravel())
    master = differentiate_program(program)
    own_count = program.variable_count - initial.size  # The boundary variables come last.
    start, iteration_count = {}, 0
    for barrier in _BARRIERS:
        for problem in problems:
            problem.set_barrier(barrier)
        gather = _Gather(problems, deadline)
        cost, gradient, hessian = gather(master.x[own_count:])
        coupled = replace(
            master,
            cost=master.cost + cost,
            gradient=master.gradient + casadi.vertcat(casadi.MX(own_count, 1), gradient),
            hessian=master.hessian + master.cost_multiplier * casadi.diagcat(casadi.MX(own_count, own_count), hessian),
        )
        options = _build_barrier_options(barrier, 10 * barrier) | (WARM_START_OPTIONS if start else {})
        solver = create_ipopt_solver(coupled, options | {"max_wall_time": max(1e-3, deadline - time.monotonic())})
        result = solver(**program.build_arguments() | start)
        start, iteration_count = get_warm_start(result), iteration_count + solver.stats()["iter_count"]
        if time.monotonic() > deadline:
            raise IpoptError(f"time limit reached at barrier {barrier:g} after {iteration_count} master iterations")
    if not solver.stats()["success"]:
        raise IpoptError(solver.stats()["return_status"])
    gather(result["x"][own_count:])
    mismatch_pu = np.abs([problem.mismatch for problem in problems]) / [1, network.base_mva, network.base_mva]
    if mismatch_pu.max() > _MISMATCH_TOLERANCE_PU:
        raise IpoptError(f"a boundary mismatch of {mismatch_pu.max():.1e} pu remains")
    generator_cost = float(casadi.Function("cost", [master.x], [master.cost])(result["x"]))
    return generator_cost + sum(problem.der_cost for problem in problems), iteration_count
