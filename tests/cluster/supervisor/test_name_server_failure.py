"""The hosts have DNS names, and the first of two name servers stops answering."""

import ctypes
import os
import re
import shutil
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from testbed.deployment import start_deployment
from testbed.network import create_network

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("ip"), reason="requires root and iproute2")

CLONE_NEWNS = 0x20000


class NameHandler(socketserver.DatagramRequestHandler):
    def handle(self):
        query = self.rfile.read()
        question = query[12 : query.index(0, 12) + 5]
        match, answer = re.search(rb"host-([a-c])", question), b""
        if match and question[-3] == 1:  # The query type is A.
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(f"10.42.0.{b'abc'.index(match[1]) + 1}")
        self.wfile.write(query[:2] + b"\x85\x80\0\1\0" + bytes([bool(answer), 0, 0, 0, 0]) + question + answer)


@contextmanager
def run_name_server(address):
    with socketserver.UDPServer((address, 53), NameHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def list_stopped_pids(tmp_path, check_cluster=lambda _: None):
    """Run in a thread of its own, which enters a new mount namespace."""
    (path := tmp_path / "resolv.conf").write_text("nameserver 10.42.0.253\nnameserver 10.42.0.254\n")
    with create_network("abc") as network:
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            raise OSError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rslave", "/"], check=True)
        subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
        network.run_ip("bridge", "address add 10.42.0.253/24 dev br0")
        network.addresses = {name: f"host-{name}.test" for name in "abc"}
        with (
            run_name_server("10.42.0.253") as first_server,
            run_name_server("10.42.0.254"),
            start_deployment(tmp_path, "abc", 0, ["etcd", "storage"], network=network) as cluster,
        ):
            pids = {cluster.get_pid(f"etcd-{index}") for index in range(3)}
            cluster.storage_pid = cluster.get_pid("storage-2")
            first_server.shutdown()  # Its socket stays open, so each query times out.
            check_cluster(cluster)
            time.sleep(16)
            return pids - {process.pid for name in "abc" for process in cluster.get_host(name).list_processes()}


def test_members_keep_running_without_the_first_name_server(tmp_path, monkeypatch):
    monkeypatch.setenv("RES_OPTIONS", "timeout:5")
    with ThreadPoolExecutor(1) as executor:
        assert not executor.submit(list_stopped_pids, tmp_path).result()


@pytest.mark.parametrize("lookup_seconds", [2, 6])
def test_storage_node_restarts_without_the_first_name_server(tmp_path, monkeypatch, lookup_seconds):
    def check_restart(cluster):
        os.kill(cluster.storage_pid, 9)
        time.sleep(15)
        with socket.socket() as connection:
            assert connection.connect_ex(("10.42.0.3", cluster.config.get_node("storage-2").port)) == 0

    monkeypatch.setenv("RES_OPTIONS", f"timeout:{lookup_seconds}")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(list_stopped_pids, tmp_path, check_restart).result()


def test_host_with_an_empty_etcd_disk_rejoins_without_the_first_name_server(tmp_path):
    def check_restart(cluster):
        cluster.get_host("c").kill_all()
        cluster.get_host("c").erase_disk("etcd-2")
        cluster.start_host("c")
        cluster.wait_until_ready(timeout=90)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(list_stopped_pids, tmp_path, check_restart).result()
