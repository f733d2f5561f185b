"""Requests that one etcd member answers from its own state, with or without a quorum."""

import asyncio
import ssl
from base64 import b64decode
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

import aiohttp
import msgspec

from tdopf.cluster.config.schema import Address, NodeConfig
from tdopf.cluster.etcd.endpoints import OMITTED_HEADERS
from tdopf.cluster.etcd.messages import EtcdUnavailableError, Get, Json, KeyValue, decode_items, encode_bytes
from tdopf.cluster.etcd.repair_plan import StoreHash
from tdopf.cluster.etcd.versions import EtcdVersion

_TIMEOUT_SECONDS = 2.0
_SCAN_TIMEOUT_SECONDS = 60.0
_PAGE_KEY_COUNT = 2000


class MemberStatus(NamedTuple):
    version: str
    applied_index: int
    revision: int
    is_leader: bool
    has_leader: bool
    member_id: int = 0


class MemberClient:
    """Each method raises ``EtcdUnavailableError`` if the member does not answer. Create it on an event loop."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        connector = aiohttp.TCPConnector(ssl=tls_context, limit_per_host=8)
        self._session = aiohttp.ClientSession(connector=connector, skip_auto_headers=OMITTED_HEADERS)
        self._hash_timeouts: dict[Address, float] = {}

    async def read_status(self, address: Address) -> MemberStatus:
        status = await self._send_request(f"https://{address}/v3/maintenance/status", {})
        header, applied_index = status["header"], int(status.get("raftAppliedIndex", 0))
        is_leader = status.get("leader") == header["member_id"]
        has_leader = int(status.get("leader", 0)) != 0
        revision, member_id = int(header["revision"]), int(header["member_id"])
        return MemberStatus(status["version"], applied_index, revision, is_leader, has_leader, member_id)

    async def read_statuses(
        self, members: Sequence[NodeConfig], timeout_seconds: float = _TIMEOUT_SECONDS
    ) -> dict[NodeConfig, MemberStatus]:
        """Return the status of each of ``members`` that answers."""
        calls = [asyncio.wait_for(self.read_status(member.address), timeout_seconds) for member in members]
        replies = zip(members, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {member: reply for member, reply in replies if isinstance(reply, MemberStatus)}

    async def transfer_leadership(self, leader_address: Address, successor_id: int) -> None:
        url = f"https://{leader_address}/v3/maintenance/transfer-leadership"
        await self._send_request(url, {"targetID": str(successor_id)})

    async def read_metrics(self, address: Address) -> str:
        """Return the member's metrics, in the text format of Prometheus."""
        url, timeout = f"https://{address}/metrics", aiohttp.ClientTimeout(_TIMEOUT_SECONDS)
        try:
            async with self._session.get(url, headers={"Accept-Encoding": "identity"}, timeout=timeout) as response:
                return await response.text()
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdUnavailableError(f"{url}: {type(error).__name__}") from error

    async def list_members(self, address: Address) -> list[Json]:
        url = f"https://{address}/v3/cluster/member/list"
        return list((await self._send_request(url, {"linearizable": True}, _SCAN_TIMEOUT_SECONDS))["members"])

    async def set_peer_url(self, address: Address, member_id: str, peer_url: str) -> None:
        url = f"https://{address}/v3/cluster/member/update"
        await self._send_request(url, {"ID": member_id, "peerURLs": [peer_url]}, _SCAN_TIMEOUT_SECONDS)

    async def read_store_hash(self, address: Address, revision: int) -> StoreHash:
        url = f"https://{address}/v3/maintenance/hashkv"
        timeout_seconds = self._hash_timeouts.get(address, _SCAN_TIMEOUT_SECONDS)
        try:
            response = await self._send_request(url, {"revision": revision}, timeout_seconds)
        except EtcdUnavailableError as error:
            if isinstance(error.__cause__, TimeoutError):  # The duration of a hash grows with the database.
                self._hash_timeouts[address] = 2 * timeout_seconds
            raise
        return StoreHash(int(response.get("compact_revision", 0)), int(response.get("hash", 0)))

    async def iterate_items(self, address: Address, revision: int) -> AsyncIterator[Json]:
        """Yield every key and value at ``revision``. They are not decoded, because a corrupt key may be invalid."""
        start_key, has_more = b"\0", True
        while has_more:
            body = {"key": encode_bytes(start_key), "range_end": encode_bytes(b"\0"), "revision": revision}
            body |= {"limit": _PAGE_KEY_COUNT, "serializable": True}
            page = await self._send_request(f"https://{address}/v3/kv/range", body, _SCAN_TIMEOUT_SECONDS)
            items = page.get("kvs", [])
            for item in items:
                yield item
            last_key = max((b64decode(item.get("key", "")) for item in items), default=b"")
            start_key, has_more = last_key + b"\0", page.get("more", False) and last_key >= start_key

    async def read_cluster_version(self, peer_url: str) -> EtcdVersion | None:
        """Return the version that a joining member must be able to open; None before the first leader has set it.

        The peer port answers as soon as the member has loaded its database.
        """
        text = (await self._send_request(f"{peer_url}/version"))["etcdcluster"]
        return EtcdVersion.parse(text) if text[0].isdigit() and not text.startswith("3.0.") else None

    async def read_ranges(self, address: Address, requests: Sequence[Get]) -> list[list[KeyValue]]:
        """Return what the member has applied: committed values, which may be outdated."""
        operations = [{"request_range": get.to_json()["request_range"] | {"serializable": True}} for get in requests]
        response = await self._send_request(f"https://{address}/v3/kv/txn", {"success": operations})
        return [decode_items(result["response_range"]) for result in response["responses"]]

    async def close(self) -> None:
        await self._session.close()

    async def _send_request(
        self, url: str, body: Json | None = None, timeout_seconds: float = _TIMEOUT_SECONDS
    ) -> Json:
        method, timeout = "GET" if body is None else "POST", aiohttp.ClientTimeout(timeout_seconds)
        try:
            async with self._session.request(
                method, url, json=body, raise_for_status=True, timeout=timeout
            ) as response:
                return msgspec.json.decode(await response.read(), type=Json)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise EtcdUnavailableError(f"{url}: {type(error).__name__}") from error
