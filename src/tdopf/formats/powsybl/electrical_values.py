"""The impedances, admittances and ratios that a CGMES archive states for its branches and shunts.

pypowsybl gives only their connections. It replaces or omits, without an error, values that its own model cannot hold.
Each function raises ``InputError`` for values that are incomplete or that no branch or shunt can represent.
"""

import cmath
import math
from dataclasses import dataclass

from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.tap_changers import compute_tap_effect
from tdopf.model.errors import InputError

_SYMMETRY_TOLERANCE = 1e-5  # Relative. It admits values that were rounded to six digits.


@dataclass(frozen=True, slots=True)
class BranchValues:
    """An ideal transformer at the first end, then a pi section, in ohms and siemens."""

    impedance: complex = 0j
    shunts: tuple[complex, complex] = (0j, 0j)
    ratio: complex = 1  # The voltage at the pi section over that at the first end.


def compute_branch_values(archive: Archive, terminal: CimObject, base_kv: tuple[float, float]) -> BranchValues:
    """Return the branch that starts at ``terminal``. ``base_kv`` is the nominal voltage there and at its other end.

    The other end of a three-winding transformer's winding is the star point.
    """
    item = archive.get_equipment(terminal)
    if terminal.id in archive.windings:
        return _compute_transformer_values(archive, terminal, base_kv[1])
    if item.class_name not in ("ACLineSegment", "SeriesCompensator", "EquivalentBranch"):
        return BranchValues()  # A switch at a boundary point.
    impedance = complex(*(item.parse_required(f"{item.class_name}.{name}") for name in "rx"))
    if item.class_name == "EquivalentBranch":
        return _compute_equivalent_values(archive, item, impedance, base_kv)
    shunt = complex(*(item.parse_number(f"ACLineSegment.{name}", 0.0) for name in ("gch", "bch"))) / 2
    return BranchValues(impedance, (shunt, shunt))


def _compute_equivalent_values(
    archive: Archive, item: CimObject, impedance: complex, base_kv: tuple[float, float]
) -> BranchValues:
    """Between different nominal voltages it has their ratio, and its ohms are at its own base voltage."""
    reverse = complex(
        item.parse_number("EquivalentBranch.r21", impedance.real),
        item.parse_number("EquivalentBranch.x21", impedance.imag),
    )
    if reverse and not cmath.isclose(reverse, impedance, rel_tol=_SYMMETRY_TOLERANCE):  # Exporters write 0 for none.
        raise InputError(
            f"r21 and x21 are {reverse.real:g} and {reverse.imag:g} ohm, but r and x are {impedance.real:g} and "
            f"{impedance.imag:g} ohm; an impedance that depends on the direction is not supported"
        )
    if base_kv[0] == base_kv[1]:
        return BranchValues(impedance)
    own_kv = archive.get_target(item, "ConductingEquipment.BaseVoltage").parse_number("BaseVoltage.nominalVoltage")
    if not own_kv > 0:
        raise InputError(
            f"it joins {base_kv[0]:g} and {base_kv[1]:g} kV, so it needs a ConductingEquipment.BaseVoltage"
        )
    return BranchValues(impedance * (base_kv[1] / own_kv) ** 2, ratio=base_kv[1] / base_kv[0])


def _compute_transformer_values(archive: Archive, terminal: CimObject, star_kv: float) -> BranchValues:
    """Each winding's values are at its ``ratedU``, and its tap changers are between them and its terminal."""
    others = [each for each in archive.terminals[archive.get_equipment(terminal).id] if each is not terminal]
    terminals = [terminal, *others] if len(others) == 1 else [terminal]
    windings = [archive.windings.get(each.id) or each for each in terminals]
    rated_kv = [winding.parse_required("PowerTransformerEnd.ratedU") for winding in windings]
    impedance_pu, shunt_pu = 0j, 0j  # On 1 MVA.
    for winding, winding_kv in zip(windings, rated_kv, strict=True):
        if not winding_kv > 0:
            raise InputError(f"{winding.format_label()}: its ratedU is {winding_kv:g}; expected a positive number")
        if separate := archive.impedance_objects.get(winding.id):
            raise InputError(f"{separate.format_label()} is not supported; state r, x, g and b on the windings")
        r, x, g, b = (winding.parse_number(f"PowerTransformerEnd.{name}", 0.0) for name in "rxgb")
        impedance_pu, shunt_pu = impedance_pu + complex(r, x) / winding_kv**2, shunt_pu + complex(g, b) * winding_kv**2
    no_load_kv, factors = [], [1.0] * 4
    for winding, winding_kv in zip(windings, rated_kv, strict=True):
        effect = compute_tap_effect(archive, winding, impedance_pu.imag * winding_kv**2)
        no_load_kv.append(effect.ratio * winding_kv)
        factors = [first * second for first, second in zip(factors, effect.factors, strict=True)]
    near_kv, far_kv = (*no_load_kv, star_kv)[:2]
    impedance = complex(impedance_pu.real * factors[0], impedance_pu.imag * factors[1]) * abs(far_kv) ** 2
    shunt = complex(shunt_pu.real * factors[2], shunt_pu.imag * factors[3]) / abs(far_kv) ** 2
    return BranchValues(impedance, (shunt, 0j), far_kv / near_kv)


def compute_shunt_siemens(archive: Archive, item: CimObject) -> complex:
    """Return the admittance of a shunt at its present count of sections, which can be fractional."""
    if item.class_name == "EquivalentShunt":
        return complex(*(item.parse_required(f"EquivalentShunt.{name}") for name in "gb"))
    count = item.parse_required("ShuntCompensator.sections", "ShuntCompensator.normalSections")
    highest = item.parse_number("ShuntCompensator.maximumSections", math.inf)
    if not 0 <= count <= highest:
        raise InputError(f"its count of sections is {count:g}; expected 0 to {highest:g} (maximumSections)")
    if not count:
        return 0j
    if item.class_name == "LinearShuntCompensator":
        conductance = item.parse_number("LinearShuntCompensator.gPerSection", 0.0)
        return count * complex(conductance, item.parse_required("LinearShuntCompensator.bPerSection"))
    siemens, prefix, points = 0j, "NonlinearShuntCompensatorPoint", archive.points.get(item.id, [])
    for number in range(1, math.ceil(count) + 1):  # Each point is the admittance that its section adds.
        own = [point for point in points if point.parse_number(f"{prefix}.sectionNumber") == number]
        if len(own) != 1:
            raise InputError(
                f"it has {count:g} sections in use, but {len(own)} points for section {number}; expected one"
            )
        section = complex(own[0].parse_number(f"{prefix}.g", 0.0), own[0].parse_required(f"{prefix}.b"))
        siemens += min(count - number + 1, 1) * section
    return siemens
