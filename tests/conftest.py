"""Property tests whose outcomes depend neither on the order of the tests nor on the machine's load.

Also, no test passes because a case has survived an internal error in its plan.
"""

import logging

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

from tdopf.results.look_ahead import policy

settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


@pytest.fixture(scope="session", autouse=True)
def omit_local_constants():
    """Even a derandomized Hypothesis test would draw the constants of whichever modules its process has imported."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(providers, "_get_local_constants", lambda: providers._local_constants)
        yield


@pytest.fixture(autouse=True)
def plan_errors():
    """The internal errors in this process's plans. A test that expects one removes it."""

    def record_error(record):
        if record.msg == policy.PLAN_ERROR_MESSAGE:
            errors.append(logging.Formatter().format(record))
        return True

    errors = []
    policy.logger.addFilter(record_error)
    yield errors
    policy.logger.removeFilter(record_error)
    assert not errors, errors[0]
