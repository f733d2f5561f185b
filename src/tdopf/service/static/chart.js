// Line and scatter charts in SVG, with a linear or logarithmic vertical axis.

import { createElement, createSvgElement, getElement, setContent } from "./elements.js";

const HEIGHT = 240;
const MARGIN = { left: 48, right: 18, top: 10, bottom: 38 };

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

/**
 * Draw `series`, each `{name, color, style, points: [[x, y]]}` with a color and a style from style.css. At least one
 * point must be drawable. A series of the style "dashed" is a limit, and is extended to both ends of the axis.
 */
export function drawChart(id, series, { xLabel, formatX = String, formatY, isLogarithmic = false }) {
  const transformY = isLogarithmic ? Math.log10 : Number;
  const visible = series
    .map((item) => {
      const points = item.points.map(([x, y]) => [x, transformY(y)]).filter(([, y]) => Number.isFinite(y));
      return { ...item, points };
    })
    .filter((item) => item.points.length);
  const points = visible.flatMap((item) => item.points);
  const width = getElement(id).clientWidth;
  const [right, bottom] = [width - MARGIN.right, HEIGHT - MARGIN.bottom];
  const xAxis = createAxis(points.map(([x]) => x), width / 60, 1, MARGIN.left, right);
  const yAxis = createAxis(points.map(([, y]) => y), 8, isLogarithmic ? 1 : 0.01, bottom, MARGIN.top);
  for (const limit of visible.filter((item) => item.style === "dashed")) {
    limit.points = [[xAxis.ticks[0], limit.points[0][1]], ...limit.points, [xAxis.ticks.at(-1), limit.points.at(-1)[1]]];
  }

  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const description = `${visible.map((item) => item.name).join(", ")} by ${xLabel}`;
  const chart = createSvgElement("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": description });
  for (const tick of yAxis.ticks) {
    const y = yAxis.toPixel(tick);
    chart.append(createSvgElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y, class: "grid-line" }));
    chart.append(createLabel(MARGIN.left - 9, y + 4, "end", formatY(isLogarithmic ? 10 ** tick : tick)));
  }
  chart.append(...xAxis.ticks.map((tick) => createLabel(xAxis.toPixel(tick), bottom + 16, "middle", formatX(tick))));
  chart.append(createLabel(right, bottom + 32, "end", xLabel), ...visible.map((item) => createPath(item, xAxis, yAxis)));
  const legend = visible.map((item) => createElement("span", { class: item.color }, item.name));
  setContent(id, chart, createElement("div", { class: "legend" }, ...legend));
}
