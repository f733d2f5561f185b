"""The two-stage solve."""

from collections.abc import Callable, Sequence

import numpy as np
from knobs import K

from tdopf.model.solution import SolveStatistics
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.boundary import Attachment, FeederModels
from tdopf.solver.complementarity import center_pairs, step_pairs
from tdopf.solver.interface import *
from tdopf.solver.messages import *
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.report import build_solution
from tdopf.solver.transmission.start import build_cold_start, export_iterate, import_iterate
from tdopf.solver.transmission.steps import compute_corrected_direction


def solve_two_stage(
    network: TransmissionNetwork,
    feeder_names: Sequence[str],
    feeder_bus_numbers: Sequence[int],
    pool: FeederPool,
    *,
    warm_start: bytes | None = None,
    coupling: Coupling = Coupling.DEFAULT,
    observe_iteration: Callable[[IterationReport], None] | None = None,
) -> MasterResult:
    while True:
        try:
            return _solve(network, feeder_bus_numbers, pool, warm_start, observe_iteration)
        except FeederStateLostError:
            pass
        except ConvergenceError:
            if warm_start is None or K("NOFALL", 0):
                raise
            warm_start = None


def _solve(network, feeder_bus_numbers, pool, warm_start, observe_iteration):
    problem, base = MasterProblem(network), network.base_mva
    attachment = Attachment(network, np.array(feeder_bus_numbers, np.int64))
    bus = attachment.bus_index
    penalty, it = K("PEN", 1e11), None
    if warm_start:
        stored = np.frombuffer(warm_start)
        mu = K("WMU", 0.03)
        it = import_iterate(problem, stored[1:], mu)
    warm = it is not None
    if warm:
        problem.cost_scale = float(stored[0])
        center_pairs(it.s, it.z, mu, K("CM", 1))
    else:
        mu = K("MU", 1.0)
        it = build_cold_start(problem, mu)
        it.y[:, 0] = K("Y0", 30)
    send = lambda op, mu, parameters, rows: (
        pool.exchange(FeederCommand(op, float(mu), penalty, tuple(map(float, parameters))), rows)
        if len(bus)
        else np.zeros((0, 2 if op == 1 else len(Reply)))
    )
    R = send(
        Operation.START,
        mu,
        StartParameters(warm, problem.cost_scale * base, K("SOFT", 1e-9)),
        np.column_stack([it.voltage[bus], it.y[bus]]),
    )
    power = R[:, Reply.DRAW_P : Reply.DRAW_Q + 1].copy()
    if not warm:
        it = build_cold_start(problem, mu, attachment.sum_by_bus(power))
        it.y[:, 0] = K("Y0", 30)
    reg, a, b, final = 0.0, 0.0, 0.0, K("FINAL", 1e-6)
    top = lambda x: float(np.abs(x).max(initial=0.0))
    for k in range(int(K("LIMIT", 150))):
        models = FeederModels(attachment, R, it, mu)
        point = problem.evaluate_point(it, attachment.sum_by_bus(power), attachment.sum_by_bus(R[:, Reply.GRADIENT_V]))
        mismatch = max(top(power - R[:, Reply.DRAW_P : Reply.DRAW_Q + 1]) / base, top(models.voltage_mismatch))
        primal = max(point.primal_error, top(R[:, Reply.PRIMAL_RESIDUAL]), mismatch)
        dual = max(point.dual_error / 100, top(R[:, Reply.DUAL_RESIDUAL]), top(models.price_mismatch) / 100)
        product = max(top(it.s * it.z), top(R[:, Reply.LARGEST_PRODUCT])) / 100
        objective = point.cost + float(R[:, Reply.DER_COST].sum()) / problem.cost_scale / base
        if observe_iteration:
            observe_iteration(IterationReport(k, mu, objective, primal, dual, mismatch, a))
        if not np.isfinite(R).all() or not np.isfinite(primal + dual):
            break
        if primal <= 1e-7 and max(dual, product) <= 1e-6 and mu <= final and top(R[:, Reply.VIOLATION]) < 1e-7:
            statistics = SolveStatistics(objective, k, 2 * k + 1, mu, max(dual, product), warm)
            pool.fact = R[:, Reply.FACTORIZATION_COUNT].mean() if len(R) else 0
            return MasterResult(
                build_solution(problem, it, *power.T.copy()),
                statistics,
                np.append(problem.cost_scale, export_iterate(problem, it)).tobytes(),
            )
        error = max(primal, dual, product)
        target = max(
            final,
            min(
                mu,
                max(
                    float((it.s * it.z).mean()) * max(K("SIG", 0.2), (1 - min(a, b)) ** 2),
                    max(error / K("KAPPA", 1e4), mismatch / K("KM", 1e4)),
                ),
            ),
        )
        curvature, *terms = models.compute_matrix_terms()
        if k and K("SEC", 0):
            dv = it.voltage[bus] - old_v
            surprise = (
                R[:, 4]
                - old_R[:, 4]
                - old_R[:, 7] * (R[:, 1] - old_R[:, 1])
                + (old_R[:, 8:10] * (R[:, 5:7] - old_R[:, 5:7])).sum(1)
                - (mu - old_mu) * old_R[:, 13]
            )
            actual = R[:, 4] - old_R[:, 4] + (old_R[:, 8:10] * (R[:, 5:7] - old_R[:, 5:7])).sum(1)
            secant = np.minimum(abs(surprise), abs(actual)) / (abs(dv) + K("SECV", 1e-4))
            rho = np.maximum(rho / K("SECD", 4), K("SEC", 0) * secant * ((dv * old_dv < 0) | (K("REV", 1) == 0)))
            old_dv = dv
        else:
            rho = old_dv = np.zeros(len(bus))
        old_R, old_v, old_mu = R, it.voltage[bus], mu
        system = NewtonSystem(point, curvature + attachment.sum_by_bus(rho), *terms, previous_regularization=reg)
        reg = system.regularization or reg
        target = max(target, min(mu, 1e-3 * system.regularization))
        d, a, b = compute_corrected_direction(
            system, target, *models.compute_right_hand_sides(target), K("FM", 2), int(K("CORR", 1))
        )
        a0, b0 = a, b
        step = models.compute_step(d)
        ff = K("FF", 2)
        lengths = np.ones((1, 2))
        if K("Q", 0.02) < 1 and len(bus):
            lengths = send(Operation.PROBE, target, (), step)[:, [0, 0]]
            a, b = map(float, np.minimum((a, b), np.quantile(lengths, K("Q", 0.02), axis=0, method="lower")))
        if K("V", 0) and problem.bus_count > 2:
            print(
                f"{k:3} mu {mu:.0e} obj {objective:.8e} M {point.primal_error:.0e} {point.dual_error / 100:.0e} {top(it.s * it.z):.0e} F {top(R[:, 19]):.0e} {top(R[:, 20]):.0e}@{R[:, 20].argmax():<4} {top(R[:, 21]):.0e} mis {mismatch:.0e} {top(models.price_mismatch) / 100:.0e} aM {a0:.2f} {b0:.2f} a {a:.2f} {b:.2f} min {lengths.min():.0e}@{lengths.min(1).argmin():<4} reg {system.regularization:.0e} f {R[:, 23].mean():.1f} {R[:, 23].max():.0f} y {it.y[:, 0].min():.0f} {np.median(it.y[:, 0]):.0f} {it.y[:, 0].max():.0f}",
                flush=True,
            )
        power += a * (models.predict_power(step, target) - power)
        it = it.copy()
        it.x[:] += a * d.x
        it.y[:] += a * d.y
        step_pairs(it.s, it.z, d.s, d.z, a, b, target)
        mu = target
        R = send(
            Operation.ADVANCE,
            mu,
            AdvanceParameters(a, b, ff, K("TOL", 100) * mu, K("STEPS", 12), 1),
            np.column_stack([step, it.voltage[bus], power]),
        )
    raise ConvergenceError("did not converge: iteration limit")
