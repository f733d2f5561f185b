"""One feeder of the oracle, in rectangular voltages and currents.

Every line and the source have their series current as a variable, so a switch of 1e-8 pu costs no accuracy.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spsolve

from tdopf.model.affected_loads import AffectedLoads
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.ratings import compute_conductor_mva, scale_ratings
from testbed.oracle.excesses import add_limit_groups, list_limit_groups
from testbed.oracle.loads import compute_port_current, define_load_current, define_served_load_current
from testbed.oracle.program import SQUARE, SQUARED_MAGNITUDE, Program, define_function, scale_rows

_REGION_OVERLAP = 1e-7  # Leaves an interior where a voltage limit coincides with a load's edge.
_PORT_CURRENT = define_function("port_current", 4, 0, compute_port_current)
_SOURCE_POWER = define_function("source_power", 3, 0, lambda voltage, p, q: [voltage * p, voltage * q])


class FeederModel:
    """``program`` has the variable group ``boundary``: the transmission bus's voltage, and the draw in MW and Mvar."""

    def __init__(self, feeder, conditions, edge_width_pu=1e-3, pricing=None, load_origin=None, shortage=None):
        """With ``pricing``, a ``PricedLimits``, the voltage and current limits are ``limit_groups``.

        ``load_origin`` holds node voltages and an offset. Each load port then keeps the formula of its voltage there
        plus that offset, and stays within that formula's range, extended to that voltage.
        Under the policy ``shortage``, the variable ``shed`` is the fraction of every consuming load that is shed.
        """
        scale = conditions.rating_scale
        self._circuit = circuit = feeder.circuit if scale is None else scale_ratings(feeder.circuit, scale)
        self._conditions = conditions
        node_count, conductor_count = len(circuit.nodes.name), len(circuit.lines.from_node)
        state_count, der_count = node_count + conductor_count + len(circuit.source.node), len(circuit.ders.name)
        limit_count = 2 * len(circuit.voltage_limits.port) + 2 * conductor_count + len(circuit.elements.rated.max_amps)
        excess_count = limit_count if pricing else 0
        self.program = Program(
            boundary=3,
            real=state_count,
            imaginary=state_count,
            p=der_count,
            q=der_count,
            discharge=0 if conditions.der_discharge_premium_per_mwh is None else der_count,
            excess=excess_count,
            shed=int(bool(shortage)),
        )
        variables = self.program.variables
        self.shed_cost = shortage.lost_load_price_per_mwh * conditions.load_kw.clip(0).sum() / 1000 if shortage else 0.0
        self.program.bound_variables("shed", 0, 1)
        self.program.add_cost(self.shed_cost, variables["shed"])
        state = variables["real"] + 1j * variables["imaginary"]
        self.voltage = state[:node_count]
        series_current, source_current = state[node_count:][:conductor_count], state[node_count + conductor_count :]
        self._node_rows = sparse.eye_array(node_count + 1, node_count, format="csr")  # GROUND selects the empty row.

        lines, source = circuit.lines, circuit.source
        end_admittance = _assemble_blocks(lines.offset, lines.end_admittance)
        element_admittance = _assemble_blocks(circuit.elements.offset, _apply_device_settings(circuit, conditions))
        ratio = circuit.nodes.base_kv[lines.to_node] / circuit.nodes.base_kv[lines.from_node]
        to_voltage = scale_rows(ratio, self.voltage[lines.to_node])
        line_limit = np.repeat(lines.current_max_pu, np.diff(lines.offset))
        # Without shunt admittance both ends carry one current, and a repeated constraint would be degenerate.
        to_end_limit = np.where(abs(end_admittance).sum(axis=1) > 0, ratio * line_limit, np.inf)
        terminal_node = np.concatenate([lines.from_node, lines.to_node, circuit.elements.node])
        terminal_current = sparse.vstack(
            [
                end_admittance @ self.voltage[lines.from_node] + series_current,
                scale_rows(ratio, end_admittance @ to_voltage - series_current),
                element_admittance @ self.voltage[circuit.elements.node],
            ],
            format="csr",
        )
        outflow = self._node_rows[terminal_node].T @ terminal_current - self._node_rows[source.node].T @ source_current
        magnitude = feeder.source_ratio * variables["boundary"][[0]]
        line_drop = _assemble_blocks(lines.offset, lines.impedance) @ series_current
        source_drop = sparse.csr_array(source.impedance) @ source_current
        voltage_laws = sparse.vstack(
            [
                to_voltage + line_drop - self.voltage[lines.from_node],
                self.voltage[source.node] + source_drop - sparse.csr_array(source.phasor[:, None]) @ magnitude,
            ]
        )
        load_current, linearized_load_current = self._add_loads(edge_width_pu, load_origin)
        self.program.add_constraints(outflow, load_current, -self._add_ders())
        self.program.add_constraints(voltage_laws)
        unit_draw = sparse.csr_array(source.phasor[None]) @ source_current.conj()
        draw = self.program.apply_function(_SOURCE_POWER, [magnitude, unit_draw.real, unit_draw.imag])
        self.program.add_constraints(sparse.vstack(draw), -variables["boundary"][1:])

        limits = circuit.voltage_limits
        port_voltage = self._build_port_matrix(limits.port) @ self.voltage
        bounds = np.broadcast_to(compute_voltage_bounds(conditions), (2, len(limits.port)))
        rated_amps = _assemble_rated_rows(circuit, conditions) @ self.voltage
        currents = sparse.vstack([terminal_current[: 2 * conductor_count], rated_amps], format="csr")
        ratings = conditions.ampacity_scale * np.concatenate(
            [line_limit, to_end_limit, circuit.elements.rated.max_amps]
        )
        if pricing:
            # Each end of a conductor has half of its MVA.
            from_end_mva = line_limit * np.where(np.isinf(to_end_limit), 2, 1)
            mva = np.concatenate([from_end_mva, line_limit, compute_conductor_mva(circuit)[len(lines.name) :]]) / 2
            rows, voltages = np.flatnonzero(np.isfinite(ratings)), scale_rows(1 / limits.nominal_pu, port_voltage)
            loadings, mva = scale_rows(1 / ratings[rows], currents[rows]), conditions.ampacity_scale * mva[rows]
            affected_mw = AffectedLoads(circuit).compute_amounts(conditions.load_kw)
            self.limit_groups = list_limit_groups(pricing.limits, voltages, bounds, affected_mw, loadings, mva)
            self.excess_weights = add_limit_groups(self.program, self.limit_groups, pricing)
        else:
            self.limit_groups, self.excess_weights = [], np.empty(0)
            self._limit_magnitudes(port_voltage, limits.nominal_pu, *bounds**2)
            self._limit_magnitudes(currents, ratings)
        self._voltage_laws = sparse.csr_array(voltage_laws)

        # Start from the solution at a bus voltage of 1 with the loads as admittances.
        equations = sparse.vstack([outflow + linearized_load_current, voltage_laws], format="csc")
        start = spsolve(equations[:, variables["real"].indices], -equations[:, [0]].toarray())
        self.program.bound_variables("real", -np.inf, np.inf, start.real)
        self.program.bound_variables("imaginary", -np.inf, np.inf, start.imag)
        (start_draw,) = feeder.source_ratio * unit_draw @ self.program.start
        self.program.bound_variables("boundary", -np.inf, np.inf, [1, start_draw.real, start_draw.imag])

    def compute_variables(self, solution, boundary):
        """Return the variables at a ``FeederSolution`` and its three ``boundary`` values."""
        variables, power = self.program.variables, self.der_power_mva
        real, imaginary, count = variables["real"], variables["imaginary"], len(solution.voltage_pu)
        x = variables["boundary"].T @ boundary + (self.voltage.conj().T @ solution.voltage_pu).real
        currents = spsolve((self._voltage_laws @ real[count:].T).tocsc(), -self._voltage_laws @ x)
        x += real[count:].T @ currents.real + imaginary[count:].T @ currents.imag
        unit_kva = 1000 * power.real.sum(axis=1)
        x += variables["p"].T @ (solution.der_p_kw / unit_kva) + variables["q"].T @ (solution.der_q_kvar / unit_kva)
        excesses = np.concatenate([[], *(group.compute_excesses(x) for group in self.limit_groups)])
        return x + variables["excess"][: len(excesses)].T @ (excesses * (self.excess_weights[: len(excesses)] > 0))

    def _build_port_matrix(self, port):
        return self._node_rows[port[:, 0]] - self._node_rows[port[:, 1]]

    def _limit_magnitudes(self, phasors, base, squared_min=-np.inf, squared_max=1.0):
        limited = np.flatnonzero(np.isfinite(base))
        relative = scale_rows(1 / base[limited], phasors[limited])
        (squared,) = self.program.apply_function(SQUARED_MAGNITUDE, [relative.real, relative.imag])
        return self.program.add_constraints(squared, lower=squared_min, upper=squared_max)

    def _add_loads(self, edge_width_pu, load_origin):
        """Return the current that the loads draw from each node, and the same for constant admittances."""
        loads, port_counts = self._circuit.loads, np.diff(self._circuit.loads.offset)
        owner = np.repeat(np.arange(len(port_counts)), port_counts)
        power = (self._conditions.load_kw + 1j * self._conditions.load_kvar) / port_counts / 1000
        edges = [np.full(len(power), edge_width_pu), loads.vlow_pu, loads.vmin_pu, loads.vmax_pu]
        parameters = np.column_stack([power.real, power.imag, loads.rated_voltage_pu, *edges, loads.parameters])
        ports = self._build_port_matrix(loads.port)
        voltage = ports @ self.voltage
        region_voltage_pu = 0.0
        if load_origin:
            origin_pu = _compute_load_voltages_pu(loads, load_origin[0])
            region_voltage_pu = origin_pu + load_origin[1]
            ends = np.array([0 * loads.vmin_pu, loads.vmin_pu, loads.vmax_pu, np.inf + loads.vmax_pu])
            region = (region_voltage_pu > ends[1:3, owner]).sum(axis=0)
            lower, upper = np.minimum(ends[region, owner], origin_pu), np.maximum(ends[region + 1, owner], origin_pu)
            bounds = lower**2 - _REGION_OVERLAP, upper**2 + _REGION_OVERLAP
            self._limit_magnitudes(voltage, loads.rated_voltage_pu[owner], *bounds)
        parameters = np.insert(parameters[owner], 3, region_voltage_pu, axis=1)
        currents = [sparse.csr_array(self.voltage.shape)]
        for model in np.unique(loads.model).tolist():
            rows = np.flatnonzero(loads.model[owner] == model)
            inputs = [voltage[rows].real, voltage[rows].imag]
            function, shed = define_load_current(model), self.program.variables["shed"]
            if shed.shape[0]:
                fractions = scale_rows(1.0 * (power.real[owner[rows]] > 0), shed[np.zeros(len(rows), int)])
                function, inputs = define_served_load_current(model), [*inputs, fractions]
            real, imaginary = self.program.apply_function(function, inputs, parameters[rows].T)
            currents.append(ports[rows].T @ (real + 1j * imaginary))
        admittance = power.conj() / loads.rated_voltage_pu**2
        return self.program.sum_expressions(*currents), ports.T @ scale_rows(admittance[owner], voltage)

    def _add_ders(self):
        """Add the DERs' limits and costs, and return the current that they deliver to each node."""
        program, ders, conditions = self.program, self._circuit.ders, self._conditions
        bounds = np.array(
            [conditions.der_p_min_kw, conditions.der_p_max_kw, conditions.der_q_min_kvar, conditions.der_q_max_kvar]
        )
        bounds = np.clip(bounds, -ders.rating_kva, ders.rating_kva)
        corner_kva = np.hypot(np.abs(bounds[:2]).max(axis=0), np.abs(bounds[2:]).max(axis=0))
        unit_kva = np.where((corner_kva > 0) & np.isfinite(corner_kva), corner_kva, 1)
        program.bound_variables("p", *bounds[:2] / unit_kva)
        program.bound_variables("q", *bounds[2:] / unit_kva)
        self.der_power_mva = power = scale_rows(unit_kva / 1000, program.variables["p"] + 1j * program.variables["q"])
        self._limit_magnitudes(power, np.where(corner_kva > ders.rating_kva, ders.rating_kva / 1000, np.inf))
        program.add_cost(conditions.der_cost_per_mwh, power.real)
        program.add_cost(conditions.der_cost_per_mw2h, *program.apply_function(SQUARE, [power.real]))

        if (premium := conditions.der_discharge_premium_per_mwh) is not None:
            program.bound_variables("discharge", 0, 2)
            program.add_constraints(program.variables["discharge"] - program.variables["p"], upper=np.inf)
            program.add_cost(premium * unit_kva / 1000, program.variables["discharge"])

        port_counts = np.diff(ders.offset)
        share = scale_rows(1 / port_counts, power)[np.repeat(np.arange(len(port_counts)), port_counts)]
        ports = self._build_port_matrix(ders.port)
        sequence = np.exp(-2j * np.pi / 3 * np.arange(3))
        blocks = [
            np.outer(sequence, sequence.conj()) / 3 if is_balanced else np.eye(count)
            for count, is_balanced in zip(port_counts, ders.is_balanced, strict=True)
        ]
        projector = _assemble_blocks(ders.offset, np.concatenate([[], *blocks], axis=None))
        voltage = projector @ ports @ self.voltage
        real, imaginary = program.apply_function(_PORT_CURRENT, [voltage.real, voltage.imag, share.real, share.imag])
        return ports.T @ (real + 1j * imaginary)


def _compute_load_voltages_pu(loads, voltage_pu):
    """Return the voltage magnitude of each load port, over its rated voltage."""
    rated_voltage_pu = np.repeat(loads.rated_voltage_pu, np.diff(loads.offset))
    return np.abs(np.append(voltage_pu, 0)[loads.port] @ [1, -1]) / rated_voltage_pu


def compute_edge_distance_pu(loads, voltage_pu):
    """Return the least distance of a load's voltage from ``vminpu`` or ``vmaxpu``; model 2 has no edges."""
    owner = np.repeat(np.arange(len(loads.model)), np.diff(loads.offset))
    distance = np.abs(_compute_load_voltages_pu(loads, voltage_pu) - [loads.vmin_pu[owner], loads.vmax_pu[owner]])
    return distance[:, loads.model[owner] != 2].min(initial=np.inf)


def _assemble_blocks(offset, entries):
    """Return the block-diagonal matrix of concatenated row-major square blocks."""
    sizes = np.diff(offset)
    row_sizes = np.repeat(sizes, sizes)
    row_starts = np.concatenate([[0], row_sizes.cumsum()])
    columns = np.arange(len(entries)) + np.repeat(np.repeat(offset[:-1], sizes) - row_starts[:-1], row_sizes)
    return sparse.csr_array((entries, columns, row_starts), shape=(offset[-1], offset[-1]))


def _assemble_rated_rows(circuit, conditions):
    """Return the matrix from the node voltages to the rated currents in amperes."""
    elements, rated = circuit.elements, circuit.elements.rated
    nodes = [elements.node[elements.offset[index] : elements.offset[index + 1]] for index in rated.element_index]
    sizes = np.array([len(each) for each in nodes], int)
    entries = rated.admittance.copy()
    for regulator, tap in zip(circuit.regulators, conditions.device_setting, strict=False):
        rows = np.tensordot(tap ** -np.arange(3), regulator.rated_terms, 1)
        entries[rated.element_index.repeat(sizes) == regulator.element_index] = rows.ravel()
    columns, shape = np.concatenate([elements.node[:0], *nodes]), (len(nodes), len(circuit.nodes.name))
    return sparse.csr_array((entries, columns, np.append(0, sizes.cumsum())), shape=shape)


def _apply_device_settings(circuit, conditions):
    entries = circuit.elements.admittance.copy()
    blocks = np.split(entries, (np.diff(circuit.elements.offset) ** 2).cumsum())
    taps, steps = np.split(conditions.device_setting, [len(circuit.regulators)])
    for regulator, tap in zip(circuit.regulators, taps, strict=True):
        blocks[regulator.element_index][:] = np.tensordot(tap ** -np.arange(3), regulator.admittance_terms, 1).ravel()
    for capacitor, step_count in zip(circuit.capacitors, steps, strict=True):
        blocks[capacitor.element_index][:] = capacitor.admittance_by_setting[round(step_count)].ravel()
    return entries
