"""The choices of a feeder that the diagnosis does not search, and that its certificate therefore does not cover."""

import numpy as np

from tdopf.model.arrays import IndexArray
from tdopf.model.circuit import Circuit, DerKind
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.subproblem import Subproblem


def list_ders_at_thresholds(
    circuit: Circuit, subproblem: Subproblem, conditions: FeederConditions, *, is_undervoltage: bool
) -> list[str]:
    """Describe each DER at the lowest P at which it has Q. Without Q, it could be curtailed further.

    A DER whose P is fixed is always at that bound, so it is omitted if only voltage minimums are violated.
    Storage with such a threshold gets no Q at all, although it has some at a higher P.
    """
    lowest_kw, range_kw = conditions.der_p_min_kw, conditions.der_p_max_kw - conditions.der_p_min_kw
    distance_kw = 1e3 * subproblem.control[: subproblem.first_ratio : 2] - lowest_kw
    is_near = distance_kw < subproblem.options.significant_error_fraction * range_kw
    is_limited = (lowest_kw > 0) & np.where(range_kw > 0, is_near, not is_undervoltage)
    ders, properties = circuit.ders, "%PminNoVars or %PminkvarMax"
    lacks_q = (ders.kind == DerKind.STORAGE) & (ders.rules.q_start_kw > 0) & (range_kw > 0)
    descriptions = [f"{name.decode()} (below its {properties})" for name in ders.name[is_limited]]
    return descriptions + [f"the Q of {name.decode()} (with {properties})" for name in ders.name[lacks_q]]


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
    name_by_port = dict(zip(map(frozenset, ports[is_shared].tolist()), names[is_shared], strict=True))
    keys = [frozenset(port) for port in violated_ports.tolist()]
    if not name_by_port.keys() >= set(keys):
        return []
    return [f"the floating neutral of {name_by_port[keys[0]].decode()}"]
