import asyncio

from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor.host import Supervisor
from tdopf.cluster.transport.server import RpcServer
from tdopf.cluster.transport.tasks import cancel_tasks
from testbed.cluster import start_cluster
from testbed.deployment import create_loopback_host


async def copy_stream(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()


def test_probe_detects_that_new_connections_reach_another_supervisor(tmp_path):
    async def probe_around_change(context):
        supervisors, addresses = [Supervisor(context) for _ in "ab"], [create_loopback_host(n).address for n in "ab"]
        tls_context = context.directory.create_tls_context(server_side=True)
        tasks = [
            asyncio.create_task(RpcServer(address, tls_context, supervisor._get_handlers()).serve())
            for address, supervisor in zip(addresses, supervisors, strict=True)
        ]

        async def forward_connection(reader, writer):
            target_reader, target_writer = await asyncio.open_connection(*addresses[0])
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

        proxy = await asyncio.start_server(forward_connection, *context.config.hosts[0].address)
        results = [await supervisors[0]._identity.check_address()]
        addresses.reverse()  # Like a change of a DNS record, this affects only new connections.
        results.append(await supervisors[0]._identity.check_address())
        addresses.reverse()
        results.append(await supervisors[0]._identity.check_address())
        conflicts = [supervisors[0]._identity.is_replaced]
        conflicts += [supervisors[0]._identity.consume_conflict() for _ in range(2)]
        proxy.close()
        await cancel_tasks(tasks)
        return results, conflicts

    with start_cluster(tmp_path, roles=(Role.ETCD,)) as cluster:
        cluster.stop()
        results, conflicts = cluster.run(probe_around_change)
    assert results == [True, False, True]
    assert conflicts == [True, True, False]  # A conflict between two reconciliations is reported once.
