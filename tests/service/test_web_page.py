"""The web page in Chromium, served by a real cluster."""

import re
import shutil
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect, sync_playwright

from testbed.cluster import wait_until
from testbed.service import FEEDER_ROWS, encode_forecast, publish_forecast, run_forecast, write_grid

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


@pytest.fixture(scope="module")
def objectives(client, tmp_path_factory):
    """The objective as the page shows it, for each of two grids with a result and with feeders of the same names."""
    texts = {}
    for name, load_scale in (("north", 1.0), ("south", 0.8)):
        client.add_grid(write_grid(tmp_path_factory.mktemp(name), name))
        texts[name] = f"{publish_forecast(client, name, 0, encode_forecast(load_scale)).summary.objective:,.2f}"
    return texts


class DelayedReplies:
    """Holds the page's requests whose URL matches ``pattern`` until ``deliver_replies``."""

    def __init__(self, page, pattern):
        self._page = page
        self._routes = []
        self._is_holding = True
        page.route(re.compile(pattern), self._handle_route)

    def _handle_route(self, route):
        if self._is_holding:
            self._routes.append(route)
        else:
            route.continue_()

    def wait_for_request(self):
        wait_until(lambda: self._page.wait_for_timeout(20) or self._routes)

    def deliver_replies(self):
        self._is_holding = False
        for route in self._routes:
            route.continue_()


def open_dashboard(page, cluster, grid, feeder=None):
    selection = {"token": cluster.tokens.read, "grid": grid, "feeder": feeder}
    page.goto(f"{cluster.urls[1]}/#{urlencode({name: value for name, value in selection.items() if value})}")


def open_loaded_dashboard(page, cluster, grid, feeder=None):
    open_dashboard(page, cluster, grid, feeder)
    expect(page.locator("#profile-note")).to_contain_text("Lowest")
    expect(page.locator("main")).not_to_contain_text("…")


def sign_in(page, token):
    page.fill("#token", token)
    page.get_by_role("button", name="Sign in").click()


def assert_no_grid_data(page):
    """Check hidden elements too, and do not retry: the data must be gone at once."""
    assert page.locator("main :is(table, svg, dd)").count() == 0
    assert page.text_content("#model") == ""
    assert not re.search("fresh|published|Lowest", page.text_content("main"))


def test_sign_in_needs_a_valid_token(cluster, page):
    page.goto(cluster.urls[1])
    expect(page.locator("#token")).to_be_focused()
    sign_in(page, "wrong")
    expect(page.locator("#sign-in-error")).to_contain_text("not valid")
    sign_in(page, cluster.tokens.read)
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
    expect(page.locator("#limits")).to_contain_text("voltage min")
    page.select_option("#feeder", MARKUP_NAME)
    expect(page.locator("#profile-note")).to_contain_text("at bus 2")
    expect(page.locator("#profile [data-series^=Phase]")).to_have_count(3)

    failed = run_forecast(client, "live", 1, f"feeder,element,ampacity_scale\n{MARKUP_NAME},limits,0.05\n".encode())
    assert MARKUP_NAME in failed.reason
    expect(page.locator("#latest-state")).to_have_text("stale")
    expect(page.locator("#latest-alerts")).to_contain_text(failed.reason)
    expect(page.locator("#cases .detail")).to_have_text(failed.reason)
    expect(page.locator("#latency-note")).to_contain_text("1 of 2 published")
    expect(page.locator("main img")).to_have_count(0)
    expect(page.locator("#connection-error")).to_be_hidden()


def test_choosing_a_grid_clears_the_last_one_while_replies_are_stalled(cluster, objectives, page):
    open_loaded_dashboard(page, cluster, "north", "regulators")
    replies = DelayedReplies(page, "/v1/")
    page.select_option("#grid", "south")
    assert_no_grid_data(page)
    expect(page.locator("#connection-error")).to_contain_text("has not answered since")
    assert_no_grid_data(page)
    replies.deliver_replies()
    expect(page.locator("#objective")).to_contain_text(objectives["south"])
    expect(page.locator("#connection-error")).to_be_hidden()


def test_late_replies_for_the_last_grid_are_dropped(cluster, objectives, page):
    open_loaded_dashboard(page, cluster, "north")
    north_replies, south_replies = (DelayedReplies(page, f"/v1/grids/{name}/") for name in objectives)
    north_replies.wait_for_request()
    page.evaluate("location.hash = 'grid=south'")
    south_replies.wait_for_request()
    north_replies.deliver_replies()
    with page.expect_response(re.compile("/v1/health")):
        pass
    assert_no_grid_data(page)
    south_replies.deliver_replies()
    expect(page.locator("#objective")).to_contain_text(objectives["south"])


def test_choosing_a_feeder_or_a_kind_of_case_clears_the_last_one(cluster, objectives, page):
    open_loaded_dashboard(page, cluster, "north", "regulators")
    expect(page.locator("#limits")).to_contain_text("regulators")
    replies = DelayedReplies(page, "/v1/")
    page.select_option("#feeder", "radial")
    page.select_option("#case-kind", "studies")
    assert page.text_content("#profile-note") == ""
    assert page.text_content("#profile-body") == page.text_content("#cases-body") == "Loading…"
    assert "regulators" not in page.text_content("#limits")
    replies.deliver_replies()
    expect(page.locator("#profile-note")).to_contain_text("at bus 2")


def test_new_result_is_not_shown_over_the_details_of_the_last_one(cluster, client, grid, page):
    publish_forecast(client, grid, 0)
    open_loaded_dashboard(page, cluster, grid)
    DelayedReplies(page, "/results/")
    publish_forecast(client, grid, 1)
    expect(page.locator("#forecast-time")).to_contain_text("10:05")
    assert page.text_content("#profile-body") == page.text_content("#limits-body") == "Loading…"
    assert page.text_content("#age") == "…"


def test_grid_is_not_confused_with_a_deleted_one_of_the_same_name(cluster, client, grid, page, tmp_path):
    publish_forecast(client, grid, 0)
    open_loaded_dashboard(page, cluster, grid, "radial")
    replies = DelayedReplies(page, "/v1/")
    client.delete_grid(grid)
    client.add_grid(write_grid(tmp_path / "other", grid, [FEEDER_ROWS[0] | {"bus": 3}]))
    publish_forecast(client, grid, 0)
    replies.deliver_replies()
    expect(page.locator("#profile-note")).to_contain_text("at bus 3")
    expect(page.locator("#feeder option")).to_have_text(["radial"])


def test_link_keeps_its_grid_when_an_earlier_name_is_added(cluster, client, objectives, page, tmp_path):
    open_dashboard(page, cluster, None)
    expect(page).to_have_url(re.compile("#grid=.+&feeder=.+"))
    name = page.input_value("#grid")
    client.add_grid(write_grid(tmp_path, "a-first"))
    page.reload()
    expect(page.locator("#grid option").first).to_have_text("a-first")
    assert page.input_value("#grid") == name


def test_link_names_ignore_letter_case(cluster, objectives, page):
    open_loaded_dashboard(page, cluster, "SOUTH", "REGULATORS")
    assert (page.input_value("#grid"), page.input_value("#feeder")) == ("south", "regulators")
    expect(page.locator("#objective")).to_contain_text(objectives["south"])


@pytest.mark.parametrize(
    ("grid_name", "feeder_name", "message"),
    [
        ("east", "radial", 'There is no grid named "east".'),
        ("north", "lateral", 'There is no feeder named "lateral".'),
        (None, "radial", "The link names a feeder but no grid."),
    ],
)
def test_link_to_an_unknown_name_shows_nothing_instead(cluster, objectives, page, grid_name, feeder_name, message):
    open_dashboard(page, cluster, grid_name, feeder_name)
    expect(page.get_by_text(message)).to_be_visible()
    assert page.locator("#profile svg").count() == 0
    assert page.input_value("#feeder") == ""
    assert f"feeder={feeder_name}" in page.url


@pytest.mark.parametrize("fault", ["stalled", "down"])
def test_next_user_sees_nothing_until_the_gateway_accepts_the_token(cluster, objectives, page, fault):
    open_loaded_dashboard(page, cluster, "north")
    page.route(re.compile("/v1/"), lambda route: route.abort() if fault == "down" else None)
    page.get_by_role("button", name="Sign out").click()
    assert_no_grid_data(page)
    sign_in(page, "any text")
    expect(page.locator("#connection-error")).to_contain_text("The token has not been checked")
    expect(page.locator("#sign-in")).to_be_visible()
    assert_no_grid_data(page)
    assert not re.search("north|radial|coordinator", page.text_content("body"))


def test_page_shows_a_lost_worker_and_a_lost_gateway(cluster, client, grid, page):
    publish_forecast(client, grid, 0)
    open_dashboard(page, cluster, grid)
    expect(page.locator("#health")).to_contain_text("Warm standbys")
    cluster.stop_node("worker-0")
    expect(page.locator("#health")).to_contain_text("worker-0")
    cluster.start_node("worker-0")
    expect(page.locator("#health-state")).to_have_text("healthy")

    cluster.stop_node("gateway-1")
    expect(page.locator("#connection-error")).to_contain_text("out of date")
    expect(page.locator("#latest-state")).to_have_text("unknown")
    cluster.start_node("gateway-1")
    expect(page.locator("#latest-state")).to_have_text("fresh")
