"""The effect of each kind of CGMES tap changer at its present step."""

import cmath
import math
from typing import NamedTuple

import numpy as np

from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.model.errors import InputError

# By column of a table's points: its value at a step without effect. The last four are deviations in per cent.
_TABLE_COLUMNS = {"PhaseTapChangerTablePoint.angle": 0.0, "TapChangerTablePoint.ratio": 1.0} | {
    f"TapChangerTablePoint.{name}": 0.0 for name in "rxgb"
}
_NEUTRAL_VOLTAGE_TOLERANCE = 0.25  # Relative to ratedU. A larger difference means another winding or unit.


class TapEffect(NamedTuple):
    ratio: complex = 1  # The terminal's voltage over the winding's rated voltage, without load.
    factors: tuple[float, ...] = (1.0, 1.0, 1.0, 1.0)  # Of the transformer's r, x, g and b.


def compute_tap_effect(archive: Archive, winding: CimObject, reactance: float) -> TapEffect:
    """Combine the tap changers of ``winding``. ``reactance`` is the transformer's, in ohms at that winding."""
    total = TapEffect()
    for item in archive.tap_changers.get(winding.id, {}).values():
        effect = _compute_effect(archive, item, winding, reactance)
        if not effect.ratio:
            raise InputError(f"{item.format_label()}: its ratio at its step is 0 or less")
        factors = tuple(first * second for first, second in zip(total.factors, effect.factors, strict=True))
        total = TapEffect(total.ratio * effect.ratio, factors)
    return total


def _compute_effect(archive: Archive, item: CimObject, winding: CimObject, reactance: float) -> TapEffect:
    step = item.parse_required("TapChanger.step", "TapChanger.normalStep", "TapChanger.neutralStep")
    table_id = item.properties.get("RatioTapChanger.RatioTapChangerTable") or item.properties.get(
        "PhaseTapChangerTabular.PhaseTapChangerTable", ""
    )
    if points := archive.points.get(table_id):
        return _interpolate_table(item, step, points)
    low, high = (item.parse_number(f"TapChanger.{name}Step", step) for name in ("low", "high"))
    if not low <= step <= high:
        raise InputError(
            f"{item.format_label()}: its step is {step:g}; expected {low:g} (lowStep) to {high:g} (highStep)"
        )
    neutral = item.parse_required("TapChanger.neutralStep")
    if item.class_name == "RatioTapChanger":
        increment = item.parse_required("RatioTapChanger.stepVoltageIncrement") / 100 if step != neutral else 0.0
        return TapEffect(max(_compute_neutral_ratio(archive, item, winding) + (step - neutral) * increment, 0.0))
    if step == neutral:
        ratio, extent = 1 + 0j, 0.0
    else:
        ratio = _compute_phase_ratio(item, step - neutral)
        extent = _compute_extent(item, step - neutral, low - neutral, high - neutral)
    prefix = "PhaseTapChangerLinear" if item.class_name == "PhaseTapChangerLinear" else "PhaseTapChangerNonLinear"
    lowest, highest = (item.parse_number(f"{prefix}.{name}", 0.0) for name in ("xMin", "xMax"))
    if not (highest > 0 and reactance):
        return TapEffect(ratio)
    lowest = lowest if lowest > 0 else reactance
    return TapEffect(ratio, (1.0, (lowest + (highest - lowest) * extent) / reactance, 1.0, 1.0))


def _compute_neutral_ratio(archive: Archive, item: CimObject, winding: CimObject) -> float:
    rated_kv = winding.parse_required("PowerTransformerEnd.ratedU")
    neutral_kv = item.parse_number("TapChanger.neutralU", 0.0) or rated_kv
    if abs(neutral_kv / rated_kv - 1) <= _NEUTRAL_VOLTAGE_TOLERANCE:
        return neutral_kv / rated_kv
    problem = f"its neutralU of {neutral_kv:g} kV is ignored, because the ratedU of its winding is {rated_kv:g} kV"
    archive.warnings.append(item.format_problem(problem))
    return 1.0


def _compute_phase_ratio(item: CimObject, offset: float) -> complex:
    """Return the complex ratio of a phase tap changer that is ``offset`` steps from its neutral step."""
    if item.class_name == "PhaseTapChangerLinear":
        return cmath.rect(
            1, math.radians(offset * item.parse_required("PhaseTapChangerLinear.stepPhaseShiftIncrement"))
        )
    if item.class_name not in ("PhaseTapChangerSymmetrical", "PhaseTapChangerAsymmetrical"):
        raise InputError(f"{item.format_label()}: it is off its neutralStep, but has no table that gives its angle")
    boost = offset * item.parse_required("PhaseTapChangerNonLinear.voltageStepIncrement") / 100
    if item.class_name == "PhaseTapChangerSymmetrical":
        return cmath.rect(1, 2 * math.atan(boost / 2))
    return 1 + cmath.rect(
        boost, math.radians(item.parse_required("PhaseTapChangerAsymmetrical.windingConnectionAngle"))
    )


def _compute_extent(item: CimObject, offset: float, *end_offsets: float) -> float:
    """Return the reactance's position between xMin (0) and xMax (1), which it has furthest from the neutral step."""
    widest = max(offset, *end_offsets, key=abs)
    if item.class_name == "PhaseTapChangerAsymmetrical":
        return (offset / widest) ** 2
    angle, widest_angle = (cmath.phase(_compute_phase_ratio(item, each)) for each in (offset, widest))
    return (math.sin(angle / 2) / math.sin(widest_angle / 2)) ** 2 if widest_angle else 0.0


def _interpolate_table(item: CimObject, step: float, points: list[CimObject]) -> TapEffect:
    """A fractional step lies between the points of the two adjacent steps."""
    rows = []
    for whole_step in (math.floor(step), math.ceil(step)):
        values = {
            tuple(point.parse_finite(name, default) for name, default in _TABLE_COLUMNS.items())
            for point in points
            if point.parse_number("TapChangerTablePoint.step") == whole_step
        }
        if len(values) != 1:
            problem = f"its table has {len(values)} points for step {whole_step}; expected one"
            raise InputError(f"{item.format_label()}: its step is {step:g}, but {problem}")
        rows.append(np.array(values.pop()))
    angle_deg, ratio, *deviations = (rows[0] + (step % 1) * (rows[1] - rows[0])).tolist()
    return TapEffect(cmath.rect(max(ratio, 0.0), math.radians(angle_deg)), tuple(1 + each / 100 for each in deviations))
