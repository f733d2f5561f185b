"""The ``in_service`` of controlled capacitors, which is a setting rather than a change of the circuit."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.circuit import Circuit
from tdopf.model.conditions import get_device_names, get_device_ranges
from tdopf.model.feeder_limits import LimitRow
from tdopf.model.grid import FeederConditions


def hold_stated_capacitors(
    circuit: Circuit, conditions: FeederConditions, rows: Sequence[LimitRow]
) -> FeederConditions:
    """Hold each at 0 if it is out of service; otherwise at its present steps, or at all of them if none is closed.

    No later solve could reverse that for a fixed capacitor, so its present steps become ``device_resume_setting``.
    """
    states = {row.element.encode(): row.in_service for row in rows}
    in_service = np.array([states.get(name, np.nan) for name in get_device_names(circuit).tolist()])
    if (is_free := np.isnan(in_service)).all():
        return conditions
    present = conditions.device_setting
    setting = np.where(is_free, present, in_service * np.where(present > 0, present, get_device_ranges(circuit)[:, 1]))
    is_fixed = conditions.device_setting_min == conditions.device_setting_max
    return replace(
        conditions,
        device_setting=setting,
        device_resume_setting=np.where(is_fixed & (setting != present), present, np.nan),
        device_setting_min=np.where(is_free, conditions.device_setting_min, setting),
        device_setting_max=np.where(is_free, conditions.device_setting_max, setting),
    )
