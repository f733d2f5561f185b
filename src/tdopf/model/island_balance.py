"""Whether some buses without consumers have a power flow within their limits."""

from collections.abc import Callable

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spsolve

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import get_current_limits
from tdopf.model.capability import compute_capability_lines, compute_curve_slopes, interpolate_curve
from tdopf.model.converter_limits import list_voltage_dependent_limits
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.unit_ranges import list_unit_ranges

_TOLERANCE_PU = 1e-7  # Of the sum of all violations. It is the solver's primal tolerance.
_ITERATION_COUNT_MAX = 300
_DAMPING_RANGE = (1e-8, 1e3)
_PROGRESS_MIN = 1e-6  # The relative decrease of the violations below which they are at a local minimum.


def has_feasible_power_flow(network: TransmissionNetwork, is_selected: BoolArray) -> bool:
    """Return whether the buses ``is_selected``, which are whole AC islands without feeders, can meet every limit.

    Any other bus takes whatever a DC line delivers to it. The search is local, from a flat start.
    """
    problem = _BalanceProblem(network, is_selected)
    return _minimize_violations(problem.compute_violations, problem.start) <= _TOLERANCE_PU


def _minimize_violations(evaluate: Callable[[FloatArray], tuple[FloatArray, sparse.csr_array]], x: FloatArray) -> float:
    """Return the sum of the violations that the Levenberg-Marquardt method leaves."""
    (violation, jacobian), damping = evaluate(x), 1e-2
    for _ in range(_ITERATION_COUNT_MAX):
        if abs(violation).sum() <= _TOLERANCE_PU or damping > _DAMPING_RANGE[1]:
            break
        # The augmented system has the condition number of the Jacobian, and the normal equations its square.
        rows, columns = (damping * sparse.eye_array(size) for size in jacobian.shape)
        system = sparse.block_array([[columns, jacobian.T], [jacobian, -rows]], format="csc")
        trial_x = x + spsolve(system, np.append(np.zeros(len(x)), -violation))[: len(x)]
        trial_violation, trial_jacobian = evaluate(trial_x)
        progress = 1 - np.linalg.norm(trial_violation) / np.linalg.norm(violation)
        if not progress > 0:
            damping *= 3
            continue
        x, violation, jacobian, damping = trial_x, trial_violation, trial_jacobian, max(damping / 2, _DAMPING_RANGE[0])
        if progress < _PROGRESS_MIN:
            break
    return float(abs(violation).sum())


class _BalanceProblem:
    """The variables, in pu, are the buses' V and angles, the generators' P and Q, the DC flows and converters' Q."""

    def __init__(self, network: TransmissionNetwork, is_selected: BoolArray) -> None:
        buses, generators, branches, base_mva = network.buses, network.generators, network.branches, network.base_mva
        units = np.flatnonzero(generators.in_service & is_selected[generators.bus_index])
        links = np.flatnonzero(branches.in_service & is_selected[branches.from_index])
        to_bus = sparse.eye_array(len(is_selected), format="csr")[is_selected].tocsc()
        dc_limits, dc_injection, dc_loss_mw, converters = _build_dc_lines(network, is_selected, to_bus)
        self._bus_count = count = int(is_selected.sum())

        from_bus, far_bus = (to_bus[:, index[links]].T for index in (branches.from_index, branches.to_index))
        self._end_bus = sparse.vstack([from_bus, far_bus], format="csr")
        own, mutual = _compute_end_admittances(network, links)
        self._end_admittance = _scale_rows(own, self._end_bus) + _scale_rows(mutual, sparse.vstack([far_bus, from_bus]))
        self._shunt_pu = (buses.shunt_mw - 1j * buses.shunt_mvar)[is_selected] / base_mva
        self._load_pu = ((buses.load_mw + 1j * buses.load_mvar)[is_selected] + dc_loss_mw) / base_mva
        unit_bus, no_injection = to_bus[:, generators.bus_index[units]], sparse.csr_array((count, 2 * count))
        self._injection = sparse.hstack([no_injection, unit_bus, 1j * unit_bus, dc_injection], format="csr")

        bounds = np.hstack(
            [
                np.array([buses.voltage_min_pu.clip(min=0), buses.voltage_max_pu])[:, is_selected],
                np.tile([[-np.inf], [np.inf]], count),
                np.array([generators.p_min_mw, generators.p_max_mw])[:, units] / base_mva,
                np.array([generators.q_min_mvar, generators.q_max_mvar])[:, units] / base_mva,
                dc_limits / base_mva,
            ]
        )
        self.start = np.clip(np.arange(bounds.shape[1]) < count, *bounds)
        variables = sparse.eye_array(bounds.shape[1], format="csr")
        p_pu, q_pu = (variables[2 * count + offset + np.arange(len(units))] for offset in (0, len(units)))
        slope, intercept = (values[units].T for values in compute_capability_lines(generators))
        q_per_p = np.full(len(units), np.nan) if generators.q_per_p is None else generators.q_per_p[units]
        unlimited, ratio_bound = np.full(len(units), np.inf), np.where(np.isnan(q_per_p), np.inf, 0)
        angle_limits = np.radians([branches.angle_min_deg[links], branches.angle_max_deg[links]])
        linear_rows = [
            (variables, bounds),
            (q_pu - _scale_rows(slope[0], p_pu), [intercept[0] / base_mva, unlimited]),
            (q_pu - _scale_rows(slope[1], p_pu), [-unlimited, intercept[1] / base_mva]),
            (q_pu - _scale_rows(np.nan_to_num(q_per_p), p_pu), [-ratio_bound, ratio_bound]),
            ((from_bus - far_bus) @ variables[count : 2 * count], angle_limits),
        ]
        for unit in list_unit_ranges(generators, is_selected[generators.bus_index]):
            members = sparse.csr_array(np.isin(units, unit.generator_index)[None].astype(float))
            linear_rows.append((members @ p_pu, np.array([[unit.p_min_mw], [unit.p_max_mw]]) / base_mva))
        curves = generators.curve_points or {}
        # The variables P and Q of each generator with a polygon, and its points.
        self._curves = [
            (index, index + len(units), curves[row] / base_mva)
            for index, row in enumerate(units.tolist(), 2 * count)
            if row in curves
        ]
        sources = np.append(units, converters).tolist()
        q_index = np.append(2 * count + len(units) + np.arange(len(units)), np.arange(-len(converters), 0))
        # The variables (V, Q) and the coefficients of each voltage-dependent limit.
        self._voltage_dependent_limits = [
            (variables[[is_selected[:bus].sum(), q_index[sources.index(source)]]], *coefficients)
            for source, bus, *coefficients in zip(*list_voltage_dependent_limits(network), strict=True)
            if is_selected[bus]
        ]
        self._linear = sparse.vstack([rows for rows, _ in linear_rows], format="csr")
        rating_pu = np.tile(branches.rating_mva[links], 2) / base_mva
        current_pu = get_current_limits(branches)[links].T.ravel() / base_mva
        self._current_ends = np.flatnonzero(np.isfinite(current_pu))
        self._allowed_flow = _scale_rows(current_pu[self._current_ends], self._end_bus[self._current_ends])  # Times V.
        limits = [np.zeros((2, 2 * count)), np.array([-rating_pu, rating_pu])]
        limits.append(np.tile([[-np.inf], [0.0]], len(self._current_ends)))
        self._lower, self._upper = np.hstack(limits + [np.array(pair) for _, pair in linear_rows])

    def compute_violations(self, x: FloatArray) -> tuple[FloatArray, sparse.csr_array]:
        """Return the signed excess of each equality and each violated inequality, and their Jacobian."""
        count, end_bus, admittance = self._bus_count, self._end_bus, self._end_admittance
        magnitude, phasor = x[:count], np.exp(1j * x[count : 2 * count])
        voltage, d_magnitude = magnitude * phasor, sparse.eye_array(count, len(x))
        d_voltage = _scale_rows(phasor, d_magnitude) + _scale_rows(
            1j * voltage, sparse.eye_array(count, len(x), k=count)
        )
        end_voltage, current = end_bus @ voltage, (admittance @ voltage).conj()
        flow = end_voltage * current
        d_flow = _scale_rows(current, end_bus @ d_voltage) + _scale_rows(end_voltage, (admittance @ d_voltage).conj())
        mismatch = end_bus.T @ flow + self._shunt_pu * magnitude**2 + self._load_pu - self._injection @ x
        d_mismatch = end_bus.T @ d_flow + _scale_rows(2 * self._shunt_pu * magnitude, d_magnitude) - self._injection
        d_loading = _scale_rows(np.exp(-1j * np.angle(flow)), d_flow).real
        overcurrent = abs(flow[self._current_ends]) - self._allowed_flow @ magnitude
        d_overcurrent = sparse.csr_array(d_loading)[self._current_ends] - self._allowed_flow @ d_magnitude
        values = np.concatenate([mismatch.real, mismatch.imag, abs(flow), overcurrent, self._linear @ x])
        blocks = [d_mismatch.real, d_mismatch.imag, d_loading, d_overcurrent, self._linear]
        jacobian = sparse.vstack(blocks, format="csr")
        is_active = ~((self._lower < values) & (values < self._upper))
        excess, jacobian = (values - values.clip(self._lower, self._upper))[is_active], jacobian[is_active]
        for p_index, q_index, points in self._curves:
            if q_excess := x[q_index] - np.clip(x[q_index], *interpolate_curve(points, x[p_index])):
                slope = compute_curve_slopes(points, x[p_index])[int(q_excess > 0)]
                gradient = sparse.csr_array(([-slope, 1.0], ([0, 0], [p_index, q_index])), (1, len(x)))
                excess, jacobian = np.append(excess, q_excess), sparse.vstack([jacobian, gradient], format="csr")
        for variables, constant, linear, quadratic in self._voltage_dependent_limits:
            pair = variables @ x
            if (margin := constant + (linear + quadratic * pair) @ pair) < 0:
                gradient = sparse.csr_array((linear + 2 * quadratic * pair)[None]) @ variables
                excess, jacobian = np.append(excess, margin), sparse.vstack([jacobian, gradient], format="csr")
        return excess, jacobian


def _scale_rows(factors: np.ndarray, matrix: sparse.sparray) -> sparse.csr_array:
    return sparse.csr_array(matrix.multiply(factors[:, None]))


def _compute_end_admittances(network: TransmissionNetwork, links: np.ndarray) -> tuple[ComplexArray, ComplexArray]:
    """Return the current per own and per opposite voltage of the from ends of ``links``, then of their to ends."""
    branches = network.branches
    series = 1 / (branches.resistance_pu[links] + 1j * branches.reactance_pu[links])
    tap = branches.tap_ratio[links] * np.exp(1j * np.radians(branches.shift_deg[links]))
    total = series + 0.5j * branches.charging_pu[links]
    end_shunt_pu = 0 if branches.end_shunt_pu is None else branches.end_shunt_pu[links].T.ravel()
    return np.append(total / abs(tap) ** 2, total) + end_shunt_pu, -np.append(series / tap.conj(), series / tap)


def _build_dc_lines(
    network: TransmissionNetwork, is_selected: BoolArray, to_bus: sparse.csc_array
) -> tuple[FloatArray, sparse.sparray, FloatArray, IntegerArray]:
    """Return the bounds of the DC variables, their injection at each selected bus, and its constant loss in MW.

    Also return the ``VoltageDependentLimits.source`` of each variable Q.
    """
    if (lines := network.dc_lines) is None:
        return np.empty((2, 0)), to_bus[:, :0], np.zeros(to_bus.shape[0]), np.empty(0, np.int64)
    rows = np.flatnonzero(lines.in_service & (is_selected[lines.from_index] | is_selected[lines.to_index]))
    from_bus, far_bus = to_bus[:, lines.from_index[rows]], to_bus[:, lines.to_index[rows]]
    loss_mw, gain = lines.loss_mw[rows], 1 - lines.loss_per_mw[rows]
    p_limits = np.array([lines.p_min_mw[rows], lines.p_max_mw[rows]])
    q_limits = [lines.q_min_mvar[rows].T.ravel(), lines.q_max_mvar[rows].T.ravel()]
    limits = np.hstack([np.where(p_limits < 0, (p_limits + loss_mw) / gain, p_limits), q_limits])
    injection = sparse.hstack([far_bus.multiply(gain) - from_bus, 1j * from_bus, 1j * far_bus])
    converters = len(network.generators.bus_index) + np.append(rows, len(lines.from_index) + rows)
    return limits, injection, far_bus @ loss_mw, converters
