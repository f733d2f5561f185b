"""The migration of version 1 model blobs. A migrated model keeps its meaning, so that its cases replay unchanged.

A field whose dataclass default means what version 1 meant needs no entry here.
"""

from collections.abc import Callable, Mapping
from typing import Any

Fields = dict[str, Any]  # A decoded dataclass, with dictionaries for the dataclasses in it.
# By the dotted path of each field that version 2 added: a function from the version 1 fields of the dataclass that
# holds it to its value.
AddedFields = Mapping[str, Callable[[Fields], object]]

ADDED_FEEDER_FIELDS: AddedFields = {}
ADDED_HEADER_FIELDS: AddedFields = {}


def add_fields(fields: Fields, added_fields: AddedFields) -> None:
    for path, compute_value in added_fields.items():
        *parents, name = path.split(".")
        owner = fields
        for parent in parents:
            owner = owner[parent]
        owner[name] = compute_value(owner)
