"""A gateway behind a slow link tells its clients to prefer another."""

from types import SimpleNamespace

import pytest

from tdopf.cluster.config import layout
from tdopf.cluster.runtime.slow_hosts import Cause, SlowHost
from tdopf.service import health


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("slow_names", "cause", "is_ready"),
    [("a", Cause.LINK, False), ("a", Cause.DISK, True), ("b", Cause.LINK, True), ("abc", Cause.LINK, True)],
)
async def test_gateway_is_not_ready_if_another_has_a_faster_link(monkeypatch, slow_names, cause, is_ready):
    async def read_slow_hosts(_context):
        return [SlowHost(name, cause, 1.0) for name in slow_names]

    async def find_no_problem():
        return None

    config = layout.plan_deployment([layout.parse_host(f"{name}=host-{name}") for name in "abc"], 1, gateway_port=7380)
    directory = SimpleNamespace(read_host_name=lambda: "a", has_token_replacement_record=lambda: False)
    probe = health.HealthProbe(SimpleNamespace(config=config, directory=directory), None)
    monkeypatch.setattr(health, "read_slow_hosts", read_slow_hosts)
    monkeypatch.setattr(probe, "_find_quorum_problem", find_no_problem)
    assert await probe.find_readiness_problem() == (None if is_ready else "this gateway's host has a slow link")
