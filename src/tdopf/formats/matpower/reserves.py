"""Conversion of ``mpc.reserves``, as MATPOWER defines it for ``toggle_reserves``."""

import numpy as np

from tdopf.formats.matpower.expression import Variables
from tdopf.formats.matpower.fields import COLUMNS, get_structure
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray, omit_if_unlimited
from tdopf.model.transmission import Reserves

_RAMP_COLUMN = COLUMNS["gen"].index("ramp_10")


def build_reserves(fields: Variables, gen: FloatArray, problems: ProblemList) -> Reserves | None:
    """Return None if the case has no zones, or after a problem."""
    if (arrays := get_structure(fields, "reserves", problems)) is None:
        return None
    zones, requirement_mw, generator_count = arrays["zones"], arrays["req"].ravel(), len(gen)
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
    for name, subject, values, is_valid, expected in (
        ("req", "zone", requirement_mw, (requirement_mw >= 0) & np.isfinite(requirement_mw), "a number of at least 0"),
        ("cost", "gen", cost_per_mwh, np.isfinite(cost_per_mwh), "a finite number"),
        ("qty", "gen", max_mw, max_mw >= 0, "a number of at least 0"),
    ):
        template = f"mpc.reserves.{name} of {subject} {{}} is {{:g}}; expected {expected}"
        problems.add_where(~is_valid, _format_entry, template, values)
    stated_mw = gen[:, _RAMP_COLUMN] if gen.shape[1] > _RAMP_COLUMN else np.zeros(generator_count)
    template = "ramp_10 of gen {} is {:g}; expected a number of at least 0"
    problems.add_where(is_offered & ~(stated_mw >= 0), _format_entry, template, stated_mw)
    ramp_mw = np.where(stated_mw > 0, stated_mw, np.inf)  # 0 is no limit.
    names, max_mw = tuple(str(index + 1) for index in range(len(zones))), np.minimum(max_mw, ramp_mw)
    return Reserves(names, requirement_mw, zones == 1, cost_per_mwh, max_mw, ramp_mw=omit_if_unlimited(ramp_mw))


def _format_entry(index: int, template: str, values: FloatArray) -> str:
    return template.format(index + 1, values[index])
