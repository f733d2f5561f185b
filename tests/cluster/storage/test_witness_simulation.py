"""The real writer and handoff, with seeded partitions, delays and corruption, in virtual time."""

import asyncio
import itertools
import random
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tdopf.cluster.config.schema import compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.handoff import run_handoff
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.method import UnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.formats.codec import decode_value
from tests.cluster.config.test_sites import plan_sites
from tests.support.simulated_cluster import simulate


class SimulatedGroup:
    def __init__(self, seed, hosts_per_site):
        self.random, self.tasks = random.Random(seed), BackgroundTasks()
        self.config = plan_sites(hosts_per_site, hosts_per_site)
        self.sites = {node.address: self.config.get_site(node) for node in self.config.storage_groups[0]}
        (self.witness,) = [address for address, site in self.sites.items() if site == "w"]
        self.intact = {address: set() for address in self.sites}
        self.corrupt = {address: set() for address in self.sites}
        self.cut_links, self.saved, self.deleted_count = set(), set(), 0

    def connect(self, site):
        def call(address, method, request, *, timeout, channel=""):
            return self.tasks.start(self._answer_call(site, address, method, request, timeout), log_failure=False)

        return ReplicaGroup(lambda: self.config, 0, SimpleNamespace(call=call))

    def check_copies(self, ref):
        sites = [site for address, site in self.sites.items() if ref in self.intact[address]]
        assert len(sites) >= compute_majority(len(self.sites)) and len(set(sites)) > 1

    def create_witness_store(self):
        def delete_blob(ref):
            self.intact[self.witness].discard(ref)
            self.deleted_count += 1
            if ref in self.saved:
                self.check_copies(ref)

        index = SimpleNamespace(
            list_bucket=lambda bucket: sorted(self.intact[self.witness], key=str) if bucket == 0 else []
        )
        return SimpleNamespace(log=SimpleNamespace(index=index, delete_blob=delete_blob))

    async def write_blobs(self, site, count):
        group = self.connect(site)
        for _ in range(count):
            with suppress(messages.StorageUnavailableError):
                self.saved.add(ref := await group.put(self.random.randbytes(8)))
                self.check_copies(ref)

    async def copy_blobs(self):
        """Stands in for anti-entropy. A copy may be corrupt until a later pass replaces it."""
        while True:
            await asyncio.sleep(self.random.uniform(0, 1))
            source, target = self.random.sample(sorted(self.sites), 2)
            if target != self.witness and frozenset(map(self.sites.get, (source, target))) not in self.cut_links:
                for ref in sorted(self.intact[source] - self.intact[target], key=str):
                    self.random.choice([self.intact, self.intact, self.corrupt])[target].add(ref)

    async def cut_random_links(self):
        links = list(map(frozenset, itertools.combinations(sorted(set(self.sites.values())), 2)))
        while True:
            self.cut_links = set(self.random.sample(links, self.random.randrange(3)))
            await asyncio.sleep(self.random.uniform(0, 15))

    async def _answer_call(self, site, address, method, request, timeout):
        if frozenset((site, self.sites[address])) in self.cut_links:
            await asyncio.sleep(timeout)
            raise UnavailableError("timeout")
        await asyncio.sleep(self.random.expovariate(4))
        intact, reply = self.intact[address], None
        if method is messages.WRITE_BLOB:
            intact.add(decode_value(request.head + bytes(request.tail), method.request_type).ref)
        elif method is messages.RETAIN_BLOBS:
            reply = [ref in intact for ref in request]
        else:
            held = [index for index, ref in enumerate(request) if ref in intact or ref in self.corrupt[address]]
            reply = messages.LocateReply(held, 1, self.config.revision, tuple(self.sites))
        await asyncio.sleep(self.random.expovariate(4))
        return reply


@pytest.mark.parametrize("hosts_per_site", [1, 2, 3])
@pytest.mark.parametrize("seed", range(5))
@simulate
async def test_every_saved_blob_is_always_on_a_majority_and_in_two_sites(seed, hosts_per_site):
    group = SimulatedGroup(seed, hosts_per_site)
    store = group.create_witness_store()
    handoff = group.tasks.start(run_handoff(store, group.connect("w"), BackgroundGate(), lambda: True, 1.0))
    group.tasks.start(group.copy_blobs())
    partitions = group.tasks.start(group.cut_random_links())
    await asyncio.gather(group.write_blobs("east", 60), group.write_blobs("west", 60))
    partitions.cancel()
    group.cut_links = set()
    await asyncio.sleep(200)

    if handoff.done():
        handoff.result()
    assert len(group.saved) > 60 and group.deleted_count > 0
    assert not group.intact[group.witness] & group.saved
    await group.tasks.cancel_all()
