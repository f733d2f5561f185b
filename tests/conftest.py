"""The order in which pytest-xdist starts the test files."""

from collections import Counter


def pytest_collection_modifyitems(items):
    """Start the fault campaigns first, since each takes minutes, and then the files with the most tests."""
    test_counts = Counter(item.path for item in items)
    items.sort(key=lambda item: (not item.path.name.endswith("_campaign.py"), -test_counts[item.path]))
