"""The engine's solutions of a model, and the comparison of the converted circuit with them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.ders import DER_KINDS, INVERTER_GENERATOR_MODEL, find_balanced_ders
from tdopf.formats.opendss.devices import select_controlled
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch, Engine, is_terminal_open
from tdopf.formats.opendss.generator_switches import list_closed_generators, reset_switch_flags
from tdopf.formats.opendss.open_loads import list_open_loads
from tdopf.formats.opendss.primitives import OPEN_CONDUCTOR_SIEMENS
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.session import open_singular_capacitors, run_command
from tdopf.formats.opendss.setpoints import (
    CONSTANT_IMPEDANCE_LOADS,
    SOLVE_AS_WRITTEN,
    SOLVE_WITHOUT_CONTROLS,
    format_constant_power,
)
from tdopf.formats.opendss.switches import find_isolated_capacitors
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import ComplexArray, FloatArray, compute_offsets
from tdopf.model.circuit import GROUND, Circuit, Lines
from tdopf.model.errors import InputError
from tdopf.model.grid import FeederConditions
from tdopf.model.grounding import find_floating_nodes
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow

# A correct conversion differs from the engine by 1e-9 pu, plus the engine's own rounding error on very stiff lines.
_MAX_VOLTAGE_DIFFERENCE_PU = 1e-6
_ROUNDING_PER_ADMITTANCE = 1e-15
_MAX_ROUNDING_PU = 1e-3

_ZERO_POWER = {
    "load": "kw=0 kvar=0",
    "generator": "kw=0 kvar=0",
    "pvsystem": "irradiance=0 kvar=0",
    "storage": "%idlingkw=0 kw=0 kvar=0",
}

DIVERGENCE_PROBLEM = "the engine's power flow does not converge on the model as written"


class ReferenceStatus(NamedTuple):
    has_settled: bool  # The controls stopped acting.
    has_converged: bool  # By the engine's own test, which rounding error alone can fail.
    open_names: tuple[str, ...]  # The loads and DERs whose terminal is open.
    closed_generator_names: tuple[str, ...]  # See generator_switches.py.
    isolated_capacitor_names: tuple[str, ...]


def solve_reference(engine: Engine, script: Script, source_scale: float = 1.0) -> ReferenceStatus:
    """Let the controls act, then solve tightly with the controls off and the DERs at constant power.

    ``source_scale`` multiplies the source voltage after the controls have acted.
    """
    open_singular_capacitors(engine)
    closed_names = list_closed_generators(engine, script)
    reset_switch_flags(engine, closed_names)
    open_load_names = set(list_open_loads(engine))
    has_settled = run_command(engine, SOLVE_AS_WRITTEN)
    if open_load_names.difference(list_open_loads(engine)):  # A control closed a load that this solution excluded.
        reset_switch_flags(engine, closed_names)
        has_settled = run_command(engine, SOLVE_AS_WRITTEN)
    isolated_names = find_isolated_capacitors(engine, script, select_controlled(engine, "capacitor"))
    for name in isolated_names:  # Its CapControl may have closed the terminal that it shares with the open device.
        engine.run_command(f"open {quote_text(name)} 1")
    generators = engine.get_batch("generator")
    balanced_names = generators.select_objects(find_balanced_ders(generators)).get_names()
    for class_name in DER_KINDS:
        if engine.get_batch(class_name):
            engine.run_command(format_constant_power(class_name))
    for name in balanced_names:  # With the lowered vminpu, this model is at constant power too.
        engine.run_command(f"edit {quote_text(name)} model={INVERTER_GENERATOR_MODEL}")
    if engine.get_batch("load") and engine.has_admittance_loads():
        engine.run_command(CONSTANT_IMPEDANCE_LOADS)
    open_names = _zero_open_elements(engine)
    reset_switch_flags(engine, [name for name in (*closed_names, *open_names) if name.startswith("generator.")])
    if source_scale != 1:
        engine.run_command(f"batchedit vsource..* pu={source_scale * engine.get_batch('vsource').get_floats('pu')[0]}")
    engine.run_command(SOLVE_WITHOUT_CONTROLS)
    return ReferenceStatus(has_settled, engine.has_converged(), open_names, closed_names, isolated_names)


def _zero_open_elements(engine: Engine) -> tuple[str, ...]:
    """Replace each open terminal of a load or DER, which the engine mishandles, with zero power. Return their names."""
    open_names, problems = [], []
    for class_name, properties in _ZERO_POWER.items():
        batch = engine.get_batch(class_name)
        batch = Batch(class_name, [handle for handle in batch.handles if is_terminal_open(handle, 1)])
        for name, handle, phase_count in zip(
            batch.get_names(), batch.handles, batch.get_integers("phases"), strict=True
        ):
            count = sum(is_terminal_open(handle, 1, phase) for phase in range(1, phase_count + 1))
            if count < phase_count:
                conductors = f"{count} of its {phase_count} phases are" if count else "only its neutral is"
                problems.append(f"{name}: {conductors} open; open all of its phases or none of its conductors")
            engine.run_command(f"close {quote_text(name)} 1")
            engine.run_command(f"edit {quote_text(name)} {properties}")
            open_names.append(name)
    if problems:
        raise InputError(*problems)
    return tuple(open_names)


def solve_no_load(engine: Engine, shunts: Sequence[tuple[int, int, complex]] = ()) -> ComplexArray:
    """Return the node volts without loads, DERs and shunt capacitors. This overwrites the engine's voltage bases.

    Each of ``shunts`` adds an admittance, in siemens, between two nodes of a bus. The engine omits a reactor within one
    bus, which may be what grounds a neutral, so lines stand in for both.
    """
    reactors = engine.get_batch("reactor")
    reactors = reactors.select_objects(reactors.get_integers("conn") == WYE_CONNECTION)
    node_names, shunts = engine.get_node_names() if reactors or shunts else [], list(shunts)
    for reactor in map(reactors.select_object, range(len(reactors))):
        nodes = reactor.get_nodes()
        buses = {node_names[node].rpartition(".")[0] for node in nodes if node != GROUND}
        diagonal = reactor.get_admittances()[:: len(nodes) + 1].reshape(2, -1)
        for ends, siemens in zip(nodes.reshape(2, -1).T, diagonal.T, strict=True):
            if len(buses) == 1 and ends.max() != GROUND and np.abs(siemens).min() > OPEN_CONDUCTOR_SIEMENS:
                shunts.append((ends[0], ends[1], siemens[0]))
    first_index = engine.get_object_count("line")
    line_names = [f"line.tdopf_no_load_{first_index + index}" for index in range(len(shunts))]
    for name, (*port, admittance) in zip(line_names, shunts, strict=True):
        bus, ohms = node_names[max(port)].rpartition(".")[0], complex(1 / admittance)
        first, second = (quote_text(f"{bus}.0" if end == GROUND else node_names[end]) for end in port)
        engine.run_command(f"new {name} phases=1 bus1={first} bus2={second} r1={ohms.real} x1={ohms.imag} c1=0")
    engine.run_command("calcvoltagebases")
    volts = engine.get_node_voltages()
    for name in line_names:
        engine.run_command(f"disable {name}")
    return volts


def _estimate_engine_rounding(lines: Lines) -> float:
    """Bound the voltage error of the engine's nodal solution, which grows with the sum of the line admittances."""
    self_impedance = np.abs(lines.impedance[compute_offsets(np.diff(lines.offset) ** 2)[:-1]])
    return min(float((_ROUNDING_PER_ADMITTANCE / self_impedance).sum()), _MAX_ROUNDING_PU)


def _remove_common_modes(correction_pu: ComplexArray, base_kv: FloatArray, mode_kv: FloatArray) -> FloatArray:
    """Return the magnitude of ``correction_pu``, less its mean over each group of nodes that float together.

    Only stray admittances fix that mean. The engine's rounding error in it is 1e-16 times the ratio of the group's line
    admittances to them, which has no upper bound.
    """
    node = np.flatnonzero(find_floating_nodes(mode_kv))
    _, group, count = np.unique(mode_kv[node], return_inverse=True, return_counts=True)
    sum_kv, remainder_pu = np.zeros(len(count), np.complex128), correction_pu.copy()
    np.add.at(sum_kv, group, correction_pu[node] * base_kv[node])
    remainder_pu[node] -= (sum_kv / count)[group] / base_kv[node]
    return np.abs(remainder_pu)


def find_power_flow_problem(
    circuit: Circuit,
    conditions: FeederConditions,
    solution: FeederSolution,
    source_pu: float,
    has_converged: bool,
    ignored_nodes: Sequence[int] = (),
    free_mode_kv: FloatArray | None = None,
) -> str | None:
    """Return a problem unless the engine's ``solution`` solves ``circuit``, except at ``ignored_nodes``.

    ``free_mode_kv`` is the floating mode that changes the voltage of no load, DER or limit.
    """
    if not np.isfinite(solution.voltage_pu).all():
        return DIVERGENCE_PROBLEM
    flow = solve_power_flow(circuit, conditions.load_kw, conditions.load_kvar, solution, source_pu)
    if free_mode_kv is not None:
        error_pu = _remove_common_modes(flow.correction_pu, circuit.nodes.base_kv, free_mode_kv)
        np.minimum(flow.voltage_error_pu, error_pu, out=flow.voltage_error_pu)
    flow.voltage_error_pu[list(ignored_nodes)] = 0
    node = flow.voltage_error_pu.argmax()
    tolerance = _MAX_VOLTAGE_DIFFERENCE_PU + _estimate_engine_rounding(circuit.lines)
    if flow.voltage_error_pu[node] <= tolerance:
        return None
    if not has_converged:
        return DIVERGENCE_PROBLEM
    return (
        f"the model cannot be represented: at node {circuit.nodes.name[node].decode()}, its power flow differs from "
        f"the engine's by {flow.voltage_error_pu[node]:.1e} pu, above the limit of {tolerance:.0e} pu"
    )
