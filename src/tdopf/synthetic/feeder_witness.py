"""Power flows of a feeder's witness in the OpenDSS engine.

The witness is a dispatch that every forecast allows: the support generator follows the feeder's load level, and all
other DERs deliver nothing.
"""

import itertools
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
from dss import DSS

from tdopf.model.arrays import FloatArray
from tdopf.synthetic.envelope import LOAD_NOISE, SOURCE_WINDOW
from tdopf.synthetic.feeder_ders import DerFleet
from tdopf.synthetic.feeder_layout import THREE_PHASES, FeederLayout
from tdopf.synthetic.feeder_network import CONTROL_BASE_VOLTS
from tdopf.synthetic.feeder_script import Properties, format_elements


@dataclass(frozen=True, slots=True)
class WitnessExtremes:
    voltage_min_pu: float
    voltage_max_pu: float
    current_max_amps: dict[str, FloatArray]  # By element name: [terminal, conductor].


@cache
def _get_engine() -> Any:
    DSS.AllowChangeDir = False
    return DSS.NewContext()


class FeederWitness:
    """One compiled feeder. Instances share the process's engine, so only the newest is usable."""

    def __init__(self, network_script: str, layout: FeederLayout, fleet: DerFleet) -> None:
        self._fleet = fleet
        self._load_kw = np.array([customer.load_kw for customer in layout.customers])
        self._phase_share = np.array(
            [[(phase in each.phases) / len(each.phases) for phase in THREE_PHASES] for each in layout.customers]
        )
        self._engine = _get_engine()
        self._engine.Text.Commands(network_script)
        if fleet.support_generator:
            self._engine.Text.Commands(format_elements([fleet.support_generator]))
        self._circuit = self._engine.ActiveCircuit

    def settle_controls(self, level: float) -> None:
        """Let the regulators and capacitors act at load ``level``, then hold them."""
        self._solve(level, 1.0)
        self._engine.Text.Command = "set controlmode=off tolerance=1e-6"

    def compute_voltage_max_pu(self, level: float, source_pu: float) -> float:
        self._solve(level, source_pu)
        return float(self._circuit.AllBusVmagPu.max())

    def compute_draw_mva(self, level: float, source_pu: float) -> complex:
        """Return the power drawn at the ideal source."""
        self._solve(level, source_pu)
        self._circuit.SetActiveElement("vsource.source")
        amps = -self._circuit.ActiveCktElement.Currents.view(complex)[:3]
        kilovolts = source_pu * self._circuit.Vsources.BasekV / 3**0.5 * np.exp(-2j * np.pi / 3 * np.arange(3))
        return complex(kilovolts @ amps.conj() / 1000)

    def compute_extremes(self, level_min: float, level_max: float, source_pu: float) -> WitnessExtremes:
        """Return the extremes over the corners of the forecast envelope.

        To first order, a voltage or current is monotone in each load, in a direction that depends only on the
        load's phase. Its extremes are therefore where all the loads of each phase are at the same end of their noise.
        """
        voltages, currents, elements = [], [], self._circuit.PDElements
        for level, window in ((level_min, SOURCE_WINDOW), (level_max, -SOURCE_WINDOW)):
            for phase_noise in itertools.product((-LOAD_NOISE, LOAD_NOISE), repeat=3):
                self._solve(level, source_pu * (1 + window), phase_noise)
                voltages.append(self._circuit.AllBusVmagPu)
                currents.append(np.abs(elements.AllCurrents.view(complex)))
        terminal_counts = elements.AllNumTerminals
        parts = np.split(np.max(currents, axis=0), np.cumsum(terminal_counts * elements.AllNumConductors)[:-1])
        current_max_amps = {
            name.lower(): part.reshape(count, -1)
            for name, part, count in zip(elements.AllNames, parts, terminal_counts, strict=True)
        }
        return WitnessExtremes(float(np.min(voltages)), float(np.max(voltages)), current_max_amps)

    def compute_control_properties(self) -> dict[str, Properties]:
        """Return, by element, the properties with which the model as written keeps the held device settings.

        Each control's dead band is centred on the voltage that it measures with all DERs at their written output.
        This adds those DERs to the circuit, so it must be the last call.
        """
        circuit, support = self._circuit, self._fleet.support_generator
        self._solve(1.0, 1.0)
        if support:
            self._engine.Text.Command = f"edit {support.name} kw={support.properties['kw']} pf=1"
        for element in self._fleet.elements:
            if element is not support:
                self._engine.Text.Commands(format_elements([element]))
        self._solve_snapshot()

        properties: dict[str, Properties] = {}
        for control in circuit.RegControls:
            name = control.Name
            circuit.Transformers.Name = name
            circuit.Transformers.Wdg = 2
            properties[f"transformer.{name}"] = {"taps": f"[1 {circuit.Transformers.Tap:.5f}]"}
            properties[f"regcontrol.{name}"] = {"vreg": self._measure_control_volts(terminal_index=1)}
        for control in circuit.CapControls:
            name = control.Name
            circuit.Capacitors.Name = name
            properties[f"capacitor.{name}"] = {"states": f"[{circuit.Capacitors.States[0]}]"}
            volts = self._measure_control_volts(terminal_index=0)
            properties[f"capcontrol.{name}"] = {"onsetting": volts - 3, "offsetting": volts + 3}
        return properties

    def _measure_control_volts(self, terminal_index: int) -> float:
        """Return the voltage of the first conductor of the active element's terminal, on the control's base."""
        element = self._circuit.ActiveCktElement
        volts = element.VoltagesMagAng[2 * terminal_index * element.NumConductors]
        self._circuit.SetActiveBus(element.BusNames[terminal_index])
        return round(CONTROL_BASE_VOLTS * volts / (1000 * self._circuit.ActiveBus.kVBase), 1)

    def _solve(self, level: float, source_pu: float, phase_noise: tuple[float, ...] = (0, 0, 0)) -> None:
        loads, sources, generators = self._circuit.Loads, self._circuit.Vsources, self._circuit.Generators
        for index, kw in enumerate((level * self._load_kw * (1 + self._phase_share @ phase_noise)).tolist(), 1):
            loads.idx = index
            loads.kW = kw  # The engine keeps the power factor.
        sources.idx = 1
        sources.pu = source_pu
        if self._fleet.support_generator:
            generators.idx = 1
            generators.kW = level * self._fleet.support_kva.real
            generators.kvar = level * self._fleet.support_kva.imag
        self._solve_snapshot()

    def _solve_snapshot(self) -> None:
        self._circuit.Solution.Solve()
        if not self._circuit.Solution.Converged:
            raise RuntimeError(f"the power flow of generated feeder {self._circuit.Name} did not converge")
