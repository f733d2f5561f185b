"""Counts the operations of regulators and capacitors over consecutive results."""

import io

import numpy as np
import pandas as pd

# Tap steps are counted in units of the usual step. Some regulators of EPRI's J1 and M1 have half or twice that step.
_TAP_STEP = 0.00625


class DeviceCounter:
    def __init__(self):
        self._position = None
        self._move = 0

    def count_operations(self, devices_file):
        """Return the counts since the previous ``devices_file``, the bytes of a devices.parquet; none for the first.

        A reversal is a tap move against the same regulator's move in the previous result.
        """
        devices = pd.read_parquet(io.BytesIO(devices_file))
        is_tap = devices.element.astype(str).str.startswith("transformer.").to_numpy(bool)
        position = devices.setting.to_numpy() / np.where(is_tap, _TAP_STEP, 1)
        previous_position, self._position = self._position, position
        if previous_position is None:
            return {}
        previous_move, self._move = self._move, np.round((position - previous_position) * (1 + is_tap)) / (1 + is_tap)
        if not np.allclose(self._move, position - previous_position, atol=1e-3):
            raise ValueError(f"a device moved by a fraction of a step; expected multiples of {_TAP_STEP / 2} for a tap")
        return {
            "tap steps": int(np.ceil(abs(self._move[is_tap])).sum()),
            "tap reversals": int((self._move * previous_move < 0)[is_tap].sum()),
            "capacitor steps": int(abs(self._move[~is_tap]).sum()),
        }
