"""Loads and DERs whose current returns through a neutral that no network element holds at a voltage.

Its voltage follows from the balance of their currents alone. At constant power the balance has a double root, or none.
"""

from collections.abc import Callable

import numpy as np

from tdopf.formats.opendss.grounding import find_floating_ports
from tdopf.formats.opendss.import_warnings import format_warning
from tdopf.formats.opendss.voltage_limits import MIN_PHASE_VOLTAGE_PU
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, expand_counts
from tdopf.model.circuit import Ders, Loads
from tdopf.model.errors import InputError
from tdopf.verification.loads import compute_port_voltages

_CAUSE = "connected in wye to a floating neutral, as behind a delta winding; set conn=delta, or ground the neutral"
_CONSTANT_POWER_MODELS = (1, 6)
_BALANCE_TOLERANCE_PU = 1e-6
_UNSUPPLIED = f"loads are on a conductor below {MIN_PHASE_VOLTAGE_PU} pu at no load, where no voltage limit applies"


def _list_names(elements: Loads | Ders, is_selected_port: BoolArray) -> list[str]:
    owner, _ = expand_counts(np.diff(elements.offset))
    return [name.decode() for name in elements.name[np.unique(owner[is_selected_port])]]


def _find_unstable_ports(loads: Loads, is_undetermined: BoolArray, voltage_pu: ComplexArray) -> BoolArray:
    """Return the ports of the three-phase loads at constant power whose neutral an unbalance has displaced.

    Any unbalance splits the double root into two, between which the solver can alternate.
    """
    port = loads.offset[:-1][np.diff(loads.offset) == 3, None] + np.arange(3)
    load = np.flatnonzero(np.diff(loads.offset) == 3)[:, None]
    own_pu = np.abs(compute_port_voltages(loads.port, voltage_pu))[port] / loads.rated_voltage_pu[load]
    is_constant = ((loads.vmin_pu[load] < own_pu) & (own_pu < loads.vmax_pu[load])).any(axis=1)
    is_unstable = np.zeros(len(loads.port), np.bool_)
    is_unbalanced = np.ptp(own_pu, axis=1) > _BALANCE_TOLERANCE_PU
    is_unstable[port[is_undetermined[port].all(axis=1) & is_constant & is_unbalanced]] = True
    return is_unstable


def check_ports(
    loads: Loads,
    ders: Ders,
    is_supplied: BoolArray,
    voltage_pu: ComplexArray,
    mode_kv: FloatArray,
    compute_mode: Callable[[IndexArray], FloatArray],
) -> tuple[IndexArray, tuple[str, ...]]:
    """Refuse each DER and unbalanced load whose floating neutral no voltage-dependent load shares.

    Return the ports to limit, and warnings. ``is_supplied`` marks load ports, and ``voltage_pu`` is the engine's
    solution. ``mode_kv`` is the network's floating mode, and ``compute_mode`` returns it with the given ports fixed.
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
        if unsupported := unsupported + _list_names(loads, _find_unstable_ports(loads, is_undetermined, voltage_pu)):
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
