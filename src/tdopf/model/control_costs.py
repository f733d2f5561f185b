"""The form of the secondary costs of continuous controls."""

from dataclasses import dataclass

from tdopf.model.arrays import FloatArray


@dataclass(frozen=True, slots=True)
class ControlCosts:
    """Each array is [element, (P, Q)]. A control at ``u`` MW or Mvar costs, in $/h,

    reference_weight * (u - reference)**2 + movement_weight * (u - origin)**2.
    """

    reference_weight: FloatArray
    reference: FloatArray
    movement_weight: FloatArray  # Zero where the last published setpoint is unknown.
    origin: FloatArray
