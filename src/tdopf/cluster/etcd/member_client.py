"""Requests that one etcd member answers from its own state, with or without a quorum."""

import ssl
from collections.abc import Sequence
from typing import NamedTuple

import aiohttp
import msgspec

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.endpoints import OMITTED_HEADERS
from tdopf.cluster.etcd.messages import EtcdUnavailableError, Get, Json, KeyValue, decode_items
from tdopf.cluster.etcd.repair_plan import StoreHash
from tdopf.cluster.etcd.versions import EtcdVersion

_TIMEOUT_SECONDS = 2.0


class MemberStatus(NamedTuple):
    version: str
    applied_index: int
    revision: int
    is_leader: bool
    has_leader: bool


class MemberClient:
    """Each method raises ``EtcdUnavailableError`` if the member does not answer. Create it on an event loop."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        connector = aiohttp.TCPConnector(ssl=tls_context, limit_per_host=8)
        self._session = aiohttp.ClientSession(
            connector=connector, skip_auto_headers=OMITTED_HEADERS, timeout=aiohttp.ClientTimeout(_TIMEOUT_SECONDS)
        )

    async def read_status(self, address: Address) -> MemberStatus:
        status = await self._send_request(f"https://{address}/v3/maintenance/status", {})
        header, applied_index = status["header"], int(status.get("raftAppliedIndex", 0))
        is_leader = status.get("leader") == header["member_id"]
        has_leader = int(status.get("leader", 0)) != 0
        return MemberStatus(status["version"], applied_index, int(header["revision"]), is_leader, has_leader)

    async def read_store_hash(self, address: Address, revision: int) -> StoreHash:
        url = f"https://{address}/v3/maintenance/hashkv"
        response = await self._send_request(url, {"revision": revision})
        return StoreHash(int(response.get("compact_revision", 0)), int(response.get("hash", 0)))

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

    async def _send_request(self, url: str, body: Json | None = None) -> Json:
        method = "GET" if body is None else "POST"
        try:
            async with self._session.request(method, url, json=body, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=Json)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise EtcdUnavailableError(f"{url}: {type(error).__name__}") from error
