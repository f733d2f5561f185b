"""What a gateway answers while it may not know the newest rotation."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tdopf.cluster.config.directory import generate_tokens
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.service.access import Access, AccessControl
from tdopf.service.errors import HttpError


class EtcdWithStalledWatches:
    def __init__(self):
        self.items = {}
        self.read_delay_seconds = 0

    async def get(self, key):
        await asyncio.sleep(self.read_delay_seconds)
        return self.items.get(key)

    async def transact(self, _, puts):
        self.items |= {put.key: put for put in puts}
        return SimpleNamespace(succeeded=True)

    async def watch_prefix(self, _):
        yield {}
        await asyncio.Event().wait()


def test_other_gateway_refuses_a_token_once_its_revocation_returns(tmp_path):
    async def check_revocation():
        etcd, tokens = EtcdWithStalledWatches(), generate_tokens()
        gateways = []
        for directory in (tmp_path / "first", tmp_path / "second"):
            directory.mkdir()
            gateways.append(AccessControl(SimpleNamespace(etcd=etcd, tokens=tokens, data_directory=directory)))
            await gateways[-1].refresh_rotations()
        follower = asyncio.create_task(gateways[1].follow_rotations())
        assert await gateways[1].authorize_request(f"Bearer {tokens.read}", Access.READ) == Access.READ
        await gateways[0].rotate_token("read", generate_tokens().read, overlap_seconds=0)
        with pytest.raises(HttpError, match="not valid"):
            await gateways[1].authorize_request(f"Bearer {tokens.read}", Access.READ)
        follower.cancel()

    asyncio.run(check_revocation())


def test_isolated_gateway_does_not_call_an_unknown_token_invalid(tmp_path):
    async def check_statuses():
        etcd, header = EtcdWithStalledWatches(), f"Bearer {generate_tokens().read}"
        gateway = AccessControl(SimpleNamespace(etcd=etcd, tokens=generate_tokens(), data_directory=tmp_path))
        await gateway.refresh_rotations()
        with pytest.raises(HttpError) as connected:
            await gateway.authorize_request(header, Access.READ)
        etcd.get = AsyncMock(side_effect=EtcdUnavailableError("no member answered"))
        with pytest.raises(HttpError) as isolated:
            await gateway.authorize_request(header, Access.READ)
        assert (connected.value.reply.status_code, isolated.value.reply.status_code) == (401, 503)

    asyncio.run(check_statuses())


def test_gateway_that_was_paused_during_a_revocation_refuses_the_token(tmp_path):
    async def check_revocation():
        context = SimpleNamespace(etcd=EtcdWithStalledWatches(), tokens=generate_tokens(), data_directory=tmp_path)
        running, paused, isolated = gateways = [AccessControl(context) for _ in range(3)]
        await asyncio.gather(*(gateway.refresh_rotations() for gateway in gateways))
        await running.rotate_token("read", generate_tokens().read, overlap_seconds=0)
        context.etcd.read_delay_seconds = 1.2  # Its etcd member was paused too.
        with pytest.raises(HttpError, match="not valid"):
            await paused.authorize_request(f"Bearer {context.tokens.read}", Access.READ)

        isolated.refresh_rotations = AsyncMock(return_value=False)
        for _ in range(3):
            assert await isolated.authorize_request(f"Bearer {context.tokens.submit}", Access.READ) == Access.SUBMIT
        assert isolated.refresh_rotations.await_count == 1

    asyncio.run(check_revocation())
