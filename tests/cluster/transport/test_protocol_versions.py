import json

import pytest
from msgspec import defstruct, inspect

from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.transport.versions import PROTOCOL_NAMES, PROTOCOL_VERSION, SUPERSEDING_FORMAT_VERSIONS
from tests.support.protocol_schema import SCHEMA_DIRECTORY, describe_methods, describe_type, is_compatible


@pytest.mark.parametrize("version", range(2, PROTOCOL_VERSION + 1))
def test_every_call_of_a_supported_protocol_version_is_still_served_compatibly(version):
    recorded, current = json.loads((SCHEMA_DIRECTORY / f"{version}.json").read_text()), describe_methods()
    if version == 2:  # This optional field had a value only on a cluster's single host, whose nodes share one release.
        assert recorded["supervisor.get_clock_state"][1]["fields"].pop("corrections")[1] is False
    changed = [name for name, types in recorded.items() if not is_compatible(types, current.get(name))]
    assert "storage.write_blob" in recorded
    assert not changed, (
        "see docs/reference/stored-formats.md; record an unreleased version with tests.support.protocol_schema"
    )


def test_every_release_of_an_earlier_directory_version_has_an_earlier_protocol():
    assert set(SUPERSEDING_FORMAT_VERSIONS) == set(PROTOCOL_NAMES[1:])
    assert SUPERSEDING_FORMAT_VERSIONS[PROTOCOL_NAMES[1]] == DIRECTORY_FORMAT_VERSION


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ([("size", int), ("name", str, "")], True),
        ([("size", int), ("name", str)], False),
        ([("size", float)], False),
        ([("length", int)], False),
    ],
)
def test_only_an_optional_field_is_a_compatible_change(fields, expected):
    old, new = (
        describe_type(inspect.type_info(list[defstruct("Request", each)])) for each in ([("size", int)], fields)
    )
    assert is_compatible(old, new) == expected
