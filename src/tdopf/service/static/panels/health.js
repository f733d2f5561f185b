// The cluster's problems, nodes and replication.

import { createBadge, createBanner, createElement, setContent, setPanel, setPlaceholder } from "../elements.js";
import { formatCount, formatNumber } from "../format.js";

const ROLE_LABELS = {
  gateway: "Gateways", coordinator: "Coordinators", worker: "Workers", relay: "Relays", storage: "Storage", etcd: "etcd",
};
const MAX_INDICATOR_COUNT = 16;  // A role with more nodes gets a bar, so that the panel's height is bounded.

function createRow(label, indicator, count, totalCount) {
  const fraction = `${formatNumber(count)} of ${formatNumber(totalCount)}`;
  return [createElement("span", {}, label), indicator, createElement("span", {}, fraction)];
}

function createBarRow(label, value, max) {
  return createRow(label, createElement("progress", { value, max, class: value < max ? "warning" : "good" }), value, max);
}

function createRoleRow(role, nodes, demotedNames) {
  const upCount = nodes.filter((node) => node.is_up).length;
  if (nodes.length > MAX_INDICATOR_COUNT) return createBarRow(ROLE_LABELS[role], upCount, nodes.length);
  const indicators = nodes.map(({ name, failure_domain, is_up }) => {
    const [state, color] = is_up ? (demotedNames.includes(name) ? ["demoted", "warning"] : ["up", "good"]) : ["down", "bad"];
    return createElement("span", { class: `node ${color}`, role: "img", title: `${name} in ${failure_domain}: ${state}` });
  });
  return createRow(ROLE_LABELS[role], createElement("div", { class: "nodes" }, ...indicators), upCount, nodes.length);
}

function describeState({ problems }, isOutdated) {
  if (isOutdated) return ["unknown", "bad"];
  return problems.length ? [formatCount(problems.length, "problem"), "bad"] : ["healthy", "good"];
}

export function renderHealth(health, isOutdated, gridName) {
  setContent("health-state", health ? createBadge(...describeState(health, isOutdated)) : "");
  const warningCount = health?.warnings.length;
  setContent("health-warnings", warningCount ? createBadge(formatCount(warningCount, "warning"), "warning") : "");
  if (!health) return setPlaceholder("health", [health], "No report.");
  const grid = Object.hasOwn(health.grids, gridName) ? health.grids[gridName] : null;
  const demotedNames = grid?.demoted_workers ?? [];
  const rows = Object.entries(Object.groupBy(health.nodes, (node) => node.role))
    .flatMap(([role, nodes]) => createRoleRow(role, nodes, demotedNames));
  if (grid?.feeder_count) {
    rows.push(
      ...createBarRow("Feeder standbys", grid.feeder_count - grid.feeders_without_standby, grid.feeder_count),
      ...createBarRow("Warm standbys", grid.replicated_feeder_count, grid.feeder_count),
    );
  }
  setPanel(
    "health",
    grid ? `Led by ${grid.leader}` : "",
    ...health.problems.map((text) => createBanner(text, "bad")),
    createElement("div", { class: "health-rows" }, ...rows),
    demotedNames.length ? createBanner(`Demoted for replying slowly: ${demotedNames.join(", ")}`, "warning") : "",
    ...health.warnings.map((text) => createBanner(text, "warning")),
  );
}
