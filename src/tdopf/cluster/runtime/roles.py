"""The entry point of each Python role.

An entry point is ``async def run_x(context: NodeContext) -> None`` and runs until it is cancelled. Its module may
define ``preload() -> None``, which runs once before the nodes of a host are forked and must not start a thread.
"""

from tdopf.cluster.config.schema import Role

ENTRY_POINTS = {
    Role.STORAGE: "tdopf.cluster.storage.node:run_storage",
    Role.COORDINATOR: "tdopf.cluster.coordinator.node:run_coordinator",
    Role.GATEWAY: "tdopf.service.gateway:run_gateway",
    Role.RELAY: "tdopf.cluster.relay.node:run_relay",
    Role.WORKER: "tdopf.cluster.worker.node:run_worker",
}
# A study coordinator is no node of the configuration, and has no port. Its name is this prefix and an index.
STUDY_COORDINATOR_PREFIX = "studies+"
STUDY_ENTRY_POINT = "tdopf.cluster.coordinator.studies.node:run_study_coordinator"
# These roles start once the supervisor has given them cluster time.
ROLES_WITH_CLOCK = (Role.COORDINATOR, Role.GATEWAY)
# The roles of each fork server. Storage nodes have their own, so that they serve while the solver is compiled.
FORK_GROUPS = ((Role.STORAGE,), (Role.COORDINATOR, Role.GATEWAY, Role.RELAY, Role.WORKER))
