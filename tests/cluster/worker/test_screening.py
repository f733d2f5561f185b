"""A worker's screening handler and the coordinator's pool, joined without a network."""

import asyncio
from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import structs

from tdopf.cluster.catalog.priority import WorkClass
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.screening.pool import ClusterScreeningPool
from tdopf.cluster.protocol.screening import MissingPartError, ScreeningReply, decode_point, encode_point
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.method import RemoteError
from tdopf.cluster.worker.scheduler import Scheduler
from tdopf.cluster.worker.screening import ScreeningHandler
from tdopf.formats.codec import decode_value, encode_value
from tdopf.local.screening import LocalScreeningPool
from tdopf.model import screening
from tdopf.model.contingency import OperatingPoint, list_outage_indices
from tdopf.results.screening import PointScreener
from tdopf.solver.transmission_only import solve_transmission
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network, update_rows


@pytest.fixture(scope="module")
def point():
    network = NETWORK_VARIANTS["all_generator_features"](create_network())
    return OperatingPoint(network, solve_transmission(network).solution)


@pytest.fixture
def query(point, monkeypatch):
    monkeypatch.setattr(screening, "_SHARD_SIZE_MIN", 1)
    monkeypatch.setattr("tdopf.local.screening._PROCESS_SIZE_MIN", 1)
    return screening.ScreeningQuery(list_outage_indices(point.network), 0.0, 0.0, -0.5, -0.05, 2)


def screen_points(points, query, workers=("a", "b"), change_reply=lambda worker, reply: reply):
    """Return the encoded screening of each point, and for each the part counts of the requests."""
    part_counts = []

    async def run_scenario():
        handlers = {name: ScreeningHandler(Scheduler(), BackgroundGate()) for name in workers}

        async def call_node(name, method, request, timeout):
            part_counts[-1].append(len(request.parts))
            try:
                reply = await handlers[name].screen_outages(decode_value(encode_value(request), method.request_type))
            except MissingPartError as error:
                raise RemoteError(type(error).__name__, str(error)) from error
            return change_reply(name, decode_value(encode_value(reply), ScreeningReply))

        membership = SimpleNamespace(
            workers=handlers,
            reachable_workers=set(workers),
            silent_workers=set(),
            get_demoted_workers=set,
            call_node=call_node,
        )
        with closing(ClusterScreeningPool(membership, WorkClass.STUDY)) as pool:
            results = []
            for each in points:
                part_counts.append([])
                results.append(encode_value(await asyncio.to_thread(pool.screen_outages, each, query, True)))
            return results

    return asyncio.run(run_scenario()), part_counts


def screen_serially(point, query):
    return encode_value(PointScreener(point).screen_outages(query, True))


def test_parts_restore_the_point(point):
    assert encode_value(decode_point(encode_point(point))) == encode_value(point)


def test_shards_give_the_serial_result_and_constant_parts_are_sent_once(point, query):
    changed = replace(point, network=update_rows(point.network, "buses", 3, load_mw=1.0))
    results, (first_counts, second_counts) = screen_points([point, changed], query)
    assert results == [screen_serially(point, query), screen_serially(changed, query)] and results[0] != results[1]
    assert (sorted(first_counts), sorted(second_counts)) == ([0, 0, 1, 1, 3, 3], [0, 0, 1, 1])


def test_forked_processes_give_the_serial_result(point, query):
    assert encode_value(LocalScreeningPool(2).screen_outages(point, query, True)) == screen_serially(point, query)


@pytest.mark.parametrize("outage_count", [0, 9])
def test_margins_and_gradients_are_divided_like_outages(point, query, outage_count):
    outages = query.outages
    pairs = np.column_stack(
        [outages[:6].repeat(2), np.resize([14, 2 * len(point.network.branches.in_service) + 3], 12)]
    )
    query = replace(query.select_outages(outages[:outage_count]), gradient_pairs=pairs, term_limit=5)
    query = replace(query, margin_outages=outages[:5], margin_fraction=1.05)
    shards = query.list_shards(len(point.network.buses.number), 2)
    assert [len(shard.margin_outages) for shard in shards[:3]] == [3, 2, 0] and len(shards[2].gradient_pairs) == 6
    findings = PointScreener(point).screen_outages(query, False).findings
    assert len(findings.gradients.outage) == 12 and len(findings.outages.outage) == outage_count
    assert screen_points([point], query)[0] == [screen_serially(point, query)]
    assert encode_value(LocalScreeningPool(2).screen_outages(point, query, True)) == screen_serially(point, query)


@pytest.mark.parametrize("stale_field", ["digests", "outages"])
def test_reply_for_another_request_is_discarded(point, query, stale_field):
    def change_reply(worker, reply):
        if worker != "stale":
            return reply
        findings = replace(reply.screening.findings, flows=reply.screening.findings.flows.select_rows(slice(0)))
        if stale_field == "outages":
            findings = replace(findings, outages=findings.outages.select_rows(slice(1, None)))
        digests = reply.digests[::-1] if stale_field == "digests" else reply.digests
        return structs.replace(reply, digests=digests, screening=reply.screening._replace(findings=findings))

    assert screen_points([point], query, ("stale", "a"), change_reply)[0] == [screen_serially(point, query)]
    with pytest.raises(WorkersUnavailableError):
        screen_points([point], query, ("stale",), change_reply)
