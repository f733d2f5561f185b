import pytest


@pytest.fixture(scope="session")
def powsybl():
    return pytest.importorskip("pypowsybl.network")
