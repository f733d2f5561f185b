"""The decisions of a run that concern a shortage, on scripted iterates."""

from types import SimpleNamespace

import numpy as np
import pytest

from tdopf.solver.master.coupled import ObjectiveWeights
from tdopf.solver.master.holding import _bound_holding_gains
from tdopf.solver.master.shortage import ShortageMonitor
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Reply

TRIGGER_PRICE = DEFAULT_OPTIONS.shortage_trigger_price


def create_iterate(price, security=None, **attributes):
    """Return an iterate of one bus with one feeder, whose price is ``price`` at a cost weight of 1."""
    return SimpleNamespace(
        master=SimpleNamespace(y=np.array([[price, 0.0]])),
        problem=SimpleNamespace(formulation=SimpleNamespace(load=np.array([1 + 0j])), security=security),
        attachment=SimpleNamespace(bus_index=np.array([0])),
        weights=ObjectiveWeights(),
        options=DEFAULT_OPTIONS,
        **attributes,
    )


@pytest.mark.parametrize(
    ("price_fraction", "barrier", "lengths", "expected"),
    [
        (1.1, 1.0, [0.0], [True]),
        (0.2, 1e-3, [0.0, 0.09, 0.2, 0.02], [False, False, True, True]),
        (0.2, 1e-3, [0.0, 0.1, 0.9, 0.1], [False] * 4),
        (0.05, 1e-3, [0.0, 0.01, 0.01], [False] * 3),
        (0.2, 1.0, [0.0, 0.01, 0.01], [False] * 3),
        (0.2, 1e-5, [0.0, 0.01, 0.01], [False] * 3),
    ],
    ids=["high_price", "blocked", "one_short_step", "ordinary_price", "cold_start", "late_run"],
)
def test_blocked_steps_lower_the_price_that_shows_a_shortage(price_fraction, barrier, lengths, expected):
    monitor = ShortageMonitor()
    iterates = [create_iterate(price_fraction * TRIGGER_PRICE, barrier=barrier, length=length) for length in lengths]
    assert [monitor.suggests_shortage(iterate) for iterate in iterates] == expected


@pytest.mark.parametrize(("price_fraction", "expected"), [(0.01, False), (1.1, True)])
def test_mostly_reactive_load_shows_a_shortage_by_its_price_per_mvar(price_fraction, expected):
    iterate = create_iterate(0.0, barrier=10.0, length=1.0)
    iterate.problem.formulation.load[0], iterate.master.y[0, 1] = 0.001 + 0.5j, price_fraction * TRIGGER_PRICE
    assert ShortageMonitor().suggests_shortage(iterate) == expected


@pytest.mark.parametrize(
    ("has_rows", "barrier", "expected"), [(True, 1e-6, False), (True, 1e-3, True), (False, 1e-6, True)]
)
def test_one_late_high_price_is_no_shortage_with_security_rows(has_rows, barrier, expected):
    monitor, prices = ShortageMonitor(), TRIGGER_PRICE * np.array([2, 0.01, 2, 2])
    iterates = [create_iterate(price, has_rows, barrier=barrier, length=1.0) for price in prices]
    assert [monitor.suggests_shortage(iterate) for iterate in iterates] == [expected, False, expected, True]


@pytest.mark.parametrize(
    ("rounding_price", "shed_cost", "expected_gain"), [(100.0, 1.0, 1.0), (35.0, 1.0, -5.0), (100.0, 0.0, -5.0)]
)
def test_holding_may_save_shed_load_only_after_its_price_has_dropped(rounding_price, shed_cost, expected_gain):
    replies = np.zeros((1, len(Reply)))
    replies[0, [Reply.MOVED_DEVICE_COUNT, Reply.SMALLEST_MOVE_GAIN, Reply.SHED_COST]] = 1, 5.0, shed_cost
    iterate = create_iterate(30.0, replies=replies, rounding_prices=np.array([rounding_price]))
    assert _bound_holding_gains(iterate).tolist() == [expected_gain]
