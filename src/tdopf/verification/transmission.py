"""The equations, limits and cost of the transmission network, evaluated at a published point."""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import select_undiminished_rating
from tdopf.model.result import Columns
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Branches, CostCurves, DcLines, Generators, TransmissionNetwork
from tdopf.model.voltage_changes import find_change_limits
from tdopf.verification.findings import TOLERANCE_PU, Elements, Findings
from tdopf.verification.shortage import record_overloads

_DEGREES_PER_RADIAN = 180 / np.pi


def compute_branch_flows(
    network: TransmissionNetwork, solution: TransmissionSolution
) -> tuple[ComplexArray, ComplexArray]:
    """Return the MVA into the from end and the to end of each branch: an ideal transformer, then a pi section."""
    branches, active = network.branches, network.branches.in_service
    voltage = solution.voltage_pu * np.exp(1j * np.radians(solution.angle_deg))
    ratio = branches.tap_ratio[active] * np.exp(1j * np.radians(branches.shift_deg[active]))
    near, far = voltage[branches.from_index[active]] / ratio, voltage[branches.to_index[active]]
    series_current = (near - far) / (branches.resistance_pu[active] + 1j * branches.reactance_pu[active])
    end_admittance = 0.5j * branches.charging_pu[active]
    flows = np.zeros((2, len(active)), complex)
    flows[0, active] = network.base_mva * near * np.conj(end_admittance * near + series_current)
    flows[1, active] = network.base_mva * far * np.conj(end_admittance * far - series_current)
    if branches.end_shunt_pu is not None:
        magnitude = solution.voltage_pu[np.array([branches.from_index[active], branches.to_index[active]])]
        flows[:, active] += network.base_mva * magnitude**2 * np.conj(branches.end_shunt_pu[active].T)
    return flows[0], flows[1]


def compute_transmission_cost(network: TransmissionNetwork, solution: TransmissionSolution) -> float:
    """Return the cost in $/h of the generators, their reserve awards and the DC lines in service."""
    generators = network.generators
    costs = evaluate_cost_curves(generators.active_cost, solution.generator_p_mw)
    if generators.reactive_cost is not None:
        costs += evaluate_cost_curves(generators.reactive_cost, solution.generator_q_mvar)
    if network.reserves is not None and solution.reserve_mw is not None:
        costs += network.reserves.cost_per_mwh * solution.reserve_mw
    cost = float(costs[generators.in_service].sum())
    if (lines := network.dc_lines) is not None:
        cost += float(evaluate_cost_curves(lines.cost, _get_dc_line_power(solution)[0])[lines.in_service].sum())
    return cost


def _get_dc_line_power(solution: TransmissionSolution) -> FloatArray:
    assert solution.dc_line_power is not None
    return solution.dc_line_power.T


def evaluate_cost_curves(curves: CostCurves, power: FloatArray) -> FloatArray:
    owner = curves.segment_owner
    envelope = np.zeros(len(power))
    envelope[owner] = -np.inf
    np.maximum.at(envelope, owner, curves.segment_slope * power[owner] + curves.segment_intercept)
    return np.polynomial.polynomial.polyval(power, curves.polynomial.T, tensor=False) + envelope


def check_transmission(
    findings: Findings,
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    feeder_bus: IntegerArray,
    policy: ShortagePolicy | None = None,
) -> Columns | None:
    """Check the balances and limits, with feeder ``k`` drawing its boundary power at bus index ``feeder_bus[k]``.

    Return the overloads that ``policy`` prices, if any. ``check_bus_shedding`` checks the amounts of shed load.
    """
    flows = compute_branch_flows(network, solution)
    _check_buses(findings, network, solution, feeder_bus, flows)
    _check_generators(findings, network, solution)
    _check_reactive_capability(findings, network.generators, solution, network.base_mva)
    _check_units(findings, network.generators, solution.generator_p_mw, network.base_mva)
    overloads = _check_branches(findings, network.branches, solution, flows, network.base_mva, policy)
    if network.dc_lines is not None:
        _check_dc_lines(findings, network.dc_lines, _get_dc_line_power(solution), network.base_mva)
        _check_converter_currents(findings, network.dc_lines, solution, network.base_mva)
    return overloads


def _check_buses(
    findings: Findings,
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    feeder_bus: IntegerArray,
    flows: tuple[ComplexArray, ComplexArray],
) -> None:
    buses, active = network.buses, network.buses.in_service
    served_mva = buses.load_mw + 1j * buses.load_mvar - (0 if solution.shed_mva is None else solution.shed_mva)
    mismatch = served_mva + (buses.shunt_mw - 1j * buses.shunt_mvar) * solution.voltage_pu**2
    np.add.at(mismatch, network.branches.from_index, flows[0])
    np.add.at(mismatch, network.branches.to_index, flows[1])
    np.add.at(mismatch, feeder_bus, solution.boundary_p_mw + 1j * solution.boundary_q_mvar)
    np.subtract.at(mismatch, network.generators.bus_index, solution.generator_p_mw + 1j * solution.generator_q_mvar)
    if network.dc_lines is not None:
        p_from, p_to, q_from, q_to = _get_dc_line_power(solution)
        np.add.at(mismatch, network.dc_lines.from_index, p_from - 1j * q_from)
        np.subtract.at(mismatch, network.dc_lines.to_index, p_to + 1j * q_to)

    names = Elements(buses.number[active], "bus.")
    findings.check_errors(names, "p_balance", mismatch.real[active], TOLERANCE_PU * network.base_mva, "MW")
    findings.check_errors(names, "q_balance", mismatch.imag[active], TOLERANCE_PU * network.base_mva, "Mvar")
    limits_pu, is_change = (
        np.array([np.maximum(buses.voltage_min_pu, 0.0), buses.voltage_max_pu]),
        find_change_limits(buses),
    )
    for quantity, is_selected in (("voltage", ~is_change), ("voltage_change", is_change)):
        lowest_pu, highest_pu = np.where(is_selected, limits_pu, [[-np.inf], [np.inf]]).compress(active, axis=1)
        findings.check_bounds(names, quantity, solution.voltage_pu[active], (lowest_pu, highest_pu), "pu")

    names = Elements(buses.number, "bus.")
    findings.check_errors(names, "out_of_service", solution.voltage_pu * ~active, TOLERANCE_PU, "pu")
    reference_angle = solution.angle_deg * buses.is_reference
    findings.check_errors(names, "reference_angle", reference_angle, TOLERANCE_PU * _DEGREES_PER_RADIAN, "deg")


def _check_generators(findings: Findings, network: TransmissionNetwork, solution: TransmissionSolution) -> None:
    generators, active, base = network.generators, network.generators.in_service, network.base_mva
    names, inactive_names = Elements(np.flatnonzero(active) + 1, "gen."), Elements(np.flatnonzero(~active) + 1, "gen.")
    # A limit of Q that the polygon implies is omitted, so that only one of the two is listed as binding.
    lowest, highest = _evaluate_polygons(generators, solution.generator_p_mw)
    q_min_mvar = np.where(lowest >= generators.q_min_mvar, -np.inf, generators.q_min_mvar)
    q_max_mvar = np.where(highest <= generators.q_max_mvar, np.inf, generators.q_max_mvar)
    if generators.nominal_q_mvar is not None and generators.q_voltage_exponent is not None:
        factor = np.where(active, solution.voltage_pu[generators.bus_index], 1.0) ** generators.q_voltage_exponent
        q_min_mvar = np.maximum(q_min_mvar, factor * generators.nominal_q_mvar[:, 0])
        q_max_mvar = np.minimum(q_max_mvar, factor * generators.nominal_q_mvar[:, 1])
    if generators.curve_points:
        bounds = (lowest[active], highest[active])
        findings.check_bounds(names, "capability", solution.generator_q_mvar[active], bounds, "Mvar", base=base)
    for quantity, value, lower, upper, unit in (
        ("p", solution.generator_p_mw, generators.p_min_mw, generators.p_max_mw, "MW"),
        ("q", solution.generator_q_mvar, q_min_mvar, q_max_mvar, "Mvar"),
    ):
        findings.check_bounds(names, quantity, value[active], (lower[active], upper[active]), unit, base=base)
        findings.check_errors(inactive_names, "out_of_service", value[~active], TOLERANCE_PU * base, unit)


def _evaluate_polygons(generators: Generators, p_mw: FloatArray) -> FloatArray:
    """Return [(minimum, maximum), generator]: the Mvar that ``curve_points`` allow at ``p_mw``."""
    limits = np.outer([-np.inf, np.inf], np.ones(len(p_mw)))
    for row, points in (generators.curve_points or {}).items():
        limits[:, row] = [np.interp(p_mw[row], points[:, 0], side) for side in points.T[1:]]
    return limits


def _check_units(findings: Findings, generators: Generators, p_mw: FloatArray, base_mva: float) -> None:
    """A unit has the name of its first machine in service. Its range yields only to the sum of the machines' own."""
    table = []
    for unit in generators.unit_ranges or ():
        if len(rows := unit.generator_index[generators.in_service[unit.generator_index]]):
            lower, upper = unit.p_min_mw, unit.p_max_mw
            if len(rows) < len(unit.generator_index):  # An island was shut down.
                lower, upper = min(lower, generators.p_max_mw[rows].sum()), max(upper, generators.p_min_mw[rows].sum())
            table.append((rows[0] + 1, p_mw[rows].sum(), lower, upper))
    number, total_mw, lowest_mw, highest_mw = np.reshape(table, (-1, 4)).T
    names = Elements(number.astype(np.int64), "gen.")
    findings.check_bounds(names, "unit_p", total_mw, (lowest_mw, highest_mw), "MW", base=base_mva)


def _check_reactive_capability(
    findings: Findings, generators: Generators, solution: TransmissionSolution, base_mva: float
) -> None:
    p_mw, q_mvar = solution.generator_p_mw, solution.generator_q_mvar
    if (curve := generators.capability_curve) is not None:
        rows = np.flatnonzero(generators.in_service & (curve[:, 0] != curve[:, 1]))
        first_mw, second_mw, first_min, first_max, second_min, second_max = curve[rows].T
        fraction = (p_mw[rows] - first_mw) / (second_mw - first_mw)
        bounds = (first_min + fraction * (second_min - first_min), first_max + fraction * (second_max - first_max))
        findings.check_bounds(Elements(rows + 1, "gen."), "capability", q_mvar[rows], bounds, "Mvar", base=base_mva)
    if generators.q_per_p is not None:
        rows = np.flatnonzero(generators.in_service & ~np.isnan(generators.q_per_p))
        error = q_mvar[rows] - generators.q_per_p[rows] * p_mw[rows]
        findings.check_errors(Elements(rows + 1, "gen."), "power_factor", error, TOLERANCE_PU * base_mva, "Mvar")


def _check_dc_lines(findings: Findings, lines: DcLines, power: FloatArray, base_mva: float) -> None:
    active, tolerance = lines.in_service, TOLERANCE_PU * base_mva
    names, inactive_names = (Elements(np.flatnonzero(rows) + 1, "dcline.") for rows in (active, ~active))
    findings.check_errors(inactive_names, "out_of_service", np.abs(power[:, ~active]).max(axis=0), tolerance, "MVA")
    p_from, p_to, q_from, q_to = power[:, active]
    loss = lines.loss_mw[active] + lines.loss_per_mw[active] * p_from
    findings.check_errors(names, "losses", p_from - p_to - loss, tolerance, "MW")
    lower, upper = lines.p_min_mw[active], lines.p_max_mw[active]
    for quantity, value, bounds, unit in (
        ("p_from", p_from, (np.where(lower >= 0, lower, -np.inf), np.where(upper >= 0, upper, np.inf)), "MW"),
        ("p_to", p_to, (np.where(lower < 0, lower, -np.inf), np.where(upper < 0, upper, np.inf)), "MW"),
        ("q_from", q_from, (lines.q_min_mvar[active, 0], lines.q_max_mvar[active, 0]), "Mvar"),
        ("q_to", q_to, (lines.q_min_mvar[active, 1], lines.q_max_mvar[active, 1]), "Mvar"),
    ):
        findings.check_bounds(names, quantity, value, bounds, unit, base=base_mva)


def _check_converter_currents(
    findings: Findings, lines: DcLines, solution: TransmissionSolution, base_mva: float
) -> None:
    if lines.max_mva_per_pu is None:
        return
    power_mva = np.hypot(*_get_dc_line_power(solution).reshape(2, 2, -1))
    for end, (name, bus_index) in enumerate([("from", lines.from_index), ("to", lines.to_index)]):
        rows = np.flatnonzero(lines.in_service & np.isfinite(lines.max_mva_per_pu[:, end]))
        bounds = (None, lines.max_mva_per_pu[rows, end] * solution.voltage_pu[bus_index[rows]])
        names = Elements(rows + 1, "dcline.")
        findings.check_bounds(names, f"apparent_power_{name}", power_mva[end, rows], bounds, "MVA", base=base_mva)


def _check_branches(
    findings: Findings,
    branches: Branches,
    solution: TransmissionSolution,
    flows: tuple[ComplexArray, ComplexArray],
    base_mva: float,
    policy: ShortagePolicy | None,
) -> Columns | None:
    active, overloads = branches.in_service, None
    names = Elements(np.flatnonzero(active) + 1, "branch.")
    flow_mva, limit_mva = np.abs(flows)[:, active], _compute_end_limits(branches, solution.voltage_pu)
    if policy is not None and policy.branch_overload_price_per_mvah is not None:
        emergency = select_undiminished_rating(branches, policy.overload_rating)
        emergency_mva = _compute_end_limits(emergency, solution.voltage_pu)
        limit_mva, overloads = record_overloads(findings, names, flow_mva, limit_mva, emergency_mva, base_mva)
    worst = (flow_mva - limit_mva).argmax(axis=0), np.arange(active.sum())  # The end with the smaller margin.
    findings.check_bounds(names, "apparent_power", flow_mva[worst], (None, limit_mva[worst]), "MVA", base=base_mva)
    difference = (solution.angle_deg[branches.from_index] - solution.angle_deg[branches.to_index])[active]
    bounds = (branches.angle_min_deg[active], branches.angle_max_deg[active])
    findings.check_bounds(names, "angle_difference", difference, bounds, "deg", base=_DEGREES_PER_RADIAN)
    return overloads


def _compute_end_limits(branches: Branches, voltage_pu: FloatArray) -> FloatArray:
    """Return [end, branch in service]: the MVA that the limits of apparent power and of current allow."""
    active = branches.in_service
    limit_mva = np.tile(branches.rating_mva[active], (2, 1))
    if branches.max_mva_per_pu is None:
        return limit_mva
    end_pu = voltage_pu[np.array([branches.from_index[active], branches.to_index[active]])]
    return np.fmin(limit_mva, branches.max_mva_per_pu[active].T * end_pu)
