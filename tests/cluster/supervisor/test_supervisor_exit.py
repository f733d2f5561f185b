import subprocess
import sys

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.supervisor import ports
from tdopf.cluster.supervisor.daemon import get_supervisor_pid, stop_supervisor
from testbed.cluster import wait_until

MAIN_THREAD_EXITS_FIRST = """
import ctypes, fcntl, os, signal, sys, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
fcntl.lockf(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
signal.sigwait([signal.SIGTERM])
threading.Timer(1, os._exit, [0]).start()
ctypes.CDLL(None).pthread_exit(None)
"""


def test_gateway_port_is_free_once_the_supervisor_has_stopped(tmp_path):
    directory = ClusterDirectory(tmp_path)
    port, lock = ports.reserve_gateway_port(ports.sample_gateway_ports())
    command = [sys.executable, "-c", MAIN_THREAD_EXITS_FIRST, directory.lock_path]
    with subprocess.Popen(command, pass_fds=[lock.fileno()]):
        lock.close()
        wait_until(lambda: get_supervisor_pid(directory))
        stop_supervisor(directory)
        reserved_port, lock = ports.reserve_gateway_port([port])
        lock.close()
    assert reserved_port == port
