import pytest

from tests.cluster.catalog.test_catalog import GridDriver


@pytest.fixture
async def grid(context):
    driver = GridDriver(context)
    await driver.register_model()
    await driver.elect_leader()
    yield driver
    await driver.catalog.store.delete_grid(driver.name)
