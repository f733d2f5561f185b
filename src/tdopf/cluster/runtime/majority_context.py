"""The clients of garbage collection and backups, which never accept the answer of a minority of etcd."""

from functools import cached_property, partial

from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.confirmations import ConfirmationPolicy
from tdopf.cluster.runtime.context import ClusterContext


class MajorityContext(ClusterContext):
    @cached_property
    def etcd(self) -> EtcdClient:
        tls_context = self.directory.create_tls_context(server_side=False)
        return EtcdClient(partial(self._get_addresses, Role.ETCD), tls_context, policy=ConfirmationPolicy.MAJORITY)
