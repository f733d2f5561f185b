"""A comparison of the members' records reads their files, and not etcd's cache of the newest keys."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tdopf.cluster.config import layout
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd import comparison
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError
from tdopf.cluster.etcd.recovery import Survey
from tdopf.cluster.etcd.repair_plan import StoreHash
from testbed.deployment import create_loopback_host

pytestmark = pytest.mark.anyio


class ScriptedMembers:
    """Two members with different hashes. Each scans its cache until a linearizable read has followed a put."""

    def __init__(self, put_error=None, stalls_after_put=False):
        config = layout.plan_deployment(list(map(create_loopback_host, "abc")), 0, gateway_port=7380)
        self.peers = config.get_nodes(Role.ETCD)[1:]
        self._checksums = {peer.address: index for index, peer in enumerate(self.peers)}
        self._put_error, self._stalls_after_put = put_error, stalls_after_put
        self._has_put, self._flushed_addresses = False, set()

    async def put(self, key, value):
        if self._put_error:
            raise self._put_error
        self._has_put = True

    async def is_member_serving(self, address, timeout):
        if self._has_put:
            if self._stalls_after_put:
                return False
            self._flushed_addresses.add(address)
        return True

    async def read_status(self, address):
        return SimpleNamespace(revision=5)

    async def read_store_hash(self, address, revision):
        return StoreHash(0, self._checksums[address])

    async def iterate_items(self, address, revision):
        yield {"version": self._checksums[address] if address in self._flushed_addresses else 0}

    async def find_sources(self):
        return await comparison.StoreComparer(Mock(), Mock(), self, self, lambda _: False).find_sources(self.peers, 3)


@pytest.fixture(autouse=True)
def replace_survey(monkeypatch):
    monkeypatch.setattr(comparison, "survey_members", AsyncMock(return_value=Survey({}, {})))


@pytest.mark.parametrize(
    ("faults", "message"),
    [
        pytest.param({}, "databases of etcd-1, etcd-2 differ", id="members apply the put late"),
        pytest.param({"put_error": EtcdUnavailableError("timeout")}, "timeout", id="put times out"),
        pytest.param({"stalls_after_put": True}, "etcd-1 stopped serving", id="member stalls"),
    ],
)
async def test_cached_records_make_no_differing_database_a_source(faults, message):
    with pytest.raises(EtcdError, match=message):
        await ScriptedMembers(**faults).find_sources()


async def test_databases_are_compared_beyond_the_quota():
    members = ScriptedMembers(EtcdError("etcdserver: mvcc: database space exceeded"))
    assert await members.find_sources() == {"etcd-1", "etcd-2"}
