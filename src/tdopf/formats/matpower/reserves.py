"""Conversion of ``mpc.reserves``, as MATPOWER defines it for ``toggle_reserves``."""

import numpy as np

from tdopf.formats.matpower.expression import Variables
from tdopf.formats.matpower.fields import COLUMNS, get_structure
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import Reserves

_RAMP_COLUMN = COLUMNS["gen"].index("ramp_10")


def build_reserves(fields: Variables, generator_count: int, problems: ProblemList) -> Reserves | None:
    """Return None if the case has no zones, or after a problem."""
    if (arrays := get_structure(fields, "reserves", ("zones", "req", "cost"), ("qty",), problems)) is None:
        return None
    zones, requirement_mw = arrays["zones"], arrays["req"].ravel()
    if zones.shape != (len(requirement_mw), generator_count):
        problems.add(
            f"mpc.reserves.zones is {zones.shape[0]} by {zones.shape[1]}; expected {len(requirement_mw)} by "
            f"{generator_count}: a row for each entry of mpc.reserves.req, and a column for each generator"
        )
        return None
    problems.add_where(
        ((zones != 0) & (zones != 1)).sum(axis=1) > 0,
        lambda k: f"mpc.reserves.zones: row {k + 1} has a value other than 0 and 1",
    )
    is_offered = zones.any(axis=0)

    def expand_offers(name: str, default: float) -> FloatArray:
        values, result = arrays.get(name, np.full(generator_count, default)).ravel(), np.zeros(generator_count)
        if len(values) in (generator_count, is_offered.sum()):
            result[is_offered] = values[is_offered] if len(values) == generator_count else values
        else:
            problems.add(
                f"mpc.reserves.{name} has {len(values)} entries; expected {generator_count}, one for each generator, "
                f"or {is_offered.sum()}, one for each that is in a zone"
            )
        return result

    cost_per_mwh, max_mw = expand_offers("cost", 0.0), expand_offers("qty", np.inf)
    for name, subject, values, largest in (
        ("req", "zone", requirement_mw, np.finfo(float).max),
        ("cost", "gen", cost_per_mwh, np.finfo(float).max),
        ("qty", "gen", max_mw, np.inf),
    ):
        template = f"mpc.reserves.{name} of {subject} {{}} is {{:g}}; expected a number of at least 0"
        problems.add_where(~((values >= 0) & (values <= largest)), _format_entry, template, values)
    names = tuple(str(index + 1) for index in range(len(zones)))
    return Reserves(names, requirement_mw, zones == 1, cost_per_mwh, max_mw)


def _format_entry(index: int, template: str, values: FloatArray) -> str:
    return template.format(index + 1, values[index])


def describe_reserve_ramps(reserves: Reserves | None, gen: FloatArray) -> list[str]:
    """MATPOWER also limits a generator's reserve to its ``ramp_10``."""
    if reserves is None or gen.shape[1] <= _RAMP_COLUMN:
        return []
    ramp_mw, p_max_mw, p_min_mw = (gen[:, COLUMNS["gen"].index(name)] for name in ("ramp_10", "Pmax", "Pmin"))
    rows = np.flatnonzero((ramp_mw > 0) & (ramp_mw < np.minimum(reserves.max_mw, p_max_mw - p_min_mw)))
    warning = f"ramp_10 does not limit reserve; lower mpc.reserves.qty of {len(rows)} generator(s) if it should"
    return [f"{warning}; the first is gen {rows[0] + 1}"] if len(rows) else []
