"""In the joined network of a long plan, the index of an outage can exceed 2**20, and that of a monitor 2**23."""

from dataclasses import replace

import numpy as np

from tdopf.solver.transmission.constraints.family import KEY_BITS
from tdopf.solver.transmission.constraints.outages import OutageLimits
from tdopf.solver.transmission.outage_rows import NO_ROWS, compute_pair_keys


def compute_row_keys(outage, monitor, slot):
    rows = replace(NO_ROWS, outage=np.array(outage), monitor=np.array(monitor), slot=np.array(slot))
    return OutageLimits(None, rows, *[None] * 5).compute_keys()


def test_each_pair_of_an_outage_and_a_monitor_has_its_own_key():
    outage, monitor = np.meshgrid([5, 5 + 2**20, 5 + 2**21, 2**23], [8, 9, 10, 2**24, 2**24 + 1])
    assert len(np.unique(compute_pair_keys(outage, monitor))) == outage.size


def test_keys_of_a_warm_start_stay_in_their_block_and_distinguish_the_ends_of_a_branch():
    keys = compute_row_keys([5 + 2**20] * 4, [8, 9, 2**24 + 2, 2**24 + 3], [0] * 4)
    assert len(np.unique(keys)) == 4 and keys.max() < 2**KEY_BITS


def test_keys_of_a_stored_warm_start_are_unchanged():
    assert compute_row_keys([5], [9], [2]).tolist() == [8 * (9 << 20 | 5) + 2]
