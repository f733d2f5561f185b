"""The choices of a feeder that a run does not search. A diagnosis relaxes them, or its certificate omits them."""

import itertools
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import IndexArray
from tdopf.model.circuit import Circuit, DerKind, Ders
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.subproblem import Subproblem


def relax_var_thresholds(ders: Ders, conditions: FeederConditions) -> FeederConditions:
    """Widen the bounds of each DER whose Q needs a minimum P, until they enclose all that it can deliver.

    A run keeps such a DER in a convex part of its range. A verdict must hold for all of it.
    """
    is_storage, lowest_kw = ders.kind == DerKind.STORAGE, conditions.der_p_min_kw
    lacks_q = is_storage & (ders.rules.q_start_kw > 0) & (lowest_kw < conditions.der_p_max_kw)
    return replace(
        conditions,
        der_p_min_kw=lowest_kw.clip(max=0),
        der_q_min_kvar=np.where(lacks_q, -ders.rating_kva, conditions.der_q_min_kvar),
        der_q_max_kvar=np.where(lacks_q, ders.rating_kva, conditions.der_q_max_kvar),
    )


def list_relaxed_ders(ders: Ders, subproblem: Subproblem, conditions: FeederConditions) -> tuple[str, ...]:
    """Describe each DER that is outside its bounds in ``conditions``, as ``relax_var_thresholds`` permits."""
    if not (ders.rules.q_start_kw.any() or ders.rules.q_full_kw.any()):
        return ()
    p_kw, q_kvar = 1e3 * subproblem.control[: subproblem.shed_index].reshape(-1, 2).T
    tolerance_kva = subproblem.options.feasibility_tolerance * ders.rating_kva
    is_curtailed = (conditions.der_p_min_kw > 0) & (p_kw < conditions.der_p_min_kw - tolerance_kva)
    has_q = (conditions.der_q_min_kvar == conditions.der_q_max_kvar) & (abs(q_kvar) > tolerance_kva)
    has_q &= ders.kind == DerKind.STORAGE
    properties = "%PminNoVars or %PminkvarMax"
    return (
        *(f"{name.decode()} (below its {properties})" for name in ders.name[is_curtailed]),
        *(f"the Q of {name.decode()} (with {properties})" for name in ders.name[has_q]),
    )


def list_displaced_neutrals(circuit: Circuit, violated_ports: IndexArray) -> list[str]:
    """Describe the neutral of the first of ``violated_ports``, if each of them shares a floating neutral.

    Such a neutral can have several power flows. Its voltage has no significant effect on any other port.
    """
    if (neutral_index := circuit.floating_neutral_index) is None:
        return []
    elements = (circuit.loads, circuit.ders)
    ports = np.concatenate([each.port for each in elements])
    names = np.concatenate([each.name.repeat(np.diff(each.offset)) for each in elements])
    is_shared = (neutral_index >= 0) & (np.bincount(neutral_index + 1)[neutral_index + 1] > 1)
    # The conductor behind an open one floats too, but the two ports of a delta load there divide one line voltage.
    for start, end in itertools.pairwise(circuit.loads.offset.tolist()):
        if end - start == 3 and len(np.unique(ports[start:end])) == 3:
            is_shared[start:end] = False
    name_by_port = dict(zip(map(frozenset, ports[is_shared].tolist()), names[is_shared], strict=True))
    keys = [frozenset(port) for port in violated_ports.tolist()]
    if not name_by_port.keys() >= set(keys):
        return []
    return [f"the floating neutral of {name_by_port[keys[0]].decode()}"]
