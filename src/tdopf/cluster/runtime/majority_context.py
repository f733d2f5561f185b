"""The clients of garbage collection and backups, which must not trust a single etcd member's database."""

from functools import cached_property, partial

from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.majority import MajorityEtcdClient
from tdopf.cluster.runtime.context import ClusterContext


class MajorityContext(ClusterContext):
    @cached_property
    def etcd(self) -> MajorityEtcdClient:
        tls_context = self.directory.create_tls_context(server_side=False)
        return MajorityEtcdClient(partial(self._get_addresses, Role.ETCD), tls_context)
