"""The entity tags of grids and tokens, and the writes that make one outdated for a given request.

Each write records itself under etcd keys of its grid or token. A tag holds the newest revision of those keys, and
matches a request unless a key of a conflicting write is newer. See journal/bugs/late-writes.md.
"""

import math
import re
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from aiohttp import web

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.priority import WorkClass, get_work_class
from tdopf.cluster.catalog.study_keys import format_batch_study_id
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Get, KeyValue
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.upgrade import confirm_upgrade
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time, parse_revision
from tdopf.service.errors import HttpError

_BUCKET_COUNT = 256  # Bounds a grid's keys. A collision refuses a write with 412, and its client repeats it.
# A proxy that compresses a response marks its tag as weak.
_ETAG = re.compile(r'(?:W/)?"?([0-9a-f]{8})-[0-9]{1,18}-([0-9]{1,18})"?')

Items = Mapping[str, KeyValue]


@dataclass(frozen=True, slots=True)
class ConflictKeys:
    """The etcd keys of one write. Those of ``create_grid_keys`` and ``create_token_keys`` suffice for a tag."""

    resource: str  # The path of the grid or token below /v1/.
    written: tuple[str, ...]  # The first is written by every write of ``resource``.
    checked: tuple[str, ...]  # The first is written by a grid's deletion, or by a token's rotation.
    record: str | None = None  # The grid's record, which a restoration creates without a gateway.

    def list_gets(self) -> list[Get]:
        return [Get(key) for key in dict.fromkeys((*self.written, *self.checked, self.record)) if key]

    def list_conditions(self, revision: int) -> list[Compare]:
        """Return the conditions that no conflicting write has followed ``revision``."""
        creations = [Compare.create_revision(self.record, revision + 1, "LESS")] if self.record else []
        return [*(Compare.mod_revision(key, revision + 1, "LESS") for key in self.checked), *creations]

    def find_conflict_revision(self, items: Items) -> int:
        """Return the lowest revision for which ``list_conditions`` holds."""
        return max([self._find_identity_revision(items), *(_get_revision(items, key) for key in self.checked)])

    def format_etag(self, items: Items) -> str:
        """The text before the last hyphen changes only if the grid is added or deleted, or the token is rotated."""
        checksum = _compute_checksum(self.resource, items.get(keys.HISTORY_ID))
        return f'"{checksum}-{self._find_identity_revision(items)}-{self._find_revision(items)}"'

    def parse_etags(self, if_match: str, items: Items) -> int | None:
        """Return the newest revision of those tags in ``if_match`` that this cluster has issued for ``resource``."""
        revisions = _parse_revisions(if_match, _compute_checksum(self.resource, items.get(keys.HISTORY_ID)))
        return max((each for each in revisions if each <= self._find_revision(items)), default=None)

    def _find_identity_revision(self, items: Items) -> int:
        creation = items[self.record].create_revision if self.record and self.record in items else 0
        return max(creation, _get_revision(items, self.checked[0]))

    def _find_revision(self, items: Items) -> int:
        return max(self._find_identity_revision(items), _get_revision(items, self.written[0]))


def _compute_checksum(resource: str, history_item: KeyValue | None) -> str:
    """A rebuilt cluster repeats the revisions, but has another history ID."""
    history_id = history_item.value if history_item else b""
    return f"{zlib.crc32(history_id + resource.encode()):08x}"


def _parse_revisions(if_match: str, checksum: str) -> list[int]:
    matches = filter(None, (_ETAG.fullmatch(text.strip()) for text in if_match.split(",")))
    return [int(match[2]) for match in matches if match[1] == checksum]


def _get_revision(items: Items, key: str) -> int:
    return items[key].mod_revision if key in items else 0


def create_grid_keys(grid: str) -> ConflictKeys:
    return ConflictKeys(f"grids/{grid}", (f"{keys.WRITES}grids/{grid}",), (keys.TOMBSTONES + grid,), keys.GRIDS + grid)


def create_token_keys(scope: str) -> ConflictKeys:
    return ConflictKeys(f"tokens/{scope}", (f"{keys.WRITES}tokens/{scope}",), (keys.TOKENS + scope,))


NAMED_TOKEN_KEYS = ConflictKeys("named-tokens", (f"{keys.WRITES}named-tokens",), (keys.NAMED_TOKEN_GENERATION,))


def list_conflict_keys(request: web.Request, arguments: Mapping[str, Any], *, is_admin: bool) -> ConflictKeys:
    """Return the keys of a write, which give the table of conflicts in docs/reference/api.md."""
    if "scope" in arguments:
        return create_token_keys(arguments["scope"])
    if "grid" not in arguments:
        return NAMED_TOKEN_KEYS
    grid, is_deletion = arguments["grid"], request.method == "DELETE"
    common, route = create_grid_keys(grid), "-".join(request.rel_url.parts[2::2])
    if is_admin:
        written = [f"{keys.WRITES}routes/{route}/{grid}"]
        checked = list(common.written) if is_deletion else written
    else:
        name = _format_case_name(request)
        if study_id := _find_study_id(request.method, arguments):  # Its submission and its withdrawal differ in path.
            route, name = "studies", study_id
        bucket = zlib.crc32(name.encode(errors="surrogateescape")) % _BUCKET_COUNT
        any_write, withdrawal = (f"{keys.CASE_WRITES}{grid}/{kind}-{route}/{bucket}" for kind in ("any", "withdrawal"))
        written, checked = ([any_write, withdrawal], [any_write]) if is_deletion else ([any_write], [withdrawal])
    return replace(common, written=(*common.written, *written), checked=(*common.checked, *checked))


def _find_study_id(method: str, arguments: Mapping[str, Any]) -> str | None:
    """Return the ID of the study or replay that a request submits or withdraws, unless the gateway chooses it."""
    if "request_id" in arguments:
        return f"{keys.STUDY_ID_PREFIX}{arguments['request_id']}"
    if "index" in arguments:
        return format_batch_study_id(arguments["batch"], arguments["index"])
    case_name: str = arguments.get("time", "")
    return case_name if method == "DELETE" and case_name.startswith(keys.STUDY_ID_PREFIX) else None


def _format_case_name(request: web.Request) -> str:
    """All spellings and revisions of a forecast time have one name: a bare time may become any revision."""
    parameters = dict(request.match_info)
    with suppress(KeyError, InputError):
        parameters["time"] = format_time(parse_revision(parameters["time"])[0])
    return "/".join(parameters.values())


def index_items(reads: Sequence[Sequence[KeyValue]]) -> Items:
    return {item.key: item for items in reads for item in items}


async def read_conflict_items(etcd: EtcdClient, conflict_keys: ConflictKeys) -> Items:
    traffic_class = TrafficClass.PRIORITY if get_work_class() is WorkClass.PRIORITY else TrafficClass.ORDINARY
    gets = [Get(keys.HISTORY_ID), *conflict_keys.list_gets()]
    return index_items((await etcd.transact([], gets, traffic_class=traffic_class)).reads)


async def read_etag_headers(etcd: EtcdClient, conflict_keys: ConflictKeys) -> dict[str, str]:
    """The tag does not cover what the cluster changes by itself, so no cache may use it to validate a body."""
    etag = conflict_keys.format_etag(await read_conflict_items(etcd, conflict_keys))
    return {"ETag": etag, "Cache-Control": "no-store"}


async def read_contribution_etag_headers(etcd: EtcdClient, grid: str) -> dict[str, str]:
    """The tag holds etcd's present revision, with which a write compares the keys of its own feeders."""
    result = await etcd.transact([], [Get(keys.HISTORY_ID), Get(keys.GRIDS + grid)])
    history_item, grid_item = (next(iter(read), None) for read in result.reads)
    checksum = _compute_checksum(f"grids/{grid}/contributions", history_item)
    etag = f'"{checksum}-{grid_item.create_revision if grid_item else 0}-{result.revision}"'
    return {"ETag": etag, "Cache-Control": "no-store"}


async def parse_contribution_etag(etcd: EtcdClient, request: web.Request, grid: str) -> float:
    """Return the revision in ``If-Match``, or infinity without that header."""
    if (if_match := get_if_match(request)) is None:
        return math.inf
    resource, (history_item,) = f"grids/{grid}/contributions", await etcd.get_keys(keys.HISTORY_ID)
    if not (revisions := _parse_revisions(if_match, _compute_checksum(resource, history_item))):
        raise HttpError(412, f"If-Match {if_match!r} is no ETag of /v1/{resource}; use that of GET /v1/{resource}/etag")
    return max(revisions)


def get_if_match(request: web.Request) -> str | None:
    """Return None also for ``*``, which matches whatever has been written since."""
    text = ",".join(request.headers.getall("If-Match", ())).strip()
    return text if "If-Match" in request.headers and text != "*" else None


def require_if_match(request: web.Request, action: str, resource: str) -> None:
    if get_if_match(request) is None:
        raise HttpError(
            428,
            f"{action} needs the header If-Match with the ETag of GET /v1/{resource}, so that a delayed request "
            "cannot undo a later one; * is not accepted",
        )


async def require_upgraded_hosts(context: ClusterContext, action: str, version: int = 5) -> None:
    """Refuse ``action`` until every host has the directory ``version`` whose release first handled it safely."""
    if not await confirm_upgrade(context, version=version):
        raise HttpError(
            409,
            f"{action} is refused until every host is upgraded, since a host of an earlier release could miss or undo "
            "it; upgrade and start each host, or remove it with `tdopf cluster remove-host`",
        )
