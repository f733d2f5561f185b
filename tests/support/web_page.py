"""Drives and inspects the web page in a browser."""

import re
from urllib.parse import urlencode

from playwright.sync_api import expect

from testbed.cluster import wait_until

_LIST_CLIPPED_ELEMENTS = """() => [...document.querySelectorAll("html, header, .card, .scroll, .note, #latest-alerts")]
  .filter((element) => element.scrollWidth > element.clientWidth)
  .map((element) => element.id || element.tagName)"""

_GET_MIN_FONT_SIZE = """() => Math.min(...[...document.querySelectorAll("body *")]
  .filter((element) => element.checkVisibility() && element.textContent.trim())
  .map((element) => parseFloat(getComputedStyle(element).fontSize)))"""

# The canvas converts any CSS color to sRGB bytes.
_GET_TEXT_COLORS = """(selector) => [...document.querySelectorAll(selector)].map((element) => {
  const context = new OffscreenCanvas(1, 1).getContext("2d");
  return ["color", "backgroundColor"].map((property) => {
    context.fillStyle = getComputedStyle(element)[property];
    context.fillRect(0, 0, 1, 1);
    return [...context.getImageData(0, 0, 1, 1).data.slice(0, 3)];
  });
})"""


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


def replace_fields(page, pattern, **fields):
    """Override ``fields`` in the gateway's replies to the requests whose URL matches ``pattern``."""
    page.route(re.compile(pattern), lambda route: route.fulfill(json=route.fetch().json() | fields))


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


def list_clipped_elements(page):
    """Return the containers whose content is wider than they are."""
    return page.evaluate(_LIST_CLIPPED_ELEMENTS)


def get_min_font_size(page):
    return page.evaluate(_GET_MIN_FONT_SIZE)


def compute_min_contrast(page, selector):
    """Return the least WCAG contrast ratio between the text and the background of the elements."""
    luminances = [sorted(map(_compute_luminance, colors)) for colors in page.evaluate(_GET_TEXT_COLORS, selector)]
    return min((light + 0.05) / (dark + 0.05) for dark, light in luminances)


def _compute_luminance(color):
    channels = [value / 3294.6 if value <= 10 else ((value / 255 + 0.055) / 1.055) ** 2.4 for value in color]
    return sum(weight * channel for weight, channel in zip((0.2126, 0.7152, 0.0722), channels, strict=True))
