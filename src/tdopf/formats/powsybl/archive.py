"""The objects in a CGMES archive, read without pypowsybl so that its import can be checked."""

import io
import math
import re
import sys
import zipfile
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import IO
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from tdopf.model.errors import InputError

_RDF = "{http://www.w3.org/1999/02/22-rdf-syntax-ns#}"
_ARCHIVE_ERRORS = (zipfile.BadZipFile, zlib.error, RuntimeError, EOFError)  # RuntimeError is for an encrypted member.
# The prefixes of the properties that the files of one archive need not agree on, because they have no effect.
_UNCOMPARED_PREFIXES = ("Model.", "IdentifiedObject.", "Sv", "TopologicalIsland.", "Diagram", "Location.", "Position")
_BOOLEANS = {"True": "true", "TRUE": "true", "False": "false", "FALSE": "false"}
_BOOLEAN_NAME = re.compile(
    r"\.(?:open|normalOpen|retained|connected|inService|normallyInService|controlEnabled|enabled|discrete|ltcFlag"
    r"|regulationCapability|regulationStatus|isInfiniteDuration|exponentModel|boundaryPoint)\b"
)
# pypowsybl reads any other text than "true" as false.
_TRUE_PROPERTY = re.compile(rf"({_BOOLEAN_NAME.pattern}[^<>]*>)\s*(?:1|(?i:true))\s*(?=<)".encode())
_LOAD_CLASSES = ("EnergyConsumer", "ConformLoad", "NonConformLoad")
_BRANCH_CLASSES = ("ACLineSegment", "PowerTransformer")
_POINT_PROPERTIES = {
    f"{owner}Point.{owner}" for owner in ("RatioTapChangerTable", "PhaseTapChangerTable", "NonlinearShuntCompensator")
}
_PART_PROPERTIES = {
    *_POINT_PROPERTIES,
    *(f"{kind}TapChanger.TransformerEnd" for kind in ("Ratio", "Phase")),
    *(f"TransformerEnd.{name}" for name in ("RatioTapChanger", "PhaseTapChanger", "StarImpedance", "CoreAdmittance")),
    *(f"TransformerMeshImpedance.{side}TransformerEnd" for side in ("From", "To")),
}
_CONVERTER_TAG = re.compile(rb"(</?[\w.-]+:)PowerElectronicsConnection\b")
_SWITCH_TAG = re.compile(rb"(</?[\w.-]+:)(?:DisconnectingCircuitBreaker|Fuse|Jumper|Recloser|Sectionaliser)(?=[\s/>])")
_POWER_TARGET = re.compile(rb"(<[\w.-]+:ACDCConverter\.targetPpcc[^<>]*>)[^<]*")
_DC_CONVERTER_ENTRY = re.compile(rb"<([\w.-]+:)((?:Cs|Vs|ACDC)Converter)\s[^>]*(?<!/)>.*?(?=</\1\2\s*>)", re.DOTALL)


@dataclass(slots=True)
class CimObject:
    id: str
    class_name: str
    properties: dict[str, str] = field(default_factory=dict)  # Of all profiles. A reference is its target's id.
    file_index: int = -1  # For a terminal: that of its EQ file.

    def format_label(self) -> str:
        name = self.properties.get("IdentifiedObject.name", self.id)
        return f"{self.class_name} {self.id!r}" + (f" ({name})" if name != self.id else "")

    def format_problem(self, problem: str) -> str:
        """Prefix ``problem`` with the label, unless it starts with that."""
        return problem if problem.startswith(label := self.format_label()) else f"{label}: {problem}"

    def get_literal(self, name: str) -> str:
        """Return the value of an enumeration, such as ``motor``; it is empty if the property is absent."""
        return self.properties.get(name, "").rpartition(".")[2]

    def get_dc_equipment_id(self) -> str:
        """Return the equipment of a DC terminal; it is empty for any other object."""
        names = ("ACDCConverterDCTerminal.DCConductingEquipment", "DCTerminal.DCConductingEquipment")
        return next(filter(None, map(self.properties.get, names)), "")

    def get_dc_node_id(self) -> str:
        """Return the node of a DC terminal."""
        node_id = self.properties.get("DCBaseTerminal.DCNode")
        return node_id or self.properties.get("DCBaseTerminal.DCTopologicalNode", "")

    def parse_number(self, name: str, default: float = math.nan) -> float:
        text = self.properties.get(name)
        try:
            return float(text) if text else default
        except ValueError:
            raise InputError(f"{self.format_label()}: {name} is {text!r}; expected a number") from None

    def parse_finite(self, name: str, default: float) -> float:
        """Return ``default`` also for NaN, which exporters write for an absent value."""
        return default if math.isnan(value := self.parse_number(name)) else value

    def parse_required(self, *names: str) -> float:
        """Return the first of the properties ``names`` that is stated, which must be finite."""
        name = next((name for name in names if self.properties.get(name)), names[0])
        if not math.isfinite(value := self.parse_number(name)):
            stated = repr(self.properties[name]) if self.properties.get(name) else "missing"
            raise InputError(f"{self.format_label()}: {name} is {stated}; expected a number")
        return value


@dataclass(slots=True)
class Archive:
    objects: dict[str, CimObject] = field(default_factory=dict)
    boundary_ids: set[str] = field(default_factory=set)  # The objects of the boundary set.
    terminals: dict[str, list[CimObject]] = field(default_factory=dict)  # The AC terminals, by equipment id.
    dc_terminals: dict[str, list[CimObject]] = field(default_factory=dict)  # By equipment id.
    windings: dict[str, CimObject] = field(default_factory=dict)  # By terminal id.
    tap_changers: dict[str, dict[str, CimObject]] = field(default_factory=dict)  # By winding id, then by their own.
    points: dict[str, list[CimObject]] = field(default_factory=dict)  # By the id of their table or nonlinear shunt.
    impedance_objects: dict[str, CimObject] = field(default_factory=dict)  # By winding id. CIM has them, but CGMES not.
    units: dict[str, dict[str, CimObject]] = field(default_factory=dict)  # By equipment id, then by their own.
    battery_ids: set[str] = field(default_factory=set)  # Each PowerElectronicsConnection that has only batteries.
    out_of_service_ids: set[str] = field(default_factory=set)
    warnings: list[str] = field(default_factory=list)

    def get_object(self, identifier: str) -> CimObject:
        return self.objects.get(identifier) or CimObject(identifier, "undefined equipment")

    def get_target(self, item: CimObject, name: str) -> CimObject:
        """Return the object that the property ``name`` refers to, or one without properties."""
        return self.get_object(item.properties.get(name, ""))

    def get_equipment(self, terminal: CimObject) -> CimObject:
        return self.get_target(terminal, "Terminal.ConductingEquipment")

    def is_connected(self, terminal: CimObject) -> bool:
        is_in_service = terminal.properties.get("Terminal.ConductingEquipment") not in self.out_of_service_ids
        is_closed = self.get_equipment(terminal).properties.get("Switch.open") != "true"
        return is_in_service and is_closed and terminal.properties.get("ACDCTerminal.connected") != "false"


def read_archive(data: bytes) -> Archive:
    archive = Archive()
    try:
        for file_index, (name, file) in enumerate(_open_xml_files(data, allows_nested=True)):
            if conflict := _add_objects(name, file, file_index, archive):
                raise InputError(_describe_conflict(data, name, *conflict))
    except _ARCHIVE_ERRORS as error:
        raise InputError(f"expected a zip archive of CGMES files: {error}") from error
    for item in archive.objects.values():
        if equipment_id := item.properties.get("Terminal.ConductingEquipment"):
            archive.terminals.setdefault(equipment_id, []).append(item)
        if equipment_id := item.get_dc_equipment_id():
            archive.dc_terminals.setdefault(equipment_id, []).append(item)
        if terminal_id := item.properties.get("TransformerEnd.Terminal"):
            archive.windings[terminal_id] = item
    _read_parts(archive)
    _read_service_states(archive)
    _read_units(archive)
    return archive


def _read_parts(archive: Archive) -> None:
    """Find the parts of transformers and shunts. A file may state an association at either of its objects."""
    for item in archive.objects.values():
        for name in item.properties.keys() & _PART_PROPERTIES:
            target = archive.get_target(item, name)
            winding, part = (item, target) if name.startswith("TransformerEnd.") else (target, item)
            if name in _POINT_PROPERTIES:
                archive.points.setdefault(target.id, []).append(item)
            elif "TapChanger" in name:
                archive.tap_changers.setdefault(winding.id, {})[part.id] = part
            else:
                archive.impedance_objects[winding.id] = part


def _read_service_states(archive: Archive) -> None:
    """Read Equipment.inService, which pypowsybl does not apply to all equipment.

    Some exporters track it only for some classes, and write false for all other equipment, which leaves no network.
    """
    objects = archive.objects.values()
    flagged_ids = {item.id for item in objects if item.properties.get("Equipment.inService") == "false"}
    tracked_classes = {item.class_name for item in objects if item.id not in flagged_ids}
    ignored_classes = {archive.objects[identifier].class_name for identifier in flagged_ids} - tracked_classes
    if tracked_classes.isdisjoint((*_LOAD_CLASSES, *_BRANCH_CLASSES)) and all(
        ignored_classes.intersection(class_names) for class_names in (_LOAD_CLASSES, _BRANCH_CLASSES)
    ):
        flagged_ids = {item.id for item in objects if item.id in flagged_ids and item.class_name in tracked_classes}
        archive.warnings.append(
            f"Equipment.inService is ignored for {', '.join(sorted(ignored_classes))}, because it is false for all of "
            "them, which leaves no load, line or transformer"
        )
    archive.out_of_service_ids = flagged_ids


def _read_units(archive: Archive) -> None:
    """Find the batteries, and take the equipment of each unit that is out of service out of service too."""
    for item in archive.objects.values():
        for name in ("RotatingMachine.GeneratingUnit", "PowerElectronicsConnection.PowerElectronicsUnit"):
            if name in item.properties:
                archive.units.setdefault(item.id, {})[item.properties[name]] = archive.get_target(item, name)
        if connection_id := item.properties.get("PowerElectronicsUnit.PowerElectronicsConnection"):
            archive.units.setdefault(connection_id, {})[item.id] = item
    for identifier, units in archive.units.items():
        if archive.out_of_service_ids.issuperset(units):
            archive.out_of_service_ids.add(identifier)
        if all(item.class_name == "BatteryUnit" for item in units.values()):
            archive.battery_ids.add(identifier)


def _open_xml_files(data: bytes, *, allows_nested: bool) -> Iterator[tuple[str, IO[bytes]]]:
    with zipfile.ZipFile(io.BytesIO(data)) as zip_file:
        for name in zip_file.namelist():
            if name.startswith("__MACOSX/"):
                continue
            if name.lower().endswith(".xml"):
                with zip_file.open(name) as file:
                    yield name, file
            elif name.lower().endswith(".zip") and allows_nested:
                yield from _open_xml_files(zip_file.read(name), allows_nested=False)


def flatten_archive(data: bytes, archive: Archive) -> io.BytesIO:
    """Return an archive of exactly the files that ``read_archive`` reads, without directories or inner archives.

    pypowsybl imports no PowerElectronicsConnection, so it gets a battery as an EquivalentInjection. It gets the
    subclasses of Switch that it lacks as a Switch.
    """
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as zip_file:
        for index, (_, file) in enumerate(_open_xml_files(data, allows_nested=True)):
            text = _CONVERTER_TAG.sub(rb"\1EquivalentInjection", file.read()) if archive.battery_ids else file.read()
            if archive.dc_terminals:
                text = _DC_CONVERTER_ENTRY.sub(_add_converter_targets, text)
            text = _SWITCH_TAG.sub(rb"\1Switch", text)
            zip_file.writestr(f"model_{index}.xml", _TRUE_PROPERTY.sub(rb"\1true", text))
    buffer.seek(0)
    return buffer


def _add_converter_targets(entry: re.Match[bytes]) -> bytes:
    """pypowsybl skips an SSH entry that lacks a target. CGMES 3 may omit an unused one, where version 2.4 has 0."""
    text, prefix = entry[0], entry[1] + b"ACDCConverter."
    values = dict(re.findall(rb"<[\w.-]+:ACDCConverter\.(\w+)[^>]*>([^<]*)", text))
    if b"p" not in values:
        return text
    missing_tags = [prefix + name for name in (b"targetPpcc", b"targetUdc") if name not in values]
    text += b"".join(b"<%b>0</%b>" % (tag, tag) for tag in missing_tags)
    if b"CsPpccControlKind.dcCurrent" in text:  # pypowsybl takes a line's schedule only from targetPpcc.
        text = _POWER_TARGET.sub(lambda match: match[1] + values[b"p"], text)
    return text


def _parse_objects(file_name: str, file: IO[bytes]) -> tuple[dict[str, CimObject], set[str], str]:
    """Return the objects of one file, the ids of those that it defines, and its profiles."""
    objects: dict[str, CimObject] = {}
    defined_ids, profiles = set(), ""
    try:
        for _, element in ElementTree.iterparse(file):
            if element.tag.endswith("}Model.profile"):
                profiles += element.text or ""
            elif element.tag.endswith("}DifferenceModel"):
                raise InputError(f"{file_name}: a difference model is not supported; export the full model")
            if reference := element.get(f"{_RDF}ID") or element.get(f"{_RDF}about"):
                identifier = _normalize_id(reference)
                item = objects.setdefault(identifier, CimObject(identifier, _get_local_name(element)))
                if element.get(f"{_RDF}ID"):
                    item.class_name = _get_local_name(element)
                    defined_ids.add(identifier)
                for child in element:
                    target = child.get(f"{_RDF}resource")
                    text = _normalize_id(target) if target else (child.text or "").strip()
                    if text in ("0", "1") and _BOOLEAN_NAME.search(_get_local_name(child)):
                        text = str(text == "1")
                    item.properties[_get_local_name(child)] = _BOOLEANS.get(text, text)
                element.clear()
    except ElementTree.ParseError as error:
        raise InputError(f"{file_name}: not valid XML: {error}") from error
    if "SteadyStateHypothesis" not in profiles:  # The value of a limit in the SSH profile replaces that in EQ.
        for item in objects.values():
            if item.class_name.endswith("Limit") and (text := item.properties.pop(f"{item.class_name}.value", "")):
                item.properties[f"{item.class_name}.normalValue"] = text
    return objects, defined_ids, profiles


def _add_objects(file_name: str, file: IO[bytes], file_index: int, archive: Archive) -> tuple[CimObject, str] | None:
    """Return the first object, and the name of its property, that has another value in an earlier file."""
    objects, defined_ids, profiles = _parse_objects(file_name, file)
    for identifier, added in objects.items():
        item = archive.objects.setdefault(identifier, added)
        if item is not added:
            for name in sorted(added.properties.keys() & item.properties.keys()):
                if not (name.startswith(_UNCOMPARED_PREFIXES) or _is_same_value(item, added, name)):
                    return added, name
            item.properties.update(added.properties)
        if identifier in defined_ids or item.class_name == "Equipment":  # SSH may give an object's base class.
            item.class_name = added.class_name
        if "Terminal.ConductingEquipment" in added.properties:
            item.file_index = file_index
    if "Boundary" in profiles:
        archive.boundary_ids.update(objects)
    return None


def _is_same_value(first: CimObject, second: CimObject, name: str) -> bool:
    try:
        return first.properties[name] == second.properties[name] or first.parse_number(name) == second.parse_number(
            name
        )
    except InputError:
        return False


def _describe_conflict(data: bytes, file_name: str, item: CimObject, name: str) -> str:
    files = _open_xml_files(data, allows_nested=True)
    versions = ((other_name, _parse_objects(other_name, file)[0].get(item.id)) for other_name, file in files)
    other_name, other = next((text, other) for text, other in versions if other and name in other.properties)
    return (
        f"{item.format_label()}: {name} is {other.properties[name]!r} in {other_name} and {item.properties[name]!r} in "
        f"{file_name}; the archive must hold one version of each profile, such as one steady state (SSH) for each model"
    )


def _get_local_name(element: ElementTree.Element) -> str:
    return sys.intern(element.tag.rpartition("}")[2])


def _normalize_id(reference: str) -> str:
    """Return the identifier that pypowsybl gives the object."""
    return unquote_plus(reference.removeprefix("urn:uuid:").split("#", 1)[-1].removeprefix("_"))
