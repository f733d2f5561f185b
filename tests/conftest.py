"""The order in which pytest-xdist starts the test files, and examples that do not depend on it."""

from collections import Counter

import pytest
from hypothesis.internal.conjecture import providers


@pytest.fixture(scope="session", autouse=True)
def omit_local_constants():
    """Even a derandomized Hypothesis test would draw the constants of whichever modules its process has imported."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(providers, "_get_local_constants", lambda: providers._local_constants)
        yield


def pytest_collection_modifyitems(items):
    """Start the fault campaigns first, since each takes minutes, and then the files with the most tests."""
    test_counts = Counter(item.path for item in items)
    items.sort(key=lambda item: (not item.path.name.endswith("_campaign.py"), -test_counts[item.path]))
