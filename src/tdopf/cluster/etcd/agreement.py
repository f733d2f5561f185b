"""Compares the members' responses to one read, as pure functions. docs/design/etcd-safety.md has the argument.

Raft orders the transactions, but each member evaluates them on its own database. One with a damaged revision can skip a
transaction or apply it alone, and then serves records that have valid checksums and are wrong.
"""

from collections.abc import Mapping

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.messages import EtcdError, Json, decode_revision

Responses = Mapping[Address, Json | EtcdError]


def find_agreeing_members(responses: Responses) -> list[Address]:
    """Return the largest group of members whose responses are equal but for the header's revision."""
    contents = {address: _extract_content(response) for address, response in responses.items()}
    groups = ([address for address in contents if contents[address] == content] for content in contents.values())
    return max(groups, key=len, default=[])


def find_divergent_members(responses: Responses, *, is_pinned: bool) -> list[Address]:
    """Return the members that contradict the largest group at one revision. ``is_pinned`` if the read named that."""
    agreed = {address: responses[address] for address in find_agreeing_members(responses)}
    revisions = list_revisions(agreed)
    return [
        address
        for address, response in responses.items()
        if address not in agreed
        and not isinstance(response, EtcdError)
        and revisions
        and (is_pinned or decode_revision(response) in revisions)
    ]


def list_revisions(responses: Responses) -> set[int]:
    return {decode_revision(response) for response in responses.values() if not isinstance(response, EtcdError)}


def _extract_content(response: Json | EtcdError) -> object:
    if isinstance(response, EtcdError):
        return None
    ranges = [result["response_range"] for result in response.get("responses", ()) if "response_range" in result]
    return response.get("succeeded"), [(each.get("kvs"), each.get("count")) for each in ranges]
