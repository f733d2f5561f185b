"""Loads and DERs whose current returns through a neutral that no network element holds at a voltage.

Its voltage follows from the balance of their currents alone. At constant power the balance has a double root, or none.
"""

from collections.abc import Callable

import numpy as np

from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.import_warnings import format_warning
from tdopf.formats.opendss.setpoints import SOLVE_WITHOUT_CONTROLS
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, expand_counts
from tdopf.model.circuit import Ders, Loads
from tdopf.model.errors import InputError
from tdopf.model.grounding import FloatingPorts
from tdopf.model.phase_geometry import MIN_PHASE_VOLTAGE_PU
from tdopf.verification.loads import compute_port_voltages

_CAUSE = "connected in wye to a floating neutral, as behind a delta winding; set conn=delta, or ground the neutral"
_WIDE_BAND_PU = (0.7, 1.3)
_MAX_STEP_PU = 1e-3  # Of a settled iteration: above rounding error, and far below an oscillation of the neutral.
_DRIFT_ITERATION_COUNT = 1000  # A small unbalance moves the neutral slowly.
_UNSUPPLIED = f"loads are on a conductor below {MIN_PHASE_VOLTAGE_PU} pu at no load, where no voltage limit applies"


def _list_names(elements: Loads | Ders, is_selected_port: BoolArray) -> list[str]:
    owner, _ = expand_counts(np.diff(elements.offset))
    return [name.decode() for name in elements.name[np.unique(owner[is_selected_port])]]


def solve_with_wide_bands(engine: Engine, load_names: list[str]) -> ComplexArray:
    """Give the loads ``load_names`` the band ``_WIDE_BAND_PU``, and return the node volts of two successive solves."""
    for name in load_names:
        engine.run_command(f"edit {quote_text(name)} vminpu={_WIDE_BAND_PU[0]} vmaxpu={_WIDE_BAND_PU[1]}")
    volts = []
    for iteration_count in (_DRIFT_ITERATION_COUNT, 1):
        engine.run_command(f"{SOLVE_WITHOUT_CONTROLS} maxiterations={iteration_count}")
        volts.append(engine.get_node_voltages().copy())
    return np.array(volts)


def _find_unstable_ports(
    loads: Loads,
    is_undetermined: BoolArray,
    voltage_pu: ComplexArray,
    solve_widened: Callable[[list[str]], ComplexArray],
) -> BoolArray:
    """Return the ports of the three-phase loads whose neutral only the edge of their constant-power band holds.

    Any unbalance splits the double root into two. Unless enough capacitance to ground separates them, the engine
    oscillates, or moves the neutral until a phase leaves the band, however wide that is.
    """
    port = loads.offset[:-1][np.diff(loads.offset) == 3, None] + np.arange(3)
    load = np.flatnonzero(np.diff(loads.offset) == 3)[:, None]

    def compute_own_voltages(node_pu: ComplexArray) -> FloatArray:
        return np.abs(compute_port_voltages(loads.port, node_pu))[port] / loads.rated_voltage_pu[load]

    own_pu = compute_own_voltages(voltage_pu)
    is_in_band = (loads.vmin_pu[load] < own_pu) & (own_pu < loads.vmax_pu[load])
    is_at_edge = is_undetermined[port].all(axis=1) & is_in_band.any(axis=1) & ~is_in_band.all(axis=1)
    is_unstable = np.zeros(len(loads.port), np.bool_)
    if is_at_edge.any():
        own_pu, next_pu = map(compute_own_voltages, solve_widened(_list_names(loads, is_undetermined)))
        is_stable = (_WIDE_BAND_PU[0] < own_pu) & (own_pu < _WIDE_BAND_PU[1]) & (abs(next_pu - own_pu) < _MAX_STEP_PU)
        is_unstable[port[is_at_edge & ~is_stable.all(axis=1)]] = True
    return is_unstable


def check_ports(
    loads: Loads,
    ders: Ders,
    is_supplied: BoolArray,
    voltage_pu: ComplexArray,
    floating: FloatingPorts,
    solve_widened: Callable[[list[str]], ComplexArray],
) -> tuple[str, ...]:
    """Refuse each DER and unstable load whose floating neutral no voltage-dependent load shares. Return warnings.

    ``is_supplied`` marks load ports, and ``voltage_pu`` is the engine's solution. ``solve_widened`` is
    ``solve_with_wide_bands`` in per unit.
    """
    is_unstable = _find_unstable_ports(loads, floating.is_undetermined_load, voltage_pu, solve_widened)
    if unsupported := _list_names(ders, floating.is_undetermined_der) + _list_names(loads, is_unstable):
        raise InputError(*(f"{name} is {_CAUSE}" for name in unsupported))
    floating_names = _list_names(ders, floating.is_floating_der) + _list_names(loads, floating.is_floating_load)
    names_by_warning = {
        f"loads or DERs are {_CAUSE}": floating_names,
        _UNSUPPLIED: _list_names(loads, ~loads.is_open.repeat(np.diff(loads.offset)) & ~is_supplied),
        "loads have a de-energised phase, which draws no power": [
            name.decode() for name in loads.name[np.broadcast_to(loads.get_energised_fraction(), len(loads.name)) < 1]
        ],
    }
    return tuple(format_warning(warning, names) for warning, names in names_by_warning.items() if names)
