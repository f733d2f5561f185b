"""What a token permits. A route is closed to a token that is limited to grids or feeders, unless a rule opens it."""

from collections.abc import Iterable
from contextvars import ContextVar
from dataclasses import dataclass
from enum import Enum, IntEnum, auto

from tdopf.api.tokens import Action
from tdopf.service.errors import HttpError

_INCLUDED_ACTIONS: dict[str, tuple[Action, ...]] = {
    "read": ("read",),
    "contribute": ("contribute",),
    "study": ("read", "study"),
    "submit": ("read", "contribute", "study", "submit"),
    "admin": ("read", "contribute", "study", "submit", "admin"),
}


class Access(IntEnum):
    """The lowest of the cluster's own three tokens that a route accepts. Each includes the lower ones."""

    PUBLIC = 0
    READ = 1
    SUBMIT = 2
    ADMIN = 3


class Reach(Enum):
    """The narrowest tokens that a route serves. A grid or a feeder in its path must be one of the token's."""

    CLUSTER = auto()  # The default without a grid in the path.
    GRID = auto()  # The default with one.
    FEEDER = auto()  # Its replies and errors reveal nothing about any feeder but the token's.


@dataclass(frozen=True, slots=True)
class Principal:
    """The holder of a token."""

    name: str
    actions: frozenset[str]
    grids: frozenset[str] = frozenset()  # Empty for every grid.
    feeders: frozenset[str] = frozenset()  # Empty for the whole of each grid.
    created_at: float = 0.0  # Of a named token.

    @property
    def is_named(self) -> bool:
        return self.name not in SCOPE_PRINCIPALS

    @property
    def reads_whole_grids(self) -> bool:
        return "read" in self.actions and not self.feeders

    def has_grid(self, grid: str) -> bool:
        return not self.grids or grid in self.grids

    def has_feeder(self, feeder: str) -> bool:
        return not self.feeders or feeder.lower() in self.feeders


def create_principal(
    name: str, actions: Iterable[str], grids: Iterable[str] = (), feeders: Iterable[str] = (), created_at: float = 0.0
) -> Principal:
    """An action of a later release permits nothing."""
    included = frozenset(each for action in actions for each in _INCLUDED_ACTIONS.get(action, ()))
    return Principal(name, included, frozenset(grids), frozenset(feeders), created_at)


SCOPE_PRINCIPALS = {scope: create_principal(scope, [scope]) for scope in ("read", "submit", "admin")}
ANONYMOUS = Principal("", frozenset())

# Of the request that the current task serves.
PRINCIPAL: ContextVar[Principal] = ContextVar("principal")


def check_permission(
    principal: Principal, access: Access, actions: Iterable[str], reach: Reach, grid: str | None, feeder: str | None
) -> None:
    """Raise 403 unless ``principal`` may use a route. It depends on no stored state, so a refusal reveals none."""
    name = principal.name
    if not principal.is_named and principal.actions.isdisjoint(actions):
        raise HttpError(403, f"this request needs the {access.name.lower()} token, not the {name} token")
    if principal.feeders and reach is not Reach.FEEDER:
        raise HttpError(
            403,
            f"token {name!r} is limited to feeders: it can only read their setpoints (`tdopf feeder`) and contribute "
            "rows for them (`tdopf contribute`)",
        )
    if principal.actions.isdisjoint(actions):
        raise HttpError(403, f"this request needs the action {' or '.join(actions)}, which token {name!r} lacks")
    if principal.grids and reach is Reach.CLUSTER:
        raise HttpError(403, f"this request concerns the whole cluster, but token {name!r} is limited to grids")
    if grid is not None and not principal.has_grid(grid):
        raise HttpError(403, f"token {name!r} does not permit grid {grid!r}")
    if feeder is not None and not principal.has_feeder(feeder):
        raise HttpError(403, f"token {name!r} does not permit feeder {feeder!r}")
