// Renders each panel of the page from replies of the HTTP API.

import { drawChart } from "./chart.js";
import {
  createBadge, createElement, createPlaceholder, createRow, createTable, setBanner, setContent,
} from "./elements.js";

const STATUS_COLORS = {
  queued: "active", solving: "active", published: "good", failed: "bad", missed_deadline: "warning",
  superseded: "neutral",
};
const ROLE_LABELS = {
  gateway: "Gateways", coordinator: "Coordinators", worker: "Workers", relay: "Relays", storage: "Storage nodes",
  etcd: "etcd members",
};
const RESIDUAL_LABELS = {
  primal_residual: "Primal residual", dual_residual: "Dual residual", boundary_mismatch_pu: "Boundary mismatch",
  barrier: "Barrier",
};

const formatNumber = (value, digits = 0) =>
  value?.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
const formatCaseId = (caseId) => caseId.replace(/^([\d-]+)T(\d\d:\d\d)(?::00(?=Z))?(.*)Z$/, "$1 $2$3");
const formatStatus = (status) => status.replace("_", " ");

export function renderPlaceholder(panel, message) {
  setContent(`${panel}-note`);
  setContent(panel === "limits" ? "limits-table" : `${panel}-chart`, createPlaceholder(message));
}

export function renderGridSize({ number, bus_count, feeder_count, node_count }) {
  const [buses, feeders, nodes] = [bus_count, feeder_count, node_count].map((count) => formatNumber(count));
  setContent("grid-size", `Model version ${number} · ${buses} buses · ${feeders} feeders · ${nodes} nodes`);
}

export function renderLatest(latest) {
  const state = latest ? (latest.stale ? ["stale", "warning"] : ["fresh", "good"]) : ["none yet", "neutral"];
  setContent("latest-state", createBadge(...state));
  setContent("latest-note", latest ? `Digest ${latest.digest.slice(0, 12)}` : "");
  setBanner("stale-reason", latest?.stale ? `Stale: ${latest.stale_reason}` : null);
  const figures = !latest ? [] : [
    ["Forecast time", formatCaseId(latest.forecast_time), "UTC"],
    ["Objective", formatNumber(latest.objective, 2), "$/h"],
    ...(latest.held_device_count ? [["Held devices", latest.held_device_count, "not optimized"]] : []),
    ["Solve time", formatNumber(latest.solve_seconds, 2), "s"],
    ["Iterations", latest.master_iterations, latest.warm_started ? "warm" : "cold"],
    ["Boundary mismatch", latest.max_boundary_mismatch_pu.toExponential(1), "pu"],
    ["Limit violation", latest.max_limit_violation_pu && latest.max_limit_violation_pu.toExponential(1), "pu"],
  ];
  setContent("latest-figures", ...figures.map(([label, value, unit]) => {
    const definition = createElement("dd", {}, value, createElement("small", {}, unit));
    return createElement("div", {}, createElement("dt", {}, label), definition);
  }));
}

export function renderConvergence(progress) {
  if (!progress?.iterations.length) return renderPlaceholder("convergence", "No iterations yet.");
  const { case_id, phase, iterations } = progress;
  setContent("convergence-note", `${formatCaseId(case_id)} · ${formatStatus(phase)}`);
  const series = Object.entries(RESIDUAL_LABELS).map(([field, name], index) => (
    { name, color: `series-${index + 1}`, style: "line", points: iterations.map((row) => [row.iteration, row[field]]) }
  ));
  const formatY = (value) => value.toExponential(0).replace("+", "");
  drawChart("convergence-chart", series, { xLabel: "master iteration", formatY, isLogarithmic: true });
}

export function renderLatency(forecasts) {
  const finished = forecasts.filter((row) => row.latency_seconds !== null && row.status !== "superseded").reverse();
  if (!finished.length) return renderPlaceholder("latency", "No finished forecasts yet.");
  const latencies = finished.filter((row) => row.status === "published").map((row) => row.latency_seconds);
  const slowest = latencies.length ? ` · slowest ${formatNumber(Math.max(...latencies), 2)} s` : "";
  setContent("latency-note", `${latencies.length} of ${finished.length} published${slowest}`);
  const series = ["published", "failed", "missed_deadline"].map((status) => ({
    name: formatStatus(status), color: STATUS_COLORS[status], style: "large-points",
    points: finished.flatMap((row, index) => (row.status === status ? [[index, row.latency_seconds]] : [])),
  }));
  const deadlines = finished.map((row, index) => [index, row.deadline_seconds]);
  drawChart("latency-chart", [{ name: "deadline", color: "neutral", style: "dashed", points: deadlines }, ...series], {
    xLabel: "forecast time (UTC)",
    formatX: (index) => finished[index]?.forecast_time.slice(11, 16) ?? "",
    formatY: (seconds) => `${+seconds.toPrecision(1)} s`,
    isLogarithmic: true,
  });
}

export function renderVoltageProfile({ nodes, voltage_min_pu, voltage_max_pu }, setpoints) {
  const draw = `${formatNumber(setpoints.p_mw, 2)} MW, ${formatNumber(setpoints.q_mvar, 2)} Mvar`;
  setContent("profile-note", `Draws ${draw} at bus ${setpoints.bus}`);
  const phases = Object.groupBy(nodes.filter((node) => node.is_limited), (node) => node.node.split(".").at(-1));
  const series = Object.entries(phases).map(([phase, members]) => ({
    name: `Phase ${phase}`, color: `series-${Math.min(phase, 4)}`,
    style: nodes.length > 150 ? "small-points" : "large-points",
    points: members.map((node) => [node.depth, node.vm_pu]),
  }));
  const limits = [["Minimum", voltage_min_pu], ["Maximum", voltage_max_pu]].filter(([, value]) => value).map(
    ([label, value]) => ({ name: `${label} ${value} pu`, color: "neutral", style: "dashed", points: [[0, value]] }),
  );
  drawChart("profile-chart", [...series, ...limits], {
    xLabel: "branches from the source", formatY: (value) => value.toFixed(2),
  });
}

/** Render the binding limits of the selected feeder and of transmission, each given as `[label, reply]`. */
export function renderBindingLimits(groups) {
  const rows = groups.flatMap(([, reply]) => reply.limits).map((row) => (
    createRow([row.feeder ?? "transmission", row.element, row.limit, `${+row.bound.toPrecision(5)} ${row.unit}`])
  ));
  if (!rows.length) return renderPlaceholder("limits", "No limit binds in this feeder or in transmission.");
  setContent("limits-note", groups.map(([label, reply]) => `${formatNumber(reply.total_count)} in ${label}`).join(" · "));
  setContent("limits-table", createTable(["Network", "Element", "Limit", "Bound"], rows));
}

export function renderCases(cases) {
  const headers = ["Case", "Status", "Latency (s)", "Iterations", "Objective ($/h)"];
  const rows = cases.flatMap((item) => {
    const color = STATUS_COLORS[item.status];
    const row = createRow([
      formatCaseId(item.case_id), createBadge(formatStatus(item.status), color), formatNumber(item.latency_seconds, 2),
      item.master_iterations, formatNumber(item.objective, 2),
    ]);
    const reason = item.reason && createElement("td", { class: `reason ${color}`, colspan: headers.length }, item.reason);
    return reason ? [row, createElement("tr", {}, reason)] : [row];
  });
  setContent("cases-table", rows.length ? createTable(headers, rows) : createPlaceholder("No cases yet."));
}

function createHealthRow(label, indicator, count, totalCount) {
  const fraction = `${formatNumber(count)} of ${formatNumber(totalCount)}`;
  return [createElement("span", {}, label), indicator, createElement("span", {}, fraction)];
}

function createNodeIndicator({ name, failure_domain, is_up }, grid) {
  const isDemoted = grid?.demoted_workers.includes(name);
  const [state, color] = is_up ? (isDemoted ? ["demoted", "warning"] : ["up", "good"]) : ["down", "bad"];
  return createElement("span", { class: `node ${color}`, role: "img", title: `${name} in ${failure_domain}: ${state}` });
}

export function renderHealth({ problems, warnings, nodes, grids }, gridName) {
  const grid = Object.hasOwn(grids, gridName) ? grids[gridName] : null;
  setContent("health-state", problems.length ? createBadge("degraded", "warning") : createBadge("healthy", "good"));
  setContent("health-note", grid ? `Led by ${grid.leader}` : "");
  setContent("health-problems", ...[...problems, ...warnings].map((text) => createElement("li", {}, text)));
  const rows = Object.entries(Object.groupBy(nodes, (node) => node.role)).map(([role, members]) => {
    const indicators = createElement("div", { class: "nodes" }, ...members.map((node) => createNodeIndicator(node, grid)));
    return createHealthRow(ROLE_LABELS[role], indicators, members.filter((node) => node.is_up).length, members.length);
  });
  const replication = !grid?.feeder_count ? [] : [
    ["Feeders with a standby", grid.feeder_count - grid.feeders_without_standby],
    ["Warm starts replicated", grid.replicated_feeder_count],
  ];
  for (const [label, value] of replication) {
    const attributes = { value, max: grid.feeder_count, class: value < grid.feeder_count ? "warning" : "good" };
    rows.push(createHealthRow(label, createElement("progress", attributes), value, grid.feeder_count));
  }
  setContent("health-rows", ...rows.flat());
}
