"""The families that ``[security]`` adds to a problem."""

from typing import NamedTuple

from tdopf.model.security import SecurityPolicy
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.catalog import Constraints, append_priced_variables
from tdopf.solver.transmission.constraints.margins import build_collapse_margins
from tdopf.solver.transmission.constraints.outages import build_outage_limits
from tdopf.solver.transmission.constraints.reactive_reserve import build_reactive_reserve
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.outage_rows import NO_ROWS, OutageRows
from tdopf.solver.transmission.secondary_costs import Damping


class SecurityModel(NamedTuple):
    policy: SecurityPolicy
    rows: OutageRows
    has_reactive_reserve: bool
    damping: Damping | None = None
    margins: OutageRows = NO_ROWS


def add_security_families(
    network: TransmissionNetwork, security: SecurityModel, model: Formulation, constraints: Constraints
) -> tuple[Formulation, Constraints]:
    families = list(constraints.families)
    if security.has_reactive_reserve:
        families += build_reactive_reserve(network, security.policy, model)
        model = append_priced_variables(model, families)
    if len(security.rows):
        families += build_outage_limits(network, security.policy, model, security.rows)
        model = append_priced_variables(model, families)
    if len(security.margins):
        families += build_collapse_margins(network, security.policy, model, security.margins)
    return append_priced_variables(model, families), Constraints(families)
