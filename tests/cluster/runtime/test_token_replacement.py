"""What the hosts' answers show about a pending replacement of the tokens."""

from types import SimpleNamespace

import pytest

from tdopf.cluster.config import layout
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime.token_replacement import is_etcd_awaiting_token_replacement, set_token_replacement
from tdopf.cluster.transport.method import UnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from testbed.deployment import create_loopback_host

pytestmark = pytest.mark.anyio

UNREACHABLE = UnavailableError("no reply")


def create_context(replies):
    config = layout.plan_deployment(list(map(create_loopback_host, "abc")), 1, gateway_port=7380)
    replies = dict(zip((host.address for host in config.hosts), replies, strict=True))

    async def get_reply(address):
        if isinstance(replies[address], Exception):
            raise replies[address]
        return replies[address]

    tasks = BackgroundTasks()
    rpc = SimpleNamespace(call=lambda address, *_, timeout: tasks.start(get_reply(address), log_failure=False))
    return SimpleNamespace(config=config, rpc=rpc)


@pytest.mark.parametrize(
    ("replies", "expected"),
    [
        ([UNREACHABLE, UNREACHABLE, True], True),
        ([False, True, UNREACHABLE], True),
        ([False, True, True], True),
        ([True, False, False], False),
        ([False, False, UNREACHABLE], False),
    ],
)
async def test_replacement_is_pending_unless_a_majority_lacks_the_record(replies, expected):
    assert await is_etcd_awaiting_token_replacement(create_context(replies)) is expected


async def test_minority_without_the_record_is_no_evidence():
    with pytest.raises(EtcdUnavailableError):
        await is_etcd_awaiting_token_replacement(create_context([False, UNREACHABLE, UNREACHABLE]))


async def test_record_must_reach_a_majority():
    await set_token_replacement(create_context([None, None, UNREACHABLE]), is_pending=True)
    with pytest.raises(UnavailableError):
        await set_token_replacement(create_context([None, UNREACHABLE, UNREACHABLE]), is_pending=True)
