"""The web page in Chromium, served by a real cluster."""

import re
import shutil
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

from testbed.grids import SMALL_TRANSMISSION, write_grid_directory
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    encode_forecast,
    publish_forecast,
    run_forecast,
    use_https,
    write_grid,
    write_group_tables,
)
from tests.support.secure_grids import OVERLOADED, UNRESOLVED, write_secure_grid
from tests.support.web_page import (
    DelayedReplies,
    assert_no_grid_data,
    compute_min_contrast,
    get_min_font_size,
    list_clipped_elements,
    open_dashboard,
    open_loaded_dashboard,
    replace_fields,
    sign_in,
)

CHROMIUM = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)
MARKUP_NAME = "<img src=x onerror=alert(1)> & #1?"
WALL_DISPLAY = {"width": 1920, "height": 1080}
SHORTAGE_WITH_PLAN = b"offset_minutes,element,scale,rating_mva\n0,bus.*,3,\n0,branch.1,,50\n5,bus.*,4,\n20,bus.*,4,\n"
PHONE = {"width": 390, "height": 844}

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
    # Chromium cannot be given the cluster's authority; the client's tests check the certificate.
    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        yield page
    assert errors == []
    assert {urlsplit(url).netloc for url in urls} == {urlsplit(cluster.urls[1]).netloc}


@pytest.fixture(scope="module")
def objectives(client, tmp_path_factory):
    """The objective as the page shows it, for each of two grids with a result and with feeders of the same names."""
    texts = {}
    for name, load_scale in (("north", 1.0), ("south", 0.8)):
        client.add_grid(write_grid(tmp_path_factory.mktemp(name), name))
        texts[name] = f"{publish_forecast(client, name, 0, encode_forecast(load_scale)).summary.objective:,.2f}"
    return texts


@pytest.fixture(scope="module")
def crowded_grid(client, tmp_path_factory):
    """A grid with the longest name, 250 generators at a limit, a congested branch, a warning and a newer failure."""
    directory, name = tmp_path_factory.mktemp("crowded"), "crowded-" + "w" * 56
    transmission = SMALL_TRANSMISSION.read_text()
    for table, row in (("gen", "10 0 0 1 -1 1 100 1 1 0;"), ("gencost", "2 0 0 3 0 500 0;")):
        transmission = transmission.replace(f"mpc.{table} = [", f"mpc.{table} = [" + f"\n{row}" * 250)
    (directory / "crowded.m").write_text(transmission)
    feeder_rows = [FEEDER_ROWS[0], FEEDER_ROWS[1] | {"feeder": "w" * 100}, FEEDER_ROWS[0] | {"feeder": "spare"}]
    client.add_grid(write_grid_directory(directory, directory / "crowded.m", feeder_rows, name=name))
    client.update_policy(name, screens_contingencies=True)
    publish_forecast(client, name, 0, b"feeder,element,rating_mva,in_service\n,branch.1,35,\nspare,feeder,,false\n")
    assert run_forecast(client, name, 1, INFEASIBLE_FORECAST).status == "failed"
    return name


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
    expect(page.locator("#profile-note")).to_contain_text("Stale: the result for")
    expect(page.locator("#latest-alerts")).to_contain_text(failed.reason)
    expect(page.locator("#cases .detail")).to_have_text(failed.reason)
    expect(page.locator("#convergence-state")).to_have_text("failed")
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
    replies = DelayedReplies(page, "/results/")
    publish_forecast(client, grid, 1)
    expect(page.locator("#forecast-time")).to_contain_text("10:05")
    assert page.text_content("#profile-body") == page.text_content("#limits-body") == "Loading…"
    assert page.text_content("#age") == "…"
    replies.deliver_replies()
    expect(page.locator("#profile-note")).to_contain_text("Lowest")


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
    replies = DelayedReplies(page, "/v1/")
    if fault == "down":
        page.route(re.compile("/v1/"), lambda route: route.abort())
    page.get_by_role("button", name="Sign out").click()
    assert_no_grid_data(page)
    sign_in(page, "any text")
    expect(page.locator("#connection-error")).to_contain_text("The token has not been checked")
    expect(page.locator("#sign-in")).to_be_visible()
    assert_no_grid_data(page)
    assert not re.search("north|radial|coordinator", page.text_content("body"))
    replies.deliver_replies()
    page.unroute_all()
    expect(page.locator("#sign-in-error")).to_contain_text("not valid")


def test_every_binding_limit_is_listed_with_congestion_first(cluster, client, crowded_grid, page):
    limits = client.get_result(crowded_grid).read_table("limits")
    expected = limits[limits.feeder.isna() | (limits.feeder == "radial")]
    assert len(expected) > 250
    open_loaded_dashboard(page, cluster, crowded_grid, "radial")
    rows = page.locator("#limits tbody tr")
    expect(rows).to_have_count(len(expected))
    price = limits.set_index("element").shadow_price["branch.1"]
    expect(rows.first.locator("td")).to_have_text(["branch.1", "flow max", "35 MVA", f"{price:,.2f}/MVA"])
    expect(page.locator("#congestion-count")).to_have_text("1")
    expect(page.locator("#latest-alerts")).to_contain_text(client.get_latest(crowded_grid).warnings[0])


def test_most_loaded_branch_is_first_and_has_its_direction(cluster, http, objectives, page):
    branch = http.get("/v1/grids/north/results/latest/branches").json()["branches"][0]
    assert branch["p_from_mw"] > 0
    open_loaded_dashboard(page, cluster, "north")
    buses, loading = f"{branch['from_bus']} → {branch['to_bus']}", f"{branch['loading']:.1%}"
    cells = page.locator("#branches tbody tr").first.locator("td")
    expect(cells).to_have_text([str(branch["branch"]), buses, f"{branch['p_from_mw']:.1f}", loading])
    expect(page.locator("#outage-count")).to_have_text("off")
    expect(page.locator("#contingencies")).to_be_hidden()


def test_screening_is_shown_once_it_completes(cluster, client, crowded_grid, page):
    screening = client.get_result(crowded_grid).get_contingencies(wait=60)
    pending = {"status": "pending", "reason": "the screening has not finished", "summary": None}
    page.route(re.compile(r"/contingencies\?"), lambda route: route.fulfill(json=pending))
    open_loaded_dashboard(page, cluster, crowded_grid)
    expect(page.locator("#outage-count")).to_have_text("pending")
    page.unroute_all()
    summary, worst = screening.summary, screening.violations[0]
    insecure = {row.outage for row in screening.violations}
    insecure |= {row.outage for row in screening.outages if row.status == "not_converged" or row.lost_load_mw > 0}
    expect(page.locator("#outage-count")).to_have_text(str(len(insecure)))
    rows = page.locator("#contingencies tbody").first.locator("tr")
    expect(rows).to_have_count(summary.violation_count)
    expect(rows.first.locator("td")).to_have_text([worst.outage, worst.element, f"{worst.value:.1f}", "35 MVA"])


def test_security_shows_its_status_its_costs_and_the_binding_outages(cluster, client, page, tmp_path):
    client.add_grid(write_secure_grid(tmp_path, "secured"))
    result = publish_forecast(client, "secured", 0, OVERLOADED)
    open_dashboard(page, cluster, "secured")
    expect(page.locator("#security")).to_have_text("overloaded")
    expect(page.locator("#contingencies .banner")).to_contain_text(f"penalties {result.summary.penalty_cost:,.0f} $/h")
    binding = result.get_contingencies().binding_outages
    expect(page.locator("#contingencies th:first-child")).to_contain_text(["Violating outage", "Binding outage"])
    rows = page.locator("#contingencies tbody").nth(1).locator("tr")
    expect(rows).to_have_count(len(binding))
    cells = [binding[0].outage, binding[0].element, f"{binding[0].value:.1f}", "70 MVA", "2,000.00"]
    expect(rows.first.locator("td")).to_have_text(cells)
    expect(page.locator("#congestion-count")).to_have_text(str(len({row.element for row in binding})))
    for panel in ("#latest-state", "#cases", "#convergence-state"):
        expect(page.locator(f"{panel} .badge.warning")).to_have_text("N-1 overloaded")
    publish_forecast(client, "secured", 1, UNRESOLVED)
    expect(page.locator("#latest-state")).to_have_text("N-1 unresolved")
    expect(page.locator("#latest-alerts .bad").first).to_have_text(re.compile(r"^N-1 unresolved: \d"))


def test_plan_is_shown_as_advisory(cluster, client, grid, page):
    publish_forecast(client, grid, 0, b"offset_minutes,element,scale\n5,bus.*,1.1\n20,bus.*,1.2\n")
    open_dashboard(page, cluster, grid)
    expect(page.locator("#latest-note")).to_contain_text("Look-ahead 35 min")
    expect(page.locator("#tables caption")).to_contain_text("Advisory, and not verified")
    expect(page.locator("#tables th").nth(2)).to_have_text("Generation, MW")
    expect(page.locator("#tables tbody td:first-child")).to_have_text(["0", "5", "20"])


def test_shed_load_is_shown_until_the_shortage_ends(cluster, client, page, tmp_path):
    client.add_grid(write_grid(tmp_path, "short", shortage={"branch_overload_price_per_mvah": 5000}))
    client.update_policy("short", screens_contingencies=True)
    result = publish_forecast(client, "short", 0, b"feeder,element,scale,rating_mva\n,bus.*,3,\n,branch.1,,50\n")
    page.set_viewport_size(WALL_DISPLAY)
    open_dashboard(page, cluster, "short")
    expect(page.locator("#latest-state")).to_have_text("load shed")
    expect(page.locator("#unserved")).to_have_text(f"{result.summary.unserved_mw:.2f}MW")
    expect(page.locator("#latest-alerts .bad")).to_contain_text(f"Load shed: {result.summary.unserved_mw:.3f} MW")
    expect(page.locator("#latest-alerts")).to_contain_text(result.summary.warnings[0])
    expect(page.locator("#latest-alerts")).to_contain_text("overloaded branches: 1")
    expect(page.locator("#cases tbody")).to_contain_text("load shed")
    expect(page.locator("#tables-title")).to_have_text("Shedding")
    shedding, rows = result.read_table("shedding"), page.locator("#tables tbody tr")
    expect(rows).to_have_count(len(shedding))
    bus, p_mw = rows.first.locator("td").all_text_contents()[:2]
    assert (int(bus), float(p_mw)) == (shedding.bus[0], pytest.approx(shedding.p_mw[0], abs=0.005))
    expect(page.locator("#violations tbody")).to_contain_text("branch.1")
    expect(page.locator("#contingencies tbody").first).to_be_visible()
    assert list_clipped_elements(page) == []
    publish_forecast(client, "short", 1)
    expect(page.locator("#latest-state")).to_have_text("fresh")
    expect(page.locator("#tables")).to_be_hidden()


def test_wall_display_shows_every_panel_legibly(cluster, crowded_grid, page):
    page.set_viewport_size(WALL_DISPLAY)
    open_loaded_dashboard(page, cluster, crowded_grid, "w" * 100)
    assert page.evaluate("document.documentElement.scrollHeight") == WALL_DISPLAY["height"]
    for element in page.locator(".card:visible, main dd, .health-rows, .plot svg, #latest-alerts .banner").all():
        expect(element).to_be_in_viewport(ratio=1)
    assert list_clipped_elements(page) == []
    assert get_min_font_size(page) >= 16
    for color_scheme in ("light", "dark"):
        page.emulate_media(color_scheme=color_scheme)
        assert compute_min_contrast(page, ".badge, .banner") >= 4.5


def test_phone_clips_nothing_and_keeps_the_connection_warning_in_view(cluster, crowded_grid, page):
    page.set_viewport_size(PHONE)
    open_loaded_dashboard(page, cluster, crowded_grid, "w" * 100)
    expect(page.locator("#cases .detail")).to_contain_text("radial")
    assert list_clipped_elements(page) == []
    for element in page.locator("main dd").all():
        expect(element).to_be_in_viewport(ratio=1)

    page.locator("#latency").scroll_into_view_if_needed()
    page.route(re.compile("/v1/"), lambda route: route.abort())
    warning = page.locator("#connection-error")
    expect(warning).to_have_text(re.compile(r"^The gateway has not answered since [\d-]+ [\d:]+ UTC\. The dimmed"))
    expect(warning).to_be_in_viewport(ratio=1)
    assert compute_min_contrast(page, "#connection-error .banner") >= 4.5


def test_age_follows_the_gateway_clock_and_advances_without_replies(cluster, client, objectives, page):
    case = client.get_result("north").case
    gateway_time = case.received_at + timedelta(minutes=9, seconds=case.latency_seconds + 1)

    def replace_date(route):
        response = route.fetch()
        route.fulfill(response=response, headers=response.headers | {"date": format_datetime(gateway_time, True)})

    page.clock.install(time=datetime(2001, 1, 1, tzinfo=UTC))
    page.route(re.compile("/v1/"), replace_date)
    open_dashboard(page, cluster, "north")
    expect(page.locator("#age")).to_have_text(re.compile(r"^9 min \d s"))
    page.route(re.compile("/v1/"), lambda route: route.abort())
    expect(page.locator("#health-state")).to_have_text("unknown")
    page.clock.fast_forward("01:00:00")
    expect(page.locator("#age")).to_have_text(re.compile(r"^1 h \d+ min"))


def test_failure_of_the_first_forecast_is_obvious(cluster, client, grid, page):
    failed = run_forecast(client, grid, 0, INFEASIBLE_FORECAST)
    open_dashboard(page, cluster, grid)
    expect(page.locator("#latest-state .bad")).to_have_text("failed")
    expect(page.locator("#latest-alerts .bad")).to_contain_text(failed.reason)
    expect(page.locator("#convergence-state .bad")).to_have_text("failed")
    rows = page.locator("#violations tbody tr")
    expect(rows).to_have_count(failed.violation_count)
    expect(rows.first).to_contain_text(re.compile("^radial .*current max"))
    publish_forecast(client, grid, 1)
    expect(page.locator("#latest-state")).to_have_text("fresh")
    expect(page.locator("#violations")).to_be_hidden()


def test_degraded_result_is_obvious(cluster, client, page, tmp_path):
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
    client.add_grid(write_grid(tmp_path, "overloaded", emergency_limits=limits))
    summary = publish_forecast(client, "overloaded", 0, INFEASIBLE_FORECAST).summary
    open_dashboard(page, cluster, "overloaded")
    expect(page.locator("#latest-state .bad")).to_have_text("degraded")
    expect(page.locator("#latest-alerts .bad")).to_contain_text("feeders beyond their emergency limits: 1")
    expect(page.locator("#violations tbody .name")).to_have_count(summary.violation_count)
    expect(page.locator("#latest-alerts")).to_contain_text("feeders: radial")
    expect(page.locator("#violations .bad .detail").first).to_contain_text("beyond the emergency limit of")
    expect(page.locator("#cases .badge")).to_have_text(["degraded"])
    assert "limit violation" not in page.text_content("#latest-note")
    publish_forecast(client, "overloaded", 1)
    expect(page.locator("#latest-state")).to_have_text("fresh")
    expect(page.locator("#violations")).to_be_hidden()


def test_withdrawn_failure_is_no_longer_shown_as_current(cluster, client, grid, page):
    publish_forecast(client, grid, 0)
    failed = run_forecast(client, grid, 9, INFEASIBLE_FORECAST)
    open_loaded_dashboard(page, cluster, grid)
    expect(page.locator("#violations caption")).to_contain_text("10:45")
    client.withdraw_case(grid, failed.case_id)
    expect(page.locator("#violations")).to_be_hidden()
    expect(page.locator("#branches table")).to_be_visible()
    run_forecast(client, grid, 1, INFEASIBLE_FORECAST)
    expect(page.locator("#violations caption")).to_contain_text("10:05")


def test_failure_does_not_hide_the_feeders_of_a_degraded_result(cluster, crowded_grid, page):
    row = {"element": "line.a", "limit": "current_max", "value": 2, "bound": 1, "unit": "A"}
    violations = {"total_count": 100, "limits": [row | {"feeder": "first"}] * 99 + [row | {"feeder": "second"}]}

    def degrade_result(route):
        route.fulfill(json=route.fetch().json() | {"degraded": True, "violation_count": 100})

    page.route(re.compile(r"/latest\?"), degrade_result)
    page.route(re.compile(r"10%3A00%3A00Z-r0/violations"), lambda route: route.fulfill(json=violations))
    open_loaded_dashboard(page, cluster, crowded_grid)
    expect(page.locator("#violations caption")).to_contain_text(["Failed forecast", "Degraded result"])
    expect(page.locator("#latest-alerts")).to_contain_text("feeders: first, second")
    expect(page.locator("#violations tbody").last.locator("tr").nth(1)).to_contain_text("second")
    page.unroute_all(behavior="ignoreErrors")


def test_outage_that_loses_load_is_listed_and_counted(cluster, client, page, tmp_path):
    transmission = SMALL_TRANSMISSION.read_text()
    for table, row in (
        ("bus", "99 1 2.5 0 0 0 1 1 0 230 1 1.1 0.9;"),
        ("branch", "10 99 0 0.1 0 0 0 0 0 0 1 -360 360;"),
    ):
        transmission = transmission.replace(f"mpc.{table} = [", f"mpc.{table} = [\n{row}")
    (tmp_path / "spur.m").write_text(transmission)
    client.add_grid(write_grid_directory(tmp_path, tmp_path / "spur.m", FEEDER_ROWS[:1], name="spur"))
    client.update_policy("spur", screens_contingencies=True)
    screening = publish_forecast(client, "spur", 0).get_contingencies(wait=60)
    open_loaded_dashboard(page, cluster, "spur")
    cells = page.locator("#contingencies tbody").last.locator("tr", has_text="2.5 MW").locator("td")
    expect(cells).to_have_text(["branch.1", "2.5 MW", "0.0 MW"])
    assert (
        int(page.text_content("#outage-count")) > screening.summary.violating_count + screening.summary.unsolved_count
    )


def test_new_result_keeps_the_focus_and_the_scroll_offsets(cluster, client, grid, page):
    publish_forecast(client, grid, 0)
    open_loaded_dashboard(page, cluster, grid)
    body, option = page.locator("#branches-body"), page.locator("#feeder option").first.element_handle()
    body.evaluate("(element) => { element.style.maxHeight = '40px'; element.scrollTop = 30; }")
    page.focus("#feeder")
    replies = DelayedReplies(page, "/results/")
    publish_forecast(client, grid, 1, encode_forecast(0.9))
    expect(body).to_have_text("Loading…")
    replies.deliver_replies()
    expect(page.locator("main")).not_to_contain_text("…")
    expect(page.locator("#feeder")).to_be_focused()
    assert option.evaluate("(element) => element.isConnected")
    assert body.evaluate("(element) => element.scrollTop") == 30


def test_feeder_at_its_rating_is_named_without_being_selected(cluster, http, objectives, page):
    path = "/v1/grids/north/results/latest/binding-limits"
    expected = [row for row in http.get(path).json()["limits"] if row["limit"] == "voltage_min"]
    assert expected and http.get(path, params={"kind": "voltage_min"}).json()["limits"] == expected
    ratings = {"total_count": 1, "limits": [expected[0] | {"feeder": "regulators", "limit": "current_max"}]}
    page.route(re.compile("kind=current_max"), lambda route: route.fulfill(json=ratings))
    open_loaded_dashboard(page, cluster, "north", "radial")
    expect(page.locator("#limits .banner")).to_have_text("Feeders at a rating: regulators")


def test_corrected_result_is_listed_as_replaced(cluster, client, grid, page):
    case = publish_forecast(client, grid, 0).case
    client.wait_for_case(client.correct_forecast(grid, encode_forecast(0.9), case.forecast_time))
    open_loaded_dashboard(page, cluster, grid)
    expect(page.locator("#cases .badge")).to_have_text(["published", "replaced"])


def test_token_that_no_header_can_hold_is_reported_as_invalid(cluster, page):
    page.goto(f"{cluster.urls[1]}/#token=“{cluster.tokens.read}”")
    expect(page.locator("#sign-in-error")).to_contain_text('contains the character "“"')
    sign_in(page, f"{cluster.tokens.read}…")
    expect(page.locator("#sign-in-error")).to_contain_text('contains the character "…"')
    expect(page.locator("#connection-error")).to_be_hidden()


def test_voltage_profile_names_its_extremes_and_the_node_under_the_pointer(cluster, http, objectives, page):
    profile = http.get("/v1/grids/north/results/latest/feeders/regulators/voltages").json()
    nodes = sorted((node for node in profile["nodes"] if node["is_limited"]), key=lambda node: node["vm_pu"])
    lowest, highest = (f"{node['vm_pu']:.4f} pu at {node['node']}" for node in (nodes[0], nodes[-1]))
    page.set_viewport_size(WALL_DISPLAY)
    open_loaded_dashboard(page, cluster, "north", "regulators")
    expect(page.locator("#profile-note")).to_contain_text(f"Lowest {lowest} · highest {highest}")
    path = " ".join(item.get_attribute("d") for item in page.locator("#profile [data-series^=Phase]").all())
    x, y = max(([*map(float, point)] for point in re.findall(r"M([\d.]+) ([\d.]+)", path)), key=lambda point: point[1])
    page.locator("#profile svg").hover(position={"x": x, "y": y})
    expect(page.locator("#profile .tooltip")).to_have_text(f"{lowest} (0.950 to 1.050)")


def test_model_and_feeders_are_those_of_the_result_shown(cluster, client, grid, page, tmp_path):
    publish_forecast(client, grid, 0)
    open_loaded_dashboard(page, cluster, grid, "regulators")
    client.add_grid(write_grid(tmp_path / "smaller", grid, FEEDER_ROWS[:1]))
    expect(page.locator("#model")).to_have_text(re.compile("^Model version 1 .* 2 feeders .* version 2 has no result"))
    expect(page.locator("#profile-note")).to_contain_text("at bus 3")
    publish_forecast(client, grid, 1)
    expect(page.locator("#model")).to_have_text(re.compile("^Model version 2 .* 1 feeder .* nodes$"))
    expect(page.locator("#profile-body")).to_have_text('There is no feeder named "regulators".')


def test_cluster_panel_stays_current_while_the_catalog_is_unavailable(cluster, objectives, page):
    open_loaded_dashboard(page, cluster, "north")
    members = ("etcd-0", "etcd-1")
    for name in members:
        cluster.stop_node(name)
    expect(page.locator("#connection-error")).to_contain_text("unable to refresh this page since")
    expect(page.locator("#health")).to_contain_text("the catalog is unavailable")
    expect(page.locator("#latest-figures")).to_have_css("opacity", "0.4")
    assert page.locator("#health.outdated").count() == 0
    for name in members:
        cluster.start_node(name, wait=False)
    expect(page.locator("#health-state")).to_have_text("healthy")


def test_page_works_over_https(cluster, objectives, page):
    with use_https(cluster):
        open_loaded_dashboard(page, cluster, "north")
        assert page.url.startswith("https://")
        expect(page.locator("#objective")).to_contain_text(objectives["north"])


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


def test_token_that_is_limited_to_a_grid_sees_it_without_the_clusters_health(page, cluster, client, objectives):
    page.goto(cluster.urls[1])
    sign_in(page, client.create_token("page", ["read"], grids=["south"]))
    expect(page.locator("#dashboard")).to_contain_text(objectives["south"])
    expect(page.locator("#health")).to_be_hidden()
    assert "north" not in page.locator("body").inner_text()


@pytest.mark.parametrize(
    ("actions", "feeders", "message"),
    [(["read"], ["radial"], "is limited to feeders"), (["contribute"], [], "needs the action read")],
)
def test_token_that_cannot_read_a_grid_is_refused_in_the_form(
    page, cluster, client, objectives, actions, feeders, message
):
    page.goto(cluster.urls[1])
    sign_in(page, client.create_token(f"page-{actions[0]}", actions, grids=["south"], feeders=feeders))
    expect(page.locator("#sign-in-error")).to_contain_text(message)
    expect(page.locator("#connection-error")).to_be_hidden()
    assert page.evaluate("sessionStorage.getItem('token')") is None


def test_unchecked_token_can_be_discarded(page, cluster):
    page.route(re.compile("/v1/"), lambda route: route.abort())
    open_dashboard(page, cluster, None)
    expect(page.locator("#connection-error")).to_contain_text("The token has not been checked")
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#connection-error")).to_be_hidden()


@pytest.fixture(scope="module")
def short_grid(client, tmp_path_factory):
    """A grid whose latest result has every card: it sheds load, overloads a branch, and has a plan and a screening."""
    shortage = {"branch_overload_price_per_mvah": 5000}
    client.add_grid(write_grid(tmp_path_factory.mktemp("every-card"), "every-card", shortage=shortage))
    client.update_policy("every-card", screens_contingencies=True)
    publish_forecast(client, "every-card", 0, SHORTAGE_WITH_PLAN).get_contingencies(wait=60)
    return "every-card"


@pytest.mark.parametrize("viewport", [WALL_DISPLAY, {"width": 1600, "height": 900}, {"width": 3840, "height": 2160}])
def test_wall_display_cuts_off_no_column_with_every_card(cluster, short_grid, page, viewport):
    page.set_viewport_size(viewport)
    open_loaded_dashboard(page, cluster, short_grid)
    expect(page.locator("#tables-title")).to_have_text("Shedding, Plan totals")
    expect(page.locator("main .card:visible")).to_have_count(page.locator("main .card").count())
    expect(page.locator("#latest-alerts")).to_contain_text("The plan sheds load from minute 5, up to")
    assert list_clipped_elements(page) == []
    assert page.evaluate("document.documentElement.scrollHeight") == viewport["height"]


def test_phone_counts_the_columns_that_do_not_fit(cluster, short_grid, page):
    page.set_viewport_size(PHONE)
    open_loaded_dashboard(page, cluster, short_grid)
    assert list_clipped_elements(page) == ["tables-body"]
    expect(page.locator("#tables .overflow")).to_contain_text(re.compile(r"\d+ more columns"))


def test_shed_load_keeps_its_digits_and_omits_the_solvers_noise(cluster, short_grid, page):
    row = {"bus": 12345, "p_mw": 10368.76, "q_mvar": 1.5, "feeder": "a_b", "fraction": 0.985, "cause": "ramp_limits"}
    rows = [row, row | {"p_mw": 0.00005571}, row | {"p_mw": 1e-9}]
    replace_fields(page, r"/tables/shedding\?", rows=rows, total_count=3)
    open_loaded_dashboard(page, cluster, short_grid)
    table = page.locator("#tables table").first
    expect(table.locator("td")).to_have_text(["12345", "10,368.76", "1.500", "a_b", "0.985", "ramp limits"])
    expect(table.locator("caption")).to_contain_text("Without 2 rows below 1 kW")
    page.unroute_all(behavior="ignoreErrors")


def test_table_is_shown_as_loading_and_keeps_its_scroll_offset(cluster, client, short_grid, page):
    open_loaded_dashboard(page, cluster, short_grid)
    body = page.locator("#tables-body")
    body.evaluate("(element) => { element.style.maxHeight = '40px'; element.scrollTop = 150; }")
    replies = DelayedReplies(page, "/tables/plan_totals")
    publish_forecast(client, short_grid, 1, SHORTAGE_WITH_PLAN).get_contingencies(wait=60)
    replies.wait_for_request()
    expect(page.locator("#tables-title")).to_have_text("Shedding")
    expect(body.locator(".empty")).to_have_text("Loading…")
    replies.deliver_replies()
    expect(page.locator("#tables-title")).to_have_text("Shedding, Plan totals")
    assert body.evaluate("(element) => element.scrollTop") == 150


def test_alerts_out_of_view_are_counted_and_no_warning_is_ranked_by_its_position(cluster, short_grid, page):
    warnings = [f"warning {index} " + "text " * 30 for index in range(12)]
    details = {"unsolved_count": 2, "blackout_count": 0, "unpriced_count": 1}
    replace_fields(page, r"/latest\?", warnings=warnings, security="unresolved", security_details=details)
    page.set_viewport_size(WALL_DISPLAY)
    open_loaded_dashboard(page, cluster, short_grid)
    reason = "N-1 unresolved: 2 outages without a power flow · 1 unpriced violation"
    expect(page.locator("#latest-alerts .bad")).to_have_text([re.compile("^Load shed"), reason])
    expect(page.get_by_text(reason)).to_be_in_viewport(ratio=1)
    alerts = page.locator("#latest-alerts")
    bottom = alerts.bounding_box()["y"] + alerts.bounding_box()["height"]
    boxes = [banner.bounding_box() for banner in alerts.locator(".banner").all()]
    hidden_count = sum(box["y"] + box["height"] > bottom + 1 for box in boxes)
    expect(page.locator("#latest .overflow.warning")).to_have_text(f"↓ {hidden_count} more alerts")
    alerts.evaluate("(element) => { element.scrollTop = element.scrollHeight; }")
    expect(page.locator("#latest .overflow.bad")).to_have_text(re.compile(r"^↑ \d+ more alerts$"))
    page.unroute_all(behavior="ignoreErrors")


def test_outages_and_branches_have_their_model_names(cluster, short_grid, page):
    row = {"outage": "branch.2", "element": "branch.1", "value": 45.2, "bound": 19, "unit": "MVA"}
    replace_fields(page, r"/contingencies\?", violations=[row | {"name": "North 1", "outage_name": MARKUP_NAME}])
    open_loaded_dashboard(page, cluster, short_grid)
    cells = page.locator("#contingencies tbody").first.locator("td")
    expect(cells).to_have_text([f"branch.2 {MARKUP_NAME}", "branch.1 North 1", "45.2", "19 MVA"])
    page.unroute_all(behavior="ignoreErrors")


def test_binding_interface_is_congestion_and_a_reserve_shortfall_is_not_healthy(cluster, client, page, tmp_path):
    settings = write_group_tables(tmp_path)
    client.add_grid(write_grid(tmp_path, "grouped", shortage={}, **settings))
    flow_mw = publish_forecast(client, "grouped", 0).read_table("interfaces").p_mw[0]
    open_loaded_dashboard(page, cluster, "grouped")
    expect(page.locator("#congestion-count")).to_have_text("0")
    publish_forecast(client, "grouped", 1, f"element,flow_max_mw\ninterface.export,{flow_mw - 5}\n".encode())
    expect(page.locator("#congestion-count")).to_have_text("1")
    expect(page.locator("#limits tbody tr.warning").first).to_contain_text("interface.export")
    publish_forecast(client, "grouped", 2, b"element,requirement_mw\nreserve.system,5000\n")
    for panel in ("#latest-state", "#cases", "#convergence-state"):
        expect(page.locator(f"{panel} .badge.warning")).to_have_text("reserve short")


def test_binding_outage_without_a_penalty_is_not_shown_as_free(cluster, client, page, tmp_path):
    client.add_grid(write_secure_grid(tmp_path, "redispatched"))
    details = publish_forecast(client, "redispatched", 0).summary.security_details
    assert details.binding_outage_count and not details.penalty_cost
    open_loaded_dashboard(page, cluster, "redispatched")
    expect(page.locator("#contingencies .banner")).to_have_text(re.compile("the objective includes the redispatch$"))
