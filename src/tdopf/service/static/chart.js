// Line and scatter charts in SVG, with a linear or logarithmic vertical axis.

import { createElement, createSvgElement, getElement, setContent } from "./elements.js";

const MARGIN_EM = { left: 3.6, right: 1.5, top: 0.7, bottom: 3 };
const HOVER_RADIUS_EM = 2;

/** Return about `count` round values that span `minimum` to `maximum`, at least `minimumStep` apart. */
function computeTicks(minimum, maximum, count, minimumStep) {
  const roughStep = Math.max((maximum - minimum) / count, minimumStep);
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep * 0.999);
  const first = Math.floor(minimum / step + 1e-6);
  const last = Math.max(Math.ceil(maximum / step - 1e-6), first + 1);
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}

function createAxis(values, tickCount, minimumStep, startPixel, endPixel) {
  const [minimum, maximum] = [Math.min, Math.max].map((select) => values.reduce((a, b) => select(a, b)));
  const ticks = computeTicks(minimum, maximum, tickCount, minimumStep);
  const pixelsPerUnit = (endPixel - startPixel) / (ticks.at(-1) - ticks[0]);
  return { ticks, toPixel: (value) => +(startPixel + (value - ticks[0]) * pixelsPerUnit).toFixed(1) };
}

function createPath({ name, color, style, points }, xAxis, yAxis) {
  const coordinates = points.map(([x, y]) => `${xAxis.toPixel(x)} ${yAxis.toPixel(y)}`);
  const d = style.endsWith("points") ? `M${coordinates.join("h0M")}h0` : `M${coordinates.join("L")}`;
  return createSvgElement("path", { d, class: `${color} ${style}`, "data-series": name });
}

function createTicks(xAxis, yAxis, em, { xLabel, formatX = String, formatY, isLogarithmic }) {
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const [left, right] = [0, -1].map((index) => xAxis.toPixel(xAxis.ticks.at(index)));
  const bottom = yAxis.toPixel(yAxis.ticks[0]);
  return [
    ...yAxis.ticks.flatMap((tick) => {
      const y = yAxis.toPixel(tick);
      const label = createLabel(left - 0.6 * em, y + 0.35 * em, "end", formatY(isLogarithmic ? 10 ** tick : tick));
      return [createSvgElement("line", { x1: left, x2: right, y1: y, y2: y, class: "grid-line" }), label];
    }),
    ...xAxis.ticks.map((tick) => createLabel(xAxis.toPixel(tick), bottom + 1.4 * em, "middle", formatX(tick))),
    createLabel(right, bottom + 2.6 * em, "end", xLabel),
  ];
}

/** Mark the labelled point nearest to the pointer in `svg`, and return an element that shows its label. */
function attachTooltip(svg, points, xAxis, yAxis, em) {
  const targets = points.filter(([, , label]) => label).map(([x, y, label]) => (
    { cx: xAxis.toPixel(x), cy: yAxis.toPixel(y), label }
  ));
  const tooltip = createElement("div", { class: "tooltip", role: "tooltip" });
  const marker = svg.appendChild(createSvgElement("g", { class: "marker" }));
  const showTarget = (target) => {
    tooltip.textContent = target?.label ?? "";
    marker.replaceChildren(target ? createSvgElement("circle", { cx: target.cx, cy: target.cy, r: 0.5 * em }) : "");
  };
  const showNearestTarget = ({ clientX, clientY }) => {
    const { left, top } = svg.getBoundingClientRect();
    const getDistance = ({ cx, cy }) => Math.hypot(left + cx - clientX, top + cy - clientY);
    const nearby = targets.filter((target) => getDistance(target) < HOVER_RADIUS_EM * em);
    showTarget(nearby.sort((a, b) => getDistance(a) - getDistance(b))[0]);
  };
  for (const type of ["pointermove", "pointerdown"]) svg.addEventListener(type, showNearestTarget);
  svg.addEventListener("mouseleave", () => showTarget(null));
  return tooltip;
}

function drawPlot(plot, series, options) {
  const { clientWidth: width, clientHeight: height } = plot;
  if (!width || !height) return;
  const em = parseFloat(getComputedStyle(plot).fontSize);
  const points = series.flatMap((item) => item.points);
  const [left, right] = [MARGIN_EM.left * em, width - MARGIN_EM.right * em];
  const [top, bottom] = [MARGIN_EM.top * em, height - MARGIN_EM.bottom * em];
  const xAxis = createAxis(points.map(([x]) => x), width / (5 * em), 1, left, right);
  const yAxis = createAxis(points.map(([, y]) => y), height / (2.4 * em), options.isLogarithmic ? 1 : 0.01, bottom, top);
  const paths = series.map((item) => {
    const extended = [[xAxis.ticks[0], item.points[0][1]], ...item.points, [xAxis.ticks.at(-1), item.points.at(-1)[1]]];
    return createPath(item.style === "dashed" ? { ...item, points: extended } : item, xAxis, yAxis);
  });
  const description = `${[...new Set(series.map((item) => item.name))].join(", ")} by ${options.xLabel}`;
  const attributes = { width, height, role: "img", "aria-label": description };
  const svg = createSvgElement("svg", attributes, ...createTicks(xAxis, yAxis, em, options), ...paths);
  plot.replaceChildren(svg, attachTooltip(svg, points, xAxis, yAxis, em));
}

/**
 * Fill `panel` with `note` and a chart of `series`, each `{name, color, style, points: [[x, y, label]]}` with a color and
 * a style from style.css. At least one point must be drawable. A series of the style "dashed" is a limit, and is extended
 * to both ends of the axis. `options` are `{xLabel, formatX, formatY, isLogarithmic}`.
 */
export function drawChart(panel, note, series, options) {
  const transformY = options.isLogarithmic ? Math.log10 : Number;
  const visible = series
    .map((item) => {
      const points = item.points.map(([x, y, label]) => [x, transformY(y), label]);
      return { ...item, points: points.filter(([, y]) => Number.isFinite(y)) };
    })
    .filter((item) => item.points.length);
  const plot = createElement("div", { class: "plot" });
  const colors = new Map(visible.map((item) => [item.name, item.color]));
  const legend = [...colors].map(([name, color]) => createElement("span", { class: color }, name));
  setContent(`${panel}-note`, note);
  getElement(`${panel}-body`).replaceChildren(plot, createElement("div", { class: "legend" }, ...legend));
  const observer = new ResizeObserver(() => (plot.isConnected ? drawPlot(plot, visible, options) : observer.disconnect()));
  observer.observe(plot);
}
