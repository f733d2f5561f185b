// Counts the rows, alerts and columns that lie outside a scroll container's visible area, in a line below it.

import { createElement } from "./elements.js";
import { formatCount, joinNotes } from "./format.js";

const TOLERANCE_PIXELS = 1;

function updateIndicator(container, indicator, noun) {
  const { top, left } = container.getBoundingClientRect();
  const [bottom, right] = [top + container.clientHeight, left + container.clientWidth];
  const selectElements = (selector, isHidden) => (
    [...container.querySelectorAll(selector)].filter((element) => isHidden(element.getBoundingClientRect()))
  );
  const itemSelector = "tbody tr, .banner, .health-rows > :nth-child(3n)";
  const above = selectElements(itemSelector, (box) => box.top < top - TOLERANCE_PIXELS);
  const below = selectElements(itemSelector, (box) => box.bottom > bottom + TOLERANCE_PIXELS);
  const columns = selectElements("th", (box) => (
    box.width > 0 && (box.left < left - TOLERANCE_PIXELS || box.right > right + TOLERANCE_PIXELS)
  ));
  const color = ["bad", "warning"].find((name) => (
    [...above, ...below].some((item) => item.matches(`.${name}, :has(.badge.${name})`))
  ));
  indicator.className = `overflow ${color ?? "neutral"}`;
  indicator.textContent = joinNotes(
    above.length && `↑ ${formatCount(above.length, `more ${noun}`)}`,
    below.length && `↓ ${formatCount(below.length, `more ${noun}`)}`,
    columns.length && `↔ ${formatCount(columns.length, "more column")}`,
  );
}

/** Keep a count of the hidden items of `container`, named by `noun`. It has the color of the most severe of them. */
export function attachOverflowIndicator(container, noun) {
  const indicator = createElement("p", { class: "overflow" });
  container.after(indicator);
  // The indicator changes the container's size, which a ResizeObserver's own callback must not do.
  let frameId;
  const scheduleUpdate = () => {
    cancelAnimationFrame(frameId);
    frameId = requestAnimationFrame(() => updateIndicator(container, indicator, noun));
  };
  container.addEventListener("scroll", scheduleUpdate);
  new ResizeObserver(scheduleUpdate).observe(container);
  new MutationObserver(scheduleUpdate).observe(container, { childList: true });
}
