import pytest

from tdopf.cluster.storage.capacity import GrowthEstimator

HOUR, DAY = 3600, 86_400


def record_sizes(estimator, start, end, compute_size):
    for time in range(start, end + 1, 300):
        estimator.record_size(time, compute_size(time))


def test_steady_growth_is_extrapolated():
    estimator = GrowthEstimator()
    assert estimator.estimate_days_until_full(10 * DAY) is None
    record_sizes(estimator, 0, 5 * DAY, lambda time: 10**9 + 2 * time)
    assert estimator.estimate_days_until_full(20 * DAY) == 10


def test_one_upload_after_the_start_counts_as_an_hour_of_growth():
    estimator = GrowthEstimator()
    estimator.record_size(0, 0)
    estimator.record_size(10, 1000)
    assert estimator.bytes_per_day == 24_000


def test_growth_ends_once_collections_delete_as_much_as_is_written():
    estimator = GrowthEstimator()
    record_sizes(estimator, 0, 5 * DAY, lambda time: time)
    record_sizes(estimator, 5 * DAY, 8 * DAY + HOUR, lambda time: 5 * DAY + time % (6 * HOUR))
    assert estimator.bytes_per_day == pytest.approx(0, abs=0.01 * DAY)
