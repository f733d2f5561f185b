"""A cluster of real processes on this machine, with fault injection. Every method may be called from async tests."""

import asyncio
import inspect
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.daemon import get_supervisor_pid, stop_supervisor
from tdopf.cluster.supervisor.local_cluster import read_cluster_status, run_with_context, start_local_cluster
from tdopf.cluster.supervisor.operations import start_node, stop_node
from tdopf.cluster.supervisor.status import get_process_states, wait_until_ready
from tdopf.filesystem.volatile_record import VolatileRecord
from tdopf.results.look_ahead.policy import PLAN_ERROR_MESSAGE
from testbed.stored_blobs import StoredCopy

INFRASTRUCTURE_ROLES = (Role.ETCD, Role.STORAGE)


def wait_until(condition, timeout=60.0):
    """Return the first true value of ``condition()``."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"{condition} was not true within {timeout} s"
        time.sleep(0.05)
    return value


async def wait_until_async(condition, timeout=60.0):
    """Return the first true value of ``condition()``, which may be a coroutine, without blocking the event loop."""
    async with asyncio.timeout(timeout):
        while True:
            value = condition()
            if value := (await value if inspect.isawaitable(value) else value):
                return value
            await asyncio.sleep(0.05)


def run_in_thread(function, *arguments, **options):
    """Call a function that runs its own event loop, whether or not this thread already runs one."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(function, *arguments, **options).result()


def has_exited(process):
    try:
        return not process.is_running() or (process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1)
    except psutil.NoSuchProcess:
        return True


async def find_etcd_leader(context):
    for member in context.config.get_nodes(Role.ETCD):
        status = await context.etcd.endpoints.post_to_member(member.address, "maintenance/status", {})
        if status["leader"] == status["header"]["member_id"]:
            return member.name
    raise RuntimeError("etcd has no leader")


def transfer_etcd_leadership(cluster, member):
    async def transfer_leadership(context):
        with suppress(EtcdError, RuntimeError):
            if (leader := context.config.get_node(await find_etcd_leader(context))) == member:
                return True
            post = context.etcd.endpoints.post_to_member
            member_id = (await post(member.address, "maintenance/status", {}))["header"]["member_id"]
            await post(leader.address, "maintenance/transfer-leadership", {"targetID": member_id})
        return False

    wait_until(lambda: cluster.run(transfer_leadership))


class RunningCluster:
    def __init__(self, path):
        self.path = path
        self.directory = ClusterDirectory(path)

    @property
    def config(self):
        return self.directory.read_config()

    @property
    def urls(self):
        return self.config.get_gateway_urls()

    @property
    def tokens(self):
        return self.directory.read_tokens()

    def connect(self):
        """Return the cluster's RPC, etcd and blob clients, for use in ``async with``."""
        return ClusterContext(ClusterDirectory(self.path))

    def run(self, operation):
        """Return the result of the coroutine ``operation(context)``."""
        return run_in_thread(run_with_context, self.path, operation)

    def get_status(self):
        return run_in_thread(read_cluster_status, self.path)

    def get_node_names(self, role=None, failure_domain=None):
        nodes = [node for node in self.config.nodes if role in (None, node.role)]
        return [node.name for node in nodes if failure_domain in (None, node.failure_domain)]

    def get_process_state(self, name):
        return wait_until(lambda: self.run(get_process_states).get(name))

    def get_pid(self, name):
        """Return the node's process id, waiting for a restart if it is down."""
        return wait_until(lambda: self.get_process_state(name).pid)

    def list_processes(self):
        """Return this host's supervisor and all of its descendants."""
        supervisor = psutil.Process(wait_until(lambda: get_supervisor_pid(self.directory)))
        return [supervisor, *supervisor.children(recursive=True)]

    def kill_node(self, *names):
        """Send SIGKILL to the nodes together, and return once the supervisor has noticed. It then restarts them."""
        pids = {name: self.get_pid(name) for name in names}
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: all(self.get_process_state(name).pid != pid for name, pid in pids.items()))

    def pause_node(self, name):
        process = psutil.Process(self.get_pid(name))
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)

    def resume_node(self, name):
        os.kill(self.get_pid(name), signal.SIGCONT)

    def stop_node(self, name):
        """Terminate the node, and keep it down until ``start_node``."""
        self.run(lambda context: stop_node(context, name))

    def start_node(self, name, wait=True):
        self.run(lambda context: start_node(context, name))
        if wait:
            self.wait_until_ready(name)

    def wait_until_ready(self, *names, timeout=120.0):
        """Wait for the named nodes, or for all of them."""
        nodes = [self.config.get_node(name) for name in names] or self.config.nodes
        self.run(lambda context: wait_until_ready(context, nodes, timeout))

    def get_blob_copy(self, name, ref):
        return StoredCopy(self.directory.get_node_directory(name), ref)

    def erase_disk(self, name):
        shutil.rmtree(self.directory.get_node_directory(name))

    def copy_disk(self, name):
        """Return a copy of the node's directory, taken while its process is paused."""
        self.pause_node(name)
        try:
            return shutil.copytree(
                self.directory.get_node_directory(name), self.directory.nodes_directory / f"copy-{time.monotonic_ns()}"
            )
        finally:
            self.resume_node(name)

    def restore_disk(self, name, copy):
        self.erase_disk(name)
        copy.rename(self.directory.get_node_directory(name))

    def kill_all(self):
        """Kill every process of this host, the supervisor first."""
        processes = self.list_processes()
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        wait_until(lambda: all(map(has_exited, processes)))

    def start(self, **options):
        return run_in_thread(start_local_cluster, self.path, stop_with_caller=True, **options)

    def stop(self):
        stop_supervisor(self.directory)

    def clear_memory(self):
        """Remove what a reboot of the stopped host would."""
        for path in (self.directory.config_vote_path, *self.directory.nodes_directory.glob("*/marks-v1")):
            shutil.rmtree(VolatileRecord(path).directory, ignore_errors=True)

    def destroy(self):
        """Stop, and delete the nodes' data (etcd preallocates 128 MB a member). The logs remain."""
        self.stop()
        self.clear_memory()
        shutil.rmtree(self.directory.nodes_directory, ignore_errors=True)

    def restart(self, **options):
        self.stop()
        return self.start(**options)

    def read_log(self, name):
        return self.directory.get_log_path(name).read_text()


@contextmanager
def start_cluster(parent_directory, worker_count=2, *, permits_plan_errors=False, **options):
    """Run a cluster in ``parent_directory / "cluster"``; ``options`` are those of ``start_local_cluster``."""
    cluster = RunningCluster(parent_directory / "cluster")
    try:
        cluster.start(worker_count=worker_count, **options)
        yield cluster
    finally:
        cluster.destroy()
    for path in () if permits_plan_errors else cluster.directory.log_directory.glob("*.log"):
        assert PLAN_ERROR_MESSAGE.encode() not in path.read_bytes(), f"{path} has an internal error in a plan"
