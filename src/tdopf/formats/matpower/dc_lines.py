"""Conversion of ``dcline`` and ``dclinecost``, as MATPOWER solves them after ``toggle_dcline``."""

import numpy as np

from tdopf.formats.matpower.costs import parse_dc_line_costs
from tdopf.formats.matpower.expression import Variables
from tdopf.formats.matpower.fields import COLUMNS, REQUIRED_COLUMN_COUNTS
from tdopf.formats.matpower.matrix import Matrix
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.transmission import Buses, DcLines, find_negative_losses


def build_dc_lines(fields: Variables, buses: Buses, problems: ProblemList) -> DcLines | None:
    """Return None if no line is in service."""
    values, costs = fields.get("dcline", np.empty((0, 0))), fields.get("dclinecost", np.empty((0, 0)))
    if isinstance(values, str) or isinstance(costs, str):
        problems.add("mpc.dcline or mpc.dclinecost is not numeric")
        return None
    if (values[:, COLUMNS["dcline"].index("status") :][:, :1] <= 0).all():
        return None
    if values.shape[1] < (width := REQUIRED_COLUMN_COUNTS["dcline"]):
        problems.add(f"mpc.dcline has {values.shape[1]} columns; expected at least {width}")
        return None

    line = Matrix("dcline", values, problems)
    from_index, to_index = line.find_buses("fbus", buses), line.find_buses("tbus", buses)
    line.check_finite("status")
    line.checked_rows = (line["status"] > 0) & buses.in_service[from_index] & buses.in_service[to_index]
    line.report_rows(line["fbus"] == line["tbus"], "both ends are on the same bus")
    for lower, upper in (("Pmin", "Pmax"), ("QminF", "QmaxF"), ("QminT", "QmaxT")):
        line.check_interval(lower, upper)
    line.check_finite("loss0", "loss1")
    line.report_rows(line["loss1"] >= 1, "loss1 is {loss1}; expected a fraction below 1")
    with np.errstate(invalid="ignore"):
        is_empty = (line["Pmin"] < 0) & (line["Pmax"] * (1 - line["loss1"]) - line["loss0"] < line["Pmin"])
    line.report_rows(is_empty & (line["Pmax"] >= 0), "no flow within Pmin {Pmin} and Pmax {Pmax} covers loss0 {loss0}")
    lines = DcLines(
        from_index=from_index,
        to_index=to_index,
        in_service=line.checked_rows,
        p_min_mw=line["Pmin"],
        p_max_mw=line["Pmax"],
        q_min_mvar=np.column_stack([line["QminF"], line["QminT"]]),
        q_max_mvar=np.column_stack([line["QmaxF"], line["QmaxT"]]),
        loss_mw=line["loss0"],
        loss_per_mw=line["loss1"],
        cost=parse_dc_line_costs(costs, line["status"] > 0, problems),
    )
    line.report_rows(
        find_negative_losses(lines),
        "loss0 {loss0} and loss1 {loss1} make the losses negative in reverse flow, at Pmin {Pmin}; "
        "use one line per direction",
    )
    return lines


def describe_reverse_losses(lines: DcLines | None) -> list[str]:
    if lines is None:
        return []
    rows = np.flatnonzero(lines.in_service & (lines.p_min_mw < 0) & (lines.loss_per_mw > 0))
    return [f"dcline {row + 1}: loss1 lowers the losses in reverse flow; use one line per direction" for row in rows]
