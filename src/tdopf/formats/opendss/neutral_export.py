"""The commands that make the engine's iteration converge to the published voltage of each floating neutral."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.setpoints import SOLVE_WITHOUT_CONTROLS
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.grid import FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.floating_neutrals import list_neutral_ports
from tdopf.verification.loads import compute_port_voltages
from tdopf.verification.power_flow import PowerFlow

_DAMPING_FACTOR = 4  # Of the admittances that the engine's matrix has for the neutral's loads and DERs.


class NeutralCommands(NamedTuple):
    hold: list[str]  # They add a source that holds each neutral.
    release: list[str]  # They solve, and remove the sources.


def format_neutral_commands(
    circuit: Circuit, conditions: FeederConditions, solution: FeederSolution, compute_flow: Callable[[], PowerFlow]
) -> NeutralCommands:
    """Start each neutral at ``solution``, and damp its iteration with a load that draws no current.

    The engine puts that load's nominal admittance into its matrix and cancels it by a current, so no solution changes.
    """
    if not (neutral_ports := list_neutral_ports(circuit)):
        return NeutralCommands([], [])
    loads, ders, nodes = circuit.loads, circuit.ders, circuit.nodes
    admittances = compute_flow().neutral_admittance_pu
    ports, counts = np.vstack([loads.port, ders.port]), np.append(np.diff(loads.offset), np.diff(ders.offset))
    voltages = compute_port_voltages(ports, solution.voltage_pu)
    load_kva = np.hypot(conditions.load_kw, conditions.load_kvar) / loads.rated_voltage_pu**2
    der_kva = np.maximum(np.hypot(solution.der_p_kw, solution.der_q_kvar), ders.nominal_kw)
    port_kva = (np.append(load_kva, der_kva) / counts).repeat(counts)
    commands = NeutralCommands(
        ["! Start each floating neutral at its solved voltage, and damp it with a load that draws no current."],
        [SOLVE_WITHOUT_CONTROLS],
    )
    for index, indices in enumerate(neutral_ports):
        name, (first, second), voltage = f"tdopf_neutral_{index + 1}", ports[indices[0]], voltages[indices[0]]
        bus, _, phase = nodes.name[first].decode().rpartition(".")
        neutral = "0" if second == GROUND else nodes.name[second].decode().rpartition(".")[2]
        angle_deg, base_kv = np.angle(voltage, deg=True) + circuit.source_angle_deg, nodes.base_kv[first]
        direction = np.exp(-1j * np.angle(np.nan_to_num(admittances[index, 0])))
        kva = _DAMPING_FACTOR * port_kva[indices].sum() * direction
        commands.hold.append(
            f"new vsource.{name} phases=1 bus1={quote_text(f'{bus}.{phase}')} bus2={quote_text(f'{bus}.{neutral}')} "
            f"basekv={base_kv} pu={abs(voltage)} angle={angle_deg} z1=[{0.01 * base_kv**2} 0]"
        )
        commands.hold.append(
            f"new load.{name} phases=1 bus1={quote_text(f'{bus}.{phase}.{neutral}')} kv={base_kv} kw={kva.real} "
            f"kvar={kva.imag} model=8 zipv=[0 0 0 0 0 0 0] vlowpu=0 vminpu=0 vmaxpu=100"
        )
        commands.release.append(f"edit vsource.{name} enabled=no")
    return commands
