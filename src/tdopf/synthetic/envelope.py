"""The bounds that every generated forecast respects, and from which every limit is sized.

A load's factor is ``system level x (1 + feeder or bus noise) x (1 + load noise)``; 1 is the value in the grid's files.
"""

from enum import IntEnum

import numpy as np

LOAD_STEP = 1.15
LEVEL_MIN = 0.6
LEVEL_MAX = LOAD_STEP  # The daily peak is 1.
LOAD_NOISE = 0.08
BUS_NOISE = 0.03
# A feeder's witness is feasible for every source voltage within this fraction of its central value.
SOURCE_WINDOW = 0.01
# The transmission witness keeps each bus that hosts a feeder within this fraction of its central voltage.
HOST_WINDOW = 0.009


class RandomStream(IntEnum):
    FEEDER_PLANS = 0
    FEEDER = 1
    TRANSMISSION = 2
    SYSTEM_NOISE = 3
    BUS_NOISE = 4
    FEEDER_NOISE = 5
    ELEMENT_NOISE = 6
    CLOUD_FRONT = 7


def create_rng(seed: int, stream: RandomStream, index: int = 0) -> np.random.Generator:
    """Return an independent generator, so that the output does not depend on the order of work."""
    return np.random.default_rng([seed, stream, index])
