"""Loads and DERs whose current returns through a neutral that no network element holds at a voltage.

Its voltage follows from the balance of their currents alone. At constant power the balance has a double root, or none.
"""

from collections.abc import Callable

import numpy as np

from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.grounding import find_floating_ports
from tdopf.formats.opendss.import_warnings import format_warning
from tdopf.formats.opendss.setpoints import SOLVE_WITHOUT_CONTROLS
from tdopf.formats.opendss.syntax import quote_text
from tdopf.formats.opendss.voltage_limits import MIN_PHASE_VOLTAGE_PU
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, expand_counts
from tdopf.model.circuit import Ders, Loads
from tdopf.model.errors import InputError
from tdopf.verification.loads import compute_port_voltages

_CAUSE = "connected in wye to a floating neutral, as behind a delta winding; set conn=delta, or ground the neutral"
_CONSTANT_POWER_MODELS = (1, 6)
_WIDE_BAND_PU = (0.7, 1.3)
_MAX_STEP_PU = 1e-3  # Of a settled iteration: above rounding error, and far below an oscillation of the neutral.
_DRIFT_ITERATION_COUNT = 1000  # A small unbalance moves the neutral slowly.
_SHIFT_TOLERANCE = 1e-6  # Relative; above the rounding error of a floating mode.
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


def label_floating_neutrals(loads: Loads, ders: Ders, mode_kv: FloatArray) -> IndexArray | None:
    """Return ``Circuit.floating_neutral_index``. The generic ``mode_kv`` moves the ports of one neutral equally."""
    port = np.vstack([loads.port, ders.port])
    shift_kv = np.abs(mode_kv[port[:, 0]] - mode_kv[port[:, 1]])
    is_nonlinear = np.ones(len(port), np.bool_)
    is_nonlinear[: len(loads.port)] = ((loads.model != 2) & ~loads.is_open).repeat(np.diff(loads.offset))
    shifts_kv = np.unique(shift_kv[is_nonlinear & find_floating_ports(mode_kv, port)])
    if not len(shifts_kv):
        return None
    shifts_kv = shifts_kv[np.diff(shifts_kv, prepend=0) > _SHIFT_TOLERANCE * shifts_kv]
    is_member = np.isclose(shift_kv[:, None], shifts_kv, _SHIFT_TOLERANCE, 0)
    return np.where(is_member.any(axis=1), is_member.argmax(axis=1), -1).astype(np.int32)


def check_ports(
    loads: Loads,
    ders: Ders,
    is_supplied: BoolArray,
    voltage_pu: ComplexArray,
    mode_kv: FloatArray,
    compute_mode: Callable[[IndexArray], FloatArray],
    solve_widened: Callable[[list[str]], ComplexArray],
) -> tuple[IndexArray, tuple[str, ...]]:
    """Refuse each DER and unstable load whose floating neutral no voltage-dependent load shares.

    Return the ports to limit, and warnings. ``is_supplied`` marks load ports, and ``voltage_pu`` is the engine's
    solution. ``mode_kv`` is the network's floating mode, and ``compute_mode`` returns it with the given ports fixed.
    ``solve_widened`` is ``solve_with_wide_bands`` in per unit.
    """
    is_closed = ~loads.is_open.repeat(np.diff(loads.offset))
    is_supplied = is_supplied & is_closed
    is_der_floating = find_floating_ports(mode_kv, ders.port)
    # A balanced DER sends no current through its neutral.
    needs_neutral = is_der_floating & ~ders.is_balanced.repeat(np.diff(ders.offset))
    is_load_floating = is_supplied & find_floating_ports(mode_kv, loads.port)
    if needs_neutral.any() or is_load_floating.any():
        is_voltage_dependent = ~np.isin(loads.model, _CONSTANT_POWER_MODELS).repeat(np.diff(loads.offset))
        free_mode_kv = compute_mode(loads.port[is_closed & is_voltage_dependent])
        is_undetermined = is_load_floating & find_floating_ports(free_mode_kv, loads.port)
        unsupported = _list_names(ders, needs_neutral & find_floating_ports(free_mode_kv, ders.port))
        unsupported += _list_names(loads, _find_unstable_ports(loads, is_undetermined, voltage_pu, solve_widened))
        if unsupported:
            raise InputError(*(f"{name} is {_CAUSE}" for name in unsupported))
    names_by_warning = {
        f"loads or DERs are {_CAUSE}": _list_names(ders, needs_neutral) + _list_names(loads, is_load_floating),
        _UNSUPPLIED: _list_names(loads, is_closed & ~is_supplied),
        "loads have a de-energised phase, which draws no power": [
            name.decode() for name in loads.name[np.broadcast_to(loads.get_energised_fraction(), len(loads.name)) < 1]
        ],
    }
    return (
        np.vstack([loads.port[is_supplied], ders.port[needs_neutral | ~is_der_floating]]),
        tuple(format_warning(warning, names) for warning, names in names_by_warning.items() if names),
    )
