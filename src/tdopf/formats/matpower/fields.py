"""What the reader does with each field of a MATPOWER case, and with each column of its matrices."""

from collections.abc import Iterator
from enum import Enum

import numpy as np

from tdopf.formats.matpower.expression import Variables
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray


class Treatment(Enum):
    HONOURED = "honoured"
    WITHOUT_EFFECT = "without effect"  # Also in MATPOWER's AC OPF: a label, a starting point or a result.
    REFUSED = "refused"  # Ignoring it would change the problem.


# Every column in MATPOWER's order, which includes those that a solved case appends.
COLUMNS = {
    name: tuple(columns.split())
    for name, columns in {
        "bus": "bus_i type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin lam_P lam_Q mu_Vmax mu_Vmin",
        "gen": "bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin Pc1 Pc2 Qc1min Qc1max Qc2min Qc2max "
        "ramp_agc ramp_10 ramp_30 ramp_q apf mu_Pmax mu_Pmin mu_Qmax mu_Qmin",
        "branch": "fbus tbus r x b rateA rateB rateC ratio angle status angmin angmax "
        "Pf Qf Pt Qt mu_Sf mu_St mu_angmin mu_angmax",
        "dcline": "fbus tbus status Pf Pt Qf Qt Vf Vt Pmin Pmax QminF QmaxF QminT QmaxT loss0 loss1 "
        "mu_Pmin mu_Pmax mu_QminF mu_QmaxF mu_QminT mu_QmaxT",
    }.items()
}
# The columns that every case has. In version 1, all later columns are results.
REQUIRED_COLUMN_COUNTS = {"bus": 13, "gen": 10, "branch": 11, "dcline": 17}
CAPABILITY_COLUMNS = COLUMNS["gen"][10:16]
_COLUMNS_WITHOUT_EFFECT = {
    "bus": "area Vm Va zone lam_P lam_Q mu_Vmax mu_Vmin",
    "gen": "Pg Qg Vg mBase ramp_agc ramp_30 ramp_q apf mu_Pmax mu_Pmin mu_Qmax mu_Qmin",
    "branch": "Pf Qf Pt Qt mu_Sf mu_St mu_angmin mu_angmax",
    "dcline": "Pf Pt Qf Qt Vf Vt mu_Pmin mu_Pmax mu_QminF mu_QmaxF mu_QminT mu_QmaxT",
}

_HONOURED_FIELDS = "version baseMVA bus gen branch gencost dcline dclinecost reserves if"
# Of each structure: its required members, its optional ones, and the results that a solved case has.
_MEMBERS = {
    "reserves": (("zones", "req", "cost"), ("qty",), ("R", "Rmin", "Rmax", "mu", "prc", "totalcost", "igr", "rgens")),
    "if": (("map", "lims"), (), ("P", "mu")),
}
_FIELDS_WITHOUT_EFFECT = (
    "areas bus_name bus_label gen_name branch_name gentype genfuel genloc emissions "  # Labels.
    "f et success iterations x order "  # Results.
    "l u Cw H fparm z0 zl zu basekVA freq lc"  # Parameters of refused fields.
)
_REFUSED_FIELDS = {
    "A": "user-defined constraints",
    "user_constraints": "user-defined constraints",
    "N": "user-defined costs",
    "userfcn": "callback functions",
    "softlims": "soft limits",
    "sys_wide_zip_loads": "voltage-dependent transmission loads",
    "storage": "transmission storage units",
    "switch": "transmission switches",
    **dict.fromkeys(
        ("bus3p", "gen3p", "line3p", "load3p", "shunt3p", "xfmr3p", "buslink"), "three-phase elements in the case"
    ),
    # The tables of MatACDC and PowerModelsACDC, in both of their spellings.
    **dict.fromkeys(
        ("busdc", "convdc", "branchdc", "gendc", "loaddc", "dcbus", "dcconv", "dcbranch", "dcgen", "dcload"), "DC grids"
    ),
}


def classify_field(name: str) -> Treatment | None:
    """Return the treatment of a field such as ``reserves.req``, or None if MATPOWER does not define it."""
    name, member, *_ = *name.split("."), ""
    if member and name in _MEMBERS and not any(member in group for group in _MEMBERS[name]):
        return None
    if name in _HONOURED_FIELDS.split():
        return Treatment.HONOURED
    if name in _FIELDS_WITHOUT_EFFECT.split():
        return Treatment.WITHOUT_EFFECT
    return Treatment.REFUSED if _describe_refused_field(name) else None


def _describe_refused_field(name: str) -> str | None:
    """Extensions of MATPOWER also write ``busdc`` as ``busDC`` or ``bus_dc``."""
    return _REFUSED_FIELDS.get(name) or _REFUSED_FIELDS.get(name.lower().replace("_", ""))


def classify_column(matrix: str, column: str) -> Treatment:
    return Treatment.WITHOUT_EFFECT if column in _COLUMNS_WITHOUT_EFFECT[matrix].split() else Treatment.HONOURED


def list_refused_fields(fields: Variables) -> Iterator[str]:
    """Yield a problem for each refused field that has any data."""
    used = (name.partition(".")[0] for name, value in fields.items() if _has_data(value))
    for name in dict.fromkeys(used):
        if classify_field(name) is Treatment.REFUSED:
            subject = _describe_refused_field(name)
            yield f"mpc.{name}: {subject} are not supported; remove the field to solve without them"


def get_structure(fields: Variables, name: str, problems: ProblemList) -> dict[str, FloatArray] | None:
    """Return those members of ``mpc.NAME`` that are not empty. It is None without any data, or after a problem."""
    required, optional, _ = _MEMBERS[name]
    members = {key.partition(".")[2]: value for key, value in fields.items() if key.partition(".")[0] == name}
    if not any(map(_has_data, members.values())):
        return None
    arrays = {key: value for key, value in members.items() if isinstance(value, np.ndarray) and value.size}
    texts = [key for key in optional if isinstance(value := members.get(key), str) and _has_data(value)]
    missing = [key for key in required if key not in arrays] + texts
    for key in missing:
        problems.add(f"mpc.{name}.{key} is missing, empty or not numeric")
    return None if missing else arrays


def list_unknown_fields(fields: Variables) -> list[str]:
    """An unknown structure counts once, and an unknown member of a known one by its own name."""
    names = [name.split(".") for name in fields if classify_field(name) is None]
    return list(dict.fromkeys(".".join(parts[: 1 + (parts[0] in _MEMBERS)]) for parts in names))


def _has_data(value: np.ndarray | str) -> bool:
    if isinstance(value, str):
        return bool(value.strip("{} \t\n"))
    return bool(value.any())
