"""The web page in Chromium, served by a real cluster."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from testbed.service import FEEDER_ROWS, publish_forecast, run_forecast, write_grid

CHROMIUM = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)
MARKUP_NAME = "<img src=x onerror=alert(1)> & #1?"

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="Chromium is not on PATH")
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(cluster, browser):
    """A page that must raise no script error and request nothing from another origin."""
    errors, urls = [], []
    with browser.new_context() as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        yield page
    assert errors == []
    assert all(url.startswith(cluster.urls[1]) for url in urls)


def open_dashboard(page, cluster, grid):
    page.goto(f"{cluster.urls[1]}/#token={cluster.tokens.read}&grid={grid}")


def test_sign_in_needs_a_valid_token(cluster, page):
    page.goto(cluster.urls[1])
    page.fill("#token", "wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#sign-in-error")).to_contain_text("not valid")
    page.fill("#token", cluster.tokens.read)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#health .node.good")).to_have_count(len(cluster.config.nodes))
    page.get_by_role("button", name="Sign out").click()
    page.reload()
    expect(page.locator("#sign-in")).to_be_visible()


def test_page_follows_results_and_shows_why_a_case_failed(cluster, client, page, tmp_path):
    client.add_grid(write_grid(tmp_path, "live", [FEEDER_ROWS[1], FEEDER_ROWS[0] | {"feeder": MARKUP_NAME}]))
    open_dashboard(page, cluster, "live")
    expect(page.locator("#latest-state")).to_have_text("none yet")
    assert cluster.tokens.read not in page.url

    result = publish_forecast(client, "live", 0)
    expect(page.locator("#latest-state")).to_have_text("fresh")
    expect(page.locator("#latest-figures")).to_contain_text(f"{result.summary.objective:,.2f}")
    expect(page.locator("#convergence [data-series=Barrier]")).to_be_attached()
    expect(page.locator("#latency [data-series=deadline]")).to_be_attached()
    expect(page.locator("#limits")).to_contain_text("voltage_min")
    page.select_option("#feeder", MARKUP_NAME)
    expect(page.locator("#profile-note")).to_contain_text("at bus 2")
    expect(page.locator("#profile [data-series^=Phase]")).to_have_count(3)

    failed = run_forecast(client, "live", 1, f"feeder,element,ampacity_scale\n{MARKUP_NAME},limits,0.05\n".encode())
    assert MARKUP_NAME in failed.reason
    expect(page.locator("#latest-state")).to_have_text("stale")
    expect(page.locator("#stale-reason")).to_contain_text(failed.reason)
    expect(page.locator("#cases .reason")).to_have_text(failed.reason)
    expect(page.locator("#latency-note")).to_contain_text("1 of 2 published")
    expect(page.locator("main img")).to_have_count(0)
    expect(page.locator("#connection-error")).to_be_hidden()


def test_page_shows_a_lost_worker_and_a_lost_gateway(cluster, client, grid, page):
    publish_forecast(client, grid, 0)
    open_dashboard(page, cluster, grid)
    expect(page.locator("#health")).to_contain_text("Warm starts replicated")
    cluster.stop_node("worker-0")
    expect(page.locator("#health-problems")).to_contain_text("worker-0")
    cluster.start_node("worker-0")
    expect(page.locator("#health-state")).to_have_text("healthy")

    cluster.stop_node("gateway-1")
    expect(page.locator("#connection-error")).to_contain_text("out of date")
    expect(page.locator("#latest-state")).to_have_text("unknown")
    cluster.start_node("gateway-1")
    expect(page.locator("#latest-state")).to_have_text("fresh")
