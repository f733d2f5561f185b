"""The migration of storage with ``%kWRated=0``, which model version 3 read as no power and the engine as no limit."""

from dataclasses import replace

import numpy as np

from tdopf.model.circuit import DerKind
from tdopf.model.der_bounds import compute_der_bounds
from tdopf.model.grid import Feeder


def restore_storage_limits(feeder: Feeder) -> Feeder:
    """Give such units their full power. One with an open terminal also has no reactive power and no idling loss."""
    ders = feeder.circuit.ders
    is_connected = (ders.q_min_kvar != 0) | (ders.q_max_kvar != 0) | (ders.rules.idle_kw != 0)
    is_misread = (ders.kind == DerKind.STORAGE) & (ders.p_cap_kw <= 0) & is_connected
    if not is_misread.any():
        return feeder
    ders = replace(ders, p_cap_kw=np.where(is_misread, np.minimum(ders.nominal_kw, ders.rating_kva), ders.p_cap_kw))
    conditions = replace(feeder.conditions, **compute_der_bounds(ders, ders.nominal_kw, ders.stored_kwh))
    return replace(feeder, circuit=replace(feeder.circuit, ders=ders), conditions=conditions)
