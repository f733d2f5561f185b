// The selected feeder's voltage profile.

import { drawChart } from "../chart.js";
import { setOptions, setPlaceholder } from "../elements.js";
import { formatCaseId, formatNumber, joinNotes } from "../format.js";

const describeNode = (node) => `${formatNumber(node.vm_pu, 4)} pu at ${node.node}`;
const describeBand = (node) => [node.voltage_min_pu, node.voltage_max_pu].map((bound) => formatNumber(bound, 3) ?? "∞").join(" to ");

function describeFeeder(nodes, { p_mw, q_mvar, bus, devices, shed_fraction }) {
  const byVoltage = nodes.toSorted((a, b) => a.vm_pu - b.vm_pu);
  const heldNames = devices.filter((device) => device.held).map((device) => device.element);
  return joinNotes(
    nodes.length && `Lowest ${describeNode(byVoltage[0])} · highest ${describeNode(byVoltage.at(-1))}`,
    `draws ${formatNumber(p_mw, 2)} MW, ${formatNumber(q_mvar, 2)} Mvar at bus ${bus}`,
    shed_fraction && `sheds ${formatNumber(100 * shed_fraction, 1)}% of its load`,
    heldNames.length && `held: ${heldNames.join(", ")}`,
  );
}

export function renderVoltageProfile(feeders, feeder, requestedName, profile, setpoints, latest) {
  setOptions("feeder", feeders, feeder, "Choose a feeder");
  if (!feeder) {
    const message = requestedName === null ? "This grid has no feeders." : `There is no feeder named "${requestedName}".`;
    return setPlaceholder("profile", [feeder], message);
  }
  if (!profile || !setpoints) return setPlaceholder("profile", [profile, setpoints], "No voltages for this feeder yet.");
  const nodes = profile.nodes.filter((node) => node.is_limited);
  const series = Object.entries(Object.groupBy(nodes, (node) => node.node.split(".").at(-1))).map(([phase, members]) => ({
    name: `Phase ${phase}`, color: `series-${Math.min(phase, 4)}`,
    style: nodes.length > 150 ? "small-points" : "large-points",
    points: members.map((node) => [node.depth, node.vm_pu, `${describeNode(node)} (${describeBand(node)})`]),
  }));
  // Each voltage level can have its own band.
  const bounds = new Set(nodes.flatMap((node) => [node.voltage_min_pu, node.voltage_max_pu]).filter(Boolean));
  const limits = [...bounds].map((bound) => ({ name: "Limits", color: "neutral", style: "dashed", points: [[0, bound]] }));
  const staleNote = latest?.stale && `Stale: the result for ${formatCaseId(latest.forecast_time)}`;
  drawChart("profile", joinNotes(staleNote, describeFeeder(nodes, setpoints)), [...limits, ...series], {
    xLabel: "branches from the source", formatY: (value) => value.toFixed(2),
  });
}
