"""Conversion of ``mpc.if``, as MATPOWER defines it for ``toggle_iflims``."""

import numpy as np

from tdopf.formats.matpower.expression import Variables
from tdopf.formats.matpower.fields import get_structure
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.transmission import Interfaces


def build_interfaces(fields: Variables, branch_count: int, problems: ProblemList) -> Interfaces | None:
    """Return None if the case has no interfaces, or after a problem. One without a row in ``lims`` has no limits."""
    if (arrays := get_structure(fields, "if", problems)) is None:
        return None
    members, limits = arrays["map"], arrays["lims"]
    if members.shape[1] != 2 or limits.shape[1] != 3:
        problems.add(f"mpc.if.map has {members.shape[1]} columns and mpc.if.lims {limits.shape[1]}; expected 2 and 3")
        return None
    (number, signed_branch), (limited_number, lower_mw, upper_mw) = members.T, limits.T
    numbers, interface_index = np.unique(number, return_inverse=True)
    rules = [
        ("map", ~((number >= 0) & (number < 2**53) & (number == number.round())), "expected a whole interface number"),
        ("map", ~np.isin(abs(signed_branch), np.arange(branch_count) + 1), "no such branch"),
        ("map", _mark_repeated_rows(abs(members)), "the interface already has this branch"),
        ("lims", ~np.isin(limited_number, numbers), "the interface has no row in mpc.if.map"),
        ("lims", _mark_repeated_rows(limits[:, :1]), "the interface already has limits"),
        (
            "lims",
            ~(lower_mw <= upper_mw) | (lower_mw == np.inf) | (upper_mw == -np.inf),
            "no flow meets the limits",
        ),
    ]

    def describe_row(row: int, name: str, text: str) -> str:
        return f"mpc.if.{name} row {row + 1} ({' '.join(f'{value:g}' for value in arrays[name][row])}): {text}"

    for name, is_invalid, text in rules:
        problems.add_where(is_invalid, describe_row, name, text)
    if any(is_invalid.any() for _, is_invalid, _ in rules):
        return None
    flow_min_mw, flow_max_mw = np.full(len(numbers), -np.inf), np.full(len(numbers), np.inf)
    rows = np.searchsorted(numbers, limited_number)
    flow_min_mw[rows], flow_max_mw[rows] = lower_mw, upper_mw
    return Interfaces(
        tuple(str(int(each)) for each in numbers),
        flow_min_mw,
        flow_max_mw,
        interface_index.astype(np.int32),
        abs(signed_branch).astype(np.int32) - 1,
        np.sign(signed_branch),
    )


def _mark_repeated_rows(matrix: np.ndarray) -> np.ndarray:
    return ~np.isin(np.arange(len(matrix)), np.unique(matrix, axis=0, return_index=True)[1])
