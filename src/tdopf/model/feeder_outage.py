"""A feeder that is out of service: it is disconnected from its bus and de-energised."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.circuit import Circuit, VoltageLimits
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.minimal import build_minimal_feeder
from tdopf.model.solution import FeederSolution


def build_open_feeder() -> Feeder:
    """Return what the transmission bus sees of such a feeder: no draw, and no limit on its voltage."""
    feeder = build_minimal_feeder()
    circuit, limits = feeder.circuit, feeder.circuit.voltage_limits
    impedance_loads = replace(circuit.loads, model=np.full_like(circuit.loads.model, 2))
    no_limits = VoltageLimits(limits.port[:0], limits.nominal_pu[:0])
    return replace(
        feeder,
        circuit=replace(circuit, loads=impedance_loads, voltage_limits=no_limits),
        conditions=replace(feeder.conditions, load_kw=np.zeros(1), load_kvar=np.zeros(1)),
    )


def de_energise_feeder(conditions: FeederConditions) -> FeederConditions:
    """Return the conditions of a feeder that is switched off because it has no operating point. Its load is shed."""
    return replace(conditions, in_service=False, is_islanded=True)


def is_de_energised(conditions: FeederConditions, shed_fraction: float, voltage_pu: ComplexArray | FloatArray) -> bool:
    """Return whether a result has switched off a feeder that ``conditions`` have in service."""
    return conditions.in_service and shed_fraction == 1 and not voltage_pu.any()


def create_outage_solution(circuit: Circuit, conditions: FeederConditions) -> FeederSolution:
    """Return zero voltages and DER outputs, with the devices at their present settings."""
    no_power = np.zeros(len(circuit.ders.name))
    voltage_pu, shed_fraction = np.zeros(len(circuit.nodes.name), complex), float(conditions.is_islanded)
    return FeederSolution(voltage_pu, no_power, no_power, conditions.device_setting, shed_fraction=shed_fraction)
