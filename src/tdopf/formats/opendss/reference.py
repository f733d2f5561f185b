"""The engine's solutions of a model, and the comparison of the converted circuit with them."""

import numpy as np

from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.injections import DER_KINDS
from tdopf.formats.opendss.primitives import compute_offsets
from tdopf.formats.opendss.session import run_command
from tdopf.formats.opendss.setpoints import SOLVE_AS_WRITTEN, SOLVE_WITHOUT_CONTROLS
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import ComplexArray
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.errors import InputError
from tdopf.model.grid import FeederConditions
from tdopf.model.solution import FeederSolution


def solve_reference(engine: Engine) -> list[str]:
    """Let the controls act, then solve tightly with the controls off and DERs at constant power. Return warnings."""
    warnings = []
    if not run_command(engine, SOLVE_AS_WRITTEN):
        warnings.append("the controls did not settle; taps and capacitors keep the settings of the last iteration")
    elif not engine.has_converged():
        raise InputError("the engine's power flow does not converge on the model as written")
    _separate_neutral_impedances(engine)
    for class_name in DER_KINDS:
        if engine.get_batch(class_name):
            inverter_options = "" if class_name == "generator" else "limitcurrent=no"
            engine.run_command(
                f"batchedit {class_name}..* model=1 vminpu=0.01 vmaxpu=100 balanced=no {inverter_options}"
            )
    # Rounding error on stiff switches can exceed the tolerance, so check_power_flow judges this solution instead.
    engine.run_command(SOLVE_WITHOUT_CONTROLS)
    if not np.isfinite(engine.get_node_voltages()).all():
        raise InputError("the engine's power flow has non-finite voltages")
    return warnings


def _separate_neutral_impedances(engine: Engine) -> None:
    """Replace each load's Rneut and Xneut with a reactor, so that they are converted like any other element."""
    loads = engine.get_batch("load")
    loads = loads.select_objects((loads.get_floats("rneut") >= 0) & (loads.get_integers("conn") == 0))
    if not loads:
        return
    node_names = engine.get_node_names()
    neutrals = loads.get_nodes()[compute_offsets(loads.get_conductor_counts())[1:] - 1]
    impedances = loads.get_floats("rneut") + 1j * loads.get_floats("xneut")
    for name, node, ohms in zip(loads.get_names(), neutrals, impedances.tolist(), strict=True):
        if node != GROUND:
            ohms = ohms or 1e-6  # The engine's value for a solid ground.
            engine.run_command(f"edit {quote_text(name)} rneut=-1")
            engine.run_command(
                f"new {quote_text(f'reactor.neutral_of_{name}')} phases=1 bus1={quote_text(node_names[node])} "
                f"z=[{ohms.real} {ohms.imag}]"
            )


def solve_no_load(engine: Engine) -> ComplexArray:
    """Return the node volts without loads, DERs and shunts. This overwrites the engine's voltage bases."""
    engine.run_command("calcvoltagebases")
    return engine.get_node_voltages()


def check_power_flow(
    circuit: Circuit, conditions: FeederConditions, solution: FeederSolution, source_pu: float
) -> None:
    """Raise ``InputError`` unless the engine's ``solution`` solves the equations of ``circuit``."""
