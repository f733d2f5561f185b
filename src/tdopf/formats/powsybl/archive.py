"""The objects in a CGMES archive, read without pypowsybl so that its import can be checked."""

import io
import sys
import zipfile
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import IO
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from tdopf.model.errors import InputError

_RDF = "{http://www.w3.org/1999/02/22-rdf-syntax-ns#}"
_ARCHIVE_ERRORS = (zipfile.BadZipFile, zlib.error, RuntimeError, EOFError)  # RuntimeError is for an encrypted member.


@dataclass(slots=True)
class CimObject:
    id: str
    class_name: str
    properties: dict[str, str] = field(default_factory=dict)  # Of all profiles. A reference is its target's id.

    def format_label(self) -> str:
        name = self.properties.get("IdentifiedObject.name", self.id)
        return f"{self.class_name} {self.id!r}" + (f" ({name})" if name != self.id else "")


@dataclass(slots=True)
class Archive:
    objects: dict[str, CimObject] = field(default_factory=dict)
    boundary_ids: set[str] = field(default_factory=set)  # The objects of the boundary set.
    out_of_service_ids: frozenset[str] = frozenset()
    warnings: list[str] = field(default_factory=list)

    def group_terminals(self) -> dict[str, list[CimObject]]:
        """Return the AC terminals by the id of their equipment."""
        terminals = defaultdict(list)
        for item in self.objects.values():
            if equipment_id := item.properties.get("Terminal.ConductingEquipment"):
                terminals[equipment_id].append(item)
        return terminals


def read_archive(data: bytes) -> Archive:
    archive = Archive()
    try:
        for name, file in _open_xml_files(data, allows_nested=True):
            try:
                _add_objects(file, archive)
            except ElementTree.ParseError as error:
                raise InputError(f"{name}: not valid XML: {error}") from error
    except _ARCHIVE_ERRORS as error:
        raise InputError(f"expected a zip archive of CGMES files: {error}") from error
    _read_service_states(archive)
    return archive


def _read_service_states(archive: Archive) -> None:
    """Read Equipment.inService, which pypowsybl does not apply to all equipment.

    Some exporters do not track it, and write false for equipment that carries power. No line is then in service.
    """
    objects = archive.objects.values()
    flagged_ids = frozenset(item.id for item in objects if item.properties.get("Equipment.inService") == "false")
    line_ids = {item.id for item in objects if item.class_name == "ACLineSegment"}
    if line_ids and line_ids <= flagged_ids:
        archive.warnings.append("Equipment.inService is ignored, because it is false for every ACLineSegment")
    else:
        archive.out_of_service_ids = flagged_ids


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


def flatten_archive(data: bytes) -> io.BytesIO:
    """Return an archive of exactly the files that ``read_archive`` reads, without directories or inner archives."""
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as zip_file:
        for index, (_, file) in enumerate(_open_xml_files(data, allows_nested=True)):
            zip_file.writestr(f"model_{index}.xml", file.read())
    buffer.seek(0)
    return buffer


def _add_objects(file: IO[bytes], archive: Archive) -> None:
    is_boundary = False
    for _, element in ElementTree.iterparse(file):
        if element.tag.endswith("}Model.profile"):
            is_boundary |= "Boundary" in (element.text or "")
        if reference := element.get(f"{_RDF}ID") or element.get(f"{_RDF}about"):
            identifier = _normalize_id(reference)
            item = archive.objects.setdefault(identifier, CimObject(identifier, _get_local_name(element)))
            if element.get(f"{_RDF}ID"):  # Another profile may describe the object by a base class.
                item.class_name = _get_local_name(element)
            for child in element:
                target = child.get(f"{_RDF}resource")
                item.properties[_get_local_name(child)] = (
                    _normalize_id(target) if target else (child.text or "").strip()
                )
            if is_boundary:
                archive.boundary_ids.add(identifier)
            element.clear()


def _get_local_name(element: ElementTree.Element) -> str:
    return sys.intern(element.tag.rpartition("}")[2])


def _normalize_id(reference: str) -> str:
    """Return the identifier that pypowsybl gives the object."""
    return unquote_plus(reference.removeprefix("urn:uuid:").split("#", 1)[-1].removeprefix("_"))
