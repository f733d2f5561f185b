"""A process that reaches only a minority of the members reads through the supervisor of one of them.

That member has a quorum, so its host reaches the etcd leader or, if it is the leader, a majority.
"""

from tdopf.cluster.config.schema import Address, ClusterConfig, Role
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT
from tdopf.cluster.etcd.messages import EtcdUnavailableError, ReadTransaction, TransactionResult
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RpcError

FORWARD_READ = Method("supervisor.forward_etcd_read", ReadTransaction, TransactionResult)


async def forward_read(
    config: ClusterConfig, rpc: RpcClient, member_address: Address, read: ReadTransaction
) -> TransactionResult:
    """Return what the supervisor of the member at ``member_address`` reads."""
    member = next((node for node in config.get_nodes(Role.ETCD) if node.address == member_address), None)
    if member is None:
        raise EtcdUnavailableError(f"etcd member {member_address} has moved")
    try:
        return await rpc.call(config.get_host(member.host).address, FORWARD_READ, read, timeout=2 * DEFAULT_TIMEOUT)
    except RpcError as error:
        raise EtcdUnavailableError(f"no other etcd member confirms the answer of {member.name}: {error}") from error
