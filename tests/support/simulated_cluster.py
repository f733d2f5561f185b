"""The real coordinator and worker code on a simulated network and a virtual clock, with a stand-in for the numerics.

The stand-in's state is a hash of every row that it has been given, so a reply from any other state is detected.
"""

import asyncio
import inspect
import itertools
import random
import selectors
import zlib
from contextlib import nullcontext
from functools import partial, wraps
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.priority import WorkClass
from tdopf.cluster.catalog.records import GridId, ModelVersion
from tdopf.cluster.catalog.study_keys import StudyName
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role
from tdopf.cluster.coordinator.domain_monitor import monitor_domains
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.replicator import ReplicationTarget, Replicator
from tdopf.cluster.coordinator.rounds.attempt import Attempt
from tdopf.cluster.coordinator.rounds.feeder_pool import ClusterFeederPool
from tdopf.cluster.coordinator.rounds.worker_errors import WorkerErrors
from tdopf.cluster.coordinator.settings import CoordinatorSettings
from tdopf.cluster.coordinator.studies.routing import StudyRouter
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.protocol.work import Finalize
from tdopf.cluster.relay.node import create_handlers
from tdopf.cluster.runtime.status import GET_STATUS, NodeStatus
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.transport.method import EncodedRequest, RemoteError, UnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.cluster.transport.versions import BUILD_ID
from tdopf.cluster.worker import replicas, session
from tdopf.cluster.worker.node import Worker
from tdopf.cluster.worker.scheduler import Scheduler
from tdopf.formats.codec import decode_value
from tdopf.model.forecast import OverrideTable
from tdopf.model.grid import GridSettings
from tdopf.results import lifecycle
from tdopf.results.feeder_case import FeederCase
from tdopf.results.warm_starts import COLD_START
from tdopf.solver.interface import FeederCommand, FeederStateLostError, Operation
from tdopf.solver.protocol import Reply

GRID_ID = GridId("grid", 0)


class _TimeSkippingSelector(selectors.DefaultSelector):
    now = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "every task is blocked"
        self.now += timeout
        return []


def run_in_virtual_time(coroutine):
    selector = _TimeSkippingSelector()

    class VirtualLoop(asyncio.SelectorEventLoop):
        def time(self):
            return selector.now

        def run_in_executor(self, executor, function, *arguments):
            async def call_function():
                return function(*arguments)

            return self.create_task(call_function())

    callback_errors = []
    with asyncio.Runner(loop_factory=lambda: VirtualLoop(selector)) as runner:
        runner.get_loop().set_exception_handler(lambda _, context: callback_errors.append(context))
        result = runner.run(asyncio.wait_for(coroutine, 3000))
    assert not callback_errors
    return result


def hash_state(state, row):
    return float(zlib.crc32(row.tobytes(), int(state)))


class HashingSolver:
    """Replies with its warm start (0 if cold) and the hash of its rows since the last START."""

    injected_error = None

    def __init__(self, feeder, formulation):
        self.end_case()

    def begin_case(self, conditions, warm_start, emergency_limits, shortage):
        self.origin = 0.0 if warm_start is None else warm_start[0]

    def execute_command(self, command, row):
        if self.injected_error:
            self.state = 1.0
            raise self.injected_error
        self.state = hash_state(0 if command.operation is Operation.START else self.state, row)
        reply = np.zeros(len(Reply))
        reply[[0, 1, Reply.LINEARIZED_BARRIER]] = self.origin, self.state, command.barrier
        return reply

    def get_solution(self):
        return [self.origin, self.state]

    def get_warm_start(self):
        return np.array([self.state])

    export_state = get_warm_start

    def import_state(self, state):
        self.state = state[0]

    def end_case(self):
        self.origin = self.state = None


def replace_numerics(monkeypatch):
    def get_time():
        return asyncio.get_running_loop().time()

    monkeypatch.setattr(session, "time", SimpleNamespace(thread_time=get_time, process_time=get_time))
    monkeypatch.setattr(Scheduler, "sum_less_urgent_cpu_seconds", lambda *_: 0.0)  # It reads real clocks.
    monkeypatch.setattr(replicas, "decode_feeder", lambda data: SimpleNamespace(name=data.decode(), conditions=None))
    monkeypatch.setattr(replicas, "encode_feeder", lambda feeder: feeder.name.encode())
    monkeypatch.setattr(lifecycle, "FeederSolver", HashingSolver)
    monkeypatch.setattr(lifecycle, "Formulation", lambda *_: None)
    monkeypatch.setattr(lifecycle, "find_stopped_ders", lambda *_: None)
    monkeypatch.setattr(lifecycle, "value_der_energy", lambda _, conditions, __: conditions)
    monkeypatch.setattr(lifecycle.CompiledFeeder, "estimate_case_bytes", lambda _: 1)
    monkeypatch.setattr(lifecycle, "prepare_switched_feeder", lambda feeder, *_: FeederCase(feeder, None))
    monkeypatch.setattr(lifecycle.LoadedFeeder, "finalize_case", lambda self, *_: (self.solver.get_solution(), b"part"))


class MemoryBlobs(dict):
    def add_blob(self, data):
        self[compute_blob_ref(data)] = data
        return compute_blob_ref(data)

    async def put_stripe(self, data, placement_key):
        return self.add_blob(data)

    async def get_many(self, refs):
        await asyncio.sleep(0.01)
        return [self[ref] for ref in refs]


class SimulatedWorker:
    """Also stands in for a relay."""

    def __init__(self, cluster, build):
        self.worker = Worker(cluster, cluster.blobs, cluster.study_memory_bytes)
        # The names of the other methods include the build.
        self.handlers = {**self.worker.get_handlers(), **create_handlers(cluster)} if build == BUILD_ID else {}
        self.handlers[GET_STATUS] = lambda _: NodeStatus(0, self.worker.get_details(), build)
        self.inbox = asyncio.Queue()
        self.calls = []
        self.tasks = BackgroundTasks()
        self.paused_until = self.holds_replies_until = 0.0


class SimulatedCluster:
    """Also stands in for every node's RpcClient. Requests to a worker arrive in order; replies arrive in any order."""

    def __init__(
        self,
        seed=0,
        worker_count=6,
        domain_count=3,
        feeder_count=24,
        study_memory_bytes=1000,
        has_relays=False,
        **settings,
    ):
        self.study_memory_bytes = study_memory_bytes
        self.loop = asyncio.get_running_loop()
        self.random = random.Random(seed)
        self.settings = CoordinatorSettings(**settings)
        self.rpc, self.blobs = self, MemoryBlobs()
        self.names = [f"worker-{index}" for index in range(worker_count)]
        nodes = [
            NodeConfig(name, Role.WORKER, f"host-{index % domain_count}", f"domain-{index % domain_count}", name, 1)
            for index, name in enumerate(self.names)
        ]
        self.relay_names = [f"relay-{index}" for index in range(domain_count) if has_relays]
        for index, name in enumerate(self.relay_names):
            nodes.append(NodeConfig(name, Role.RELAY, "host", f"domain-{index}", name, 1))
        self.config = ClusterConfig(
            cluster_id="simulation", revision=1, hosts=(), nodes=tuple(nodes), settings={"coordinator": settings}
        )
        self.model = self.create_model([f"f{index}" for index in range(feeder_count)])
        self.workers = {}
        for name in self.names + self.relay_names:
            self.start_worker(name)

    def create_model(self, keys, number=1):
        blobs = {key: self.blobs.add_blob(key.encode()) for key in keys}
        version = ModelVersion(number, "", compute_blob_ref(b""), 1, len(keys), len(keys), 0.0)
        return LoadedModel(version, SimpleNamespace(settings=GridSettings()), None, blobs, dict.fromkeys(keys, 1))

    def start_worker(self, name, build=BUILD_ID):
        if name not in self.workers:
            node = self.workers[name] = SimulatedWorker(self, build)
            node.tasks.start(self._serve_requests(node))

    async def kill_worker(self, name):
        self.reset_connections(name)
        if node := self.workers.pop(name, None):
            await node.tasks.cancel_all()

    def reset_connections(self, name):
        """Fail the calls in flight; a request that has not been read is lost."""
        for call in list(self.workers[name].calls) if name in self.workers else ():
            _complete_call(call, UnavailableError("connection reset"))

    def pause_worker(self, name, seconds):
        if name in self.workers:
            self.workers[name].paused_until = self.loop.time() + seconds

    def break_worker(self, name, error, seconds=float("inf")):
        """Make each of the worker's feeders corrupt its state and raise ``error``."""
        if node := self.workers.get(name):
            broken_until, map_items = self.loop.time() + seconds, node.worker._scheduler.map_items

            def call_with_error(function, *arguments):
                HashingSolver.injected_error = error if self.loop.time() < broken_until else None
                try:
                    return function(*arguments)
                finally:
                    HashingSolver.injected_error = None

            node.worker._scheduler.map_items = lambda priority, function, *iterables: map_items(
                priority, partial(call_with_error, function), *iterables
            )

    def hold_replies(self, name, seconds):
        if name in self.workers:
            self.workers[name].holds_replies_until = self.loop.time() + seconds

    def call(self, address, method, request, *, timeout, channel=""):
        if isinstance(request, EncodedRequest):
            request = decode_value(request.head, method.request_type)
        call = self.loop.create_future()
        timer = self.loop.call_later(timeout, _complete_call, call, UnavailableError("timeout"))
        call.add_done_callback(lambda _: (timer.cancel(), call.cancelled() or call.exception()))
        if node := self.workers.get(address.host):
            node.calls.append(call)
            call.add_done_callback(node.calls.remove)
            node.inbox.put_nowait((method, request, call))
        else:
            _complete_call(call, UnavailableError("connection refused"))
        return call

    async def _serve_requests(self, node):
        while True:
            method, request, call = await node.inbox.get()
            await asyncio.sleep(max(node.paused_until - self.loop.time(), self.random.uniform(0, 0.002)))
            if call.cancelled() or not call.done():
                node.tasks.start(self._answer_request(node, method, request, call))

    async def _answer_request(self, node, method, request, call):
        try:
            outcome = node.handlers[method](request)
            outcome = await outcome if inspect.isawaitable(outcome) else outcome
        except Exception as error:
            outcome = RemoteError(type(error).__name__, str(error))
        arrival = max(self.loop.time(), node.holds_replies_until) + self.random.uniform(0.02, 0.03)
        self.loop.call_at(arrival, _complete_call, call, outcome)


def _complete_call(call, outcome):
    if not call.done():
        (call.set_exception if isinstance(outcome, Exception) else call.set_result)(outcome)


class SimulatedLeader:
    """Plays the master, and asserts that every row that it receives comes from the one state that it may."""

    def __init__(self, cluster, epoch=1, published_id=COLD_START, incarnation=0):
        self.incarnation = incarnation
        self.cluster, self.epoch, self.published_id = cluster, epoch, published_id
        self.membership = Membership(cluster)
        target = ReplicationTarget(cluster.model, published_id, {})
        self.replicator = Replicator(Leadership("grid", epoch, 0), self.membership, target, incarnation)
        self.attempt_numbers = itertools.count(1)
        self.generator = cluster.random  # The source of the master's commands and rows.
        self.tasks = BackgroundTasks()
        self.tasks.start(self.membership.monitor_nodes())
        self.tasks.start(self.replicator.replicate_forever())

    @property
    def placement(self):
        return self.replicator.directory.placement

    async def wait_until_settled(self):
        await asyncio.sleep(10)
        health = self.replicator.get_health("leader")
        assert health.is_settled
        return health

    def update_target(self):
        self.replicator.set_target(ReplicationTarget(self.cluster.model, self.published_id, {}))

    async def solve_case(self, iteration_count=8, before_round=None, publishes=True, before_confirmation=None):
        """Return the attempts, and each feeder's warm start and final state.

        ``before_round(index)`` is awaited before each iteration, and with ``iteration_count`` before finalization.
        """
        errors = WorkerErrors()
        pool = ClusterFeederPool(await self._create_attempt(errors), lambda: self._create_attempt(errors))
        monitor = self.tasks.start(monitor_domains(self.membership, self.cluster))
        try:
            pool.attempts[0].scatter_setups()
            with self.replicator.hold_placement():
                replies = await self._iterate_with_restarts(pool, iteration_count, before_round)
                if before_round:
                    await before_round(iteration_count)
                task = Finalize(100.0, keeps_warm_start=not pool.attempts[0].tag.is_study)
                batches = await pool.finalize_feeders(task, np.ones(len(replies)))
                if before_confirmation:
                    await before_confirmation()
                stored = await pool.confirm_storage(task, np.ones(len(replies)), batches)
            self.membership.record_slow_workers(GRID_ID, pool.attempts[-1].find_slow_workers(), 100.0)
            self.membership.record_machine_seconds(pool.attempts[-1].machine_seconds.values())
        finally:
            monitor.cancel()
            pool.close()
            if not errors.confirmed_error:
                self.membership.demote_faulty_workers(errors.faulty_workers, 100.0)
        finalized = sorted(
            pair for batch in batches for pair in zip(batch.feeder_indices, batch.feeders.results, strict=True)
        )
        assert finalized == list(enumerate(replies[:, :2].tolist()))
        stored_indices = [index for batch in stored if batch.feeders.node_parts for index in batch.feeder_indices]
        assert sorted(stored_indices) == list(range(len(replies)))
        if publishes:
            self.published_id = pool.attempts[-1].tag.solve_id
            self.update_target()
        audits = [audit for attempt in pool.attempts for audit in attempt.audits]
        return SimpleNamespace(attempts=pool.attempts, audits=audits, origins=replies[:, 0], states=replies[:, 1])

    async def _route_attempt(self):
        await self.replicator.wait_until_routable()
        tag = CaseTag("grid", self.cluster.model.version.number, "case", self.epoch, next(self.attempt_numbers))
        return replace(tag, incarnation=self.incarnation), self.replicator.directory

    async def _create_attempt(self, errors):
        tag, directory = await self._route_attempt()
        model, settings = self.cluster.model, self.cluster.settings
        overrides = OverrideTable(len(model.blobs))
        return Attempt(tag, model, overrides, self.membership, directory, settings, errors)

    async def _iterate_with_restarts(self, pool, iteration_count, before_round):
        iterations = iter(range(iteration_count))
        while True:
            try:
                replies = await self._exchange_rows(pool, Operation.START, None)
                for iteration in iterations:
                    if before_round:
                        await before_round(iteration)
                    replies = await self._exchange_rows(pool, Operation.ADVANCE, replies)
                return replies
            except FeederStateLostError:
                continue

    async def _exchange_rows(self, pool, operation, previous):
        rows = np.array([[self.generator.random()] for _ in self.cluster.model.blobs])
        replies = await pool.exchange_async(FeederCommand(operation, self.generator.random(), 1.0, ()), rows)
        states = np.zeros(len(rows)) if previous is None else previous[:, 1]
        assert replies[:, 1].tolist() == list(map(hash_state, states, rows)), "a reply came from another state"
        assert previous is None or (replies[:, 0] == previous[:, 0]).all(), "a reply came from another warm start"
        return replies


def simulate(test):
    return wraps(test)(lambda **arguments: run_in_virtual_time(test(**arguments)))


async def start_warm_cluster(**options):
    """Return a cluster, its leader, and the outcome of a first case whose warm starts have been replicated."""
    cluster = SimulatedCluster(**options)
    leader = SimulatedLeader(cluster)
    await leader.wait_until_settled()
    first = await leader.solve_case()
    health = await leader.wait_until_settled()
    assert health.replicated_feeder_count == health.feeder_count
    return cluster, leader, first


def run_at_round(round_index, *actions):
    async def run_actions(index):
        for action in actions if index == round_index else ():
            if asyncio.iscoroutine(outcome := action()):
                await outcome

    return run_actions


class SimulatedStudy(SimulatedLeader):
    """Plays a study coordinator under the claim ``epoch``, beside ``leader``."""

    def __init__(self, leader, case_id, epoch, host="host-0"):
        self.leader, self.case_id, self.epoch = leader, case_id, epoch
        self.cluster, self.generator, self.tasks = leader.cluster, leader.generator, leader.tasks
        self.membership = Membership(self.cluster)
        self.router = StudyRouter(self.membership, host)
        self.batch = SimpleNamespace(model=self.cluster.model.version, study_count=500)
        self.replicator = SimpleNamespace(hold_placement=nullcontext)
        self.attempt_numbers = itertools.count(1)
        self.tasks.start(self.membership.monitor_nodes())

    async def solve_case(self, iteration_count=8, before_round=None):
        return await super().solve_case(iteration_count, before_round, publishes=False)

    async def prefetch_copies(self):
        await self.router.wait_for_workers()
        await self.router.prefetch_copies(self._get_grid(), self.batch, self.cluster.model.blobs)

    def _get_grid(self):
        latest = SimpleNamespace(solve_id=self.leader.published_id)
        return SimpleNamespace(name="grid", incarnation=0, id=GRID_ID, model=0, latest=latest)

    async def _route_attempt(self):
        grid = self._get_grid()
        tag = CaseTag("grid", 1, self.case_id, self.epoch, next(self.attempt_numbers), WorkClass.STUDY)
        is_batch = bool(StudyName("grid", self.case_id).batch_id)
        directory = await self.router.read_directory(grid, may_reuse=False, is_cold=is_batch)
        if is_batch:
            directory = await self.router.route_batch_study(grid, self.batch, self.cluster.model.blobs, directory)
        return tag, directory
