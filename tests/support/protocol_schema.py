"""The types of the calls that nodes of different builds exchange. Running this module records them."""

import importlib
import json
import pkgutil
from pathlib import Path

from msgspec import inspect

from tdopf import cluster
from tdopf.cluster.transport.method import Method
from tdopf.cluster.transport.versions import BUILD_ID, PROTOCOL_VERSION

SCHEMA_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "protocols"
# Omitted at their default, and given another value only once every host runs a release that has them.
GATED_FIELDS = {"storage_group", "site", "witness"}


def describe_type(info):
    match info:
        case inspect.Metadata():
            return describe_type(info.type)
        case inspect.StructType() | inspect.DataclassType() | inspect.NamedTupleType():
            is_array = getattr(info, "array_like", isinstance(info, inspect.NamedTupleType))
            fields = {
                str(index) if is_array else field.encode_name: [describe_type(field.type), field.required]
                for index, field in enumerate(info.fields)
                if field.name not in GATED_FIELDS
            }
            # An older node refuses a further element of a named tuple, and an unknown field if it forbids them.
            is_closed = getattr(info, "forbid_unknown_fields", isinstance(info, inspect.NamedTupleType))
            return {"fields": fields, "is_closed": is_closed}
        case inspect.UnionType():
            return ["union", *map(describe_type, info.types)]
        case inspect.TupleType():
            return ["tuple", *map(describe_type, info.item_types)]
        case inspect.CollectionType():
            return ["array", describe_type(info.item_type)]
        case inspect.DictType():
            return ["map", describe_type(info.key_type), describe_type(info.value_type)]
        case inspect.EnumType():
            return ["enum", *(str(member.value) for member in info.cls)]
    return type(info).__name__


def describe_methods():
    modules = [importlib.import_module(item.name) for item in pkgutil.walk_packages(cluster.__path__, "tdopf.cluster.")]
    methods = {value for module in modules for value in vars(module).values() if isinstance(value, Method)}
    return {
        method.name: [describe_type(inspect.type_info(each)) for each in (method.request_type, method.reply_type)]
        for method in methods
        if not method.name.endswith(BUILD_ID)
    }


def is_compatible(old, new):
    """Return whether each description's nodes can decode the other's values: ``new`` only adds optional fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        added = [field for name, field in new["fields"].items() if name not in old["fields"]]
        are_kept = all(is_compatible(field, new["fields"].get(name)) for name, field in old["fields"].items())
        return are_kept and not any(old["is_closed"] or is_required for _, is_required in added)
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(is_compatible, old, new))
    return old == new


if __name__ == "__main__":
    SCHEMA_DIRECTORY.mkdir(exist_ok=True)
    lines = [f"{json.dumps(name)}: {json.dumps(types)}" for name, types in sorted(describe_methods().items())]
    (SCHEMA_DIRECTORY / f"{PROTOCOL_VERSION}.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")
