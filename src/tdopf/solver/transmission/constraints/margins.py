"""Priced margins against the collapse after an outage, as rows of ``outages.py``.

A row's monitor is the lower voltage limit of the bus whose margin it is. Its value is ``MARGIN_MIRROR_PU`` less that
margin, and has no term ``own``. The rows of one outage share one shortfall.
"""

from dataclasses import dataclass

import numpy as np

from tdopf.model.security import SecurityPolicy, compute_margin_price
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.outages import (
    OutageExcesses,
    OutageLimits,
    RowValues,
    build_row_family,
    list_row_values,
)
from tdopf.solver.transmission.constraints.priced import FIRST_SECURITY_KEY_BLOCK
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.outage_rows import OutageRows

MARGIN_MIRROR_PU = 1e3  # Above any margin.


@dataclass(frozen=True)
class MarginShortfalls(OutageExcesses):
    key_block = FIRST_SECURITY_KEY_BLOCK + 4


@dataclass(frozen=True)
class CollapseMargins(OutageLimits):
    key_block = FIRST_SECURITY_KEY_BLOCK + 5


def list_margin_values(model: Formulation, rows: OutageRows) -> RowValues:
    return list_row_values(model, rows, has_own_voltages=False)


def build_collapse_margins(
    network: TransmissionNetwork, policy: SecurityPolicy, model: Formulation, rows: OutageRows
) -> tuple[MarginShortfalls, CollapseMargins]:
    """The shortfalls follow the variables of ``model``."""
    outage, owner = np.unique(rows.outage, return_inverse=True)
    upper, price = np.outer([MARGIN_MIRROR_PU, compute_margin_price(policy) * network.base_mva], np.ones(len(outage)))
    shortfalls = MarginShortfalls(len(model.lower), outage, upper, price)
    return shortfalls, build_row_family(
        CollapseMargins, model, rows, list_margin_values(model, rows), shortfalls, owner
    )
