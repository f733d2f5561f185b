import pytest

from tdopf.service.errors import HttpError
from tdopf.service.limits import Quota, RateLimiter


def test_rate_limiter_admits_a_burst_and_then_the_steady_rate():
    limiter = RateLimiter("reads_per_second", 2)
    for _ in range(20):
        limiter.admit_request(now=1000.0)
    with pytest.raises(HttpError, match="reads_per_second = 2"):
        limiter.admit_request(now=1000.25)
    limiter.admit_request(now=1000.5)
    with pytest.raises(HttpError):
        limiter.admit_request(now=1000.5)


def test_quota_is_released_when_a_request_fails():
    quota = Quota("max_buffered_bytes", 10)
    with pytest.raises(HttpError, match="max_buffered_bytes = 10"), quota.reserve(6), quota.reserve(5):
        pass
    with quota.reserve(10), pytest.raises(HttpError), quota.reserve(1):
        pass
