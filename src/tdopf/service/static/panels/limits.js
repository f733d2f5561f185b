// The limits that bind in the latest result.

import { createElement, createTable, setPanel, setPlaceholder } from "../elements.js";
import { formatIdentifier, formatNumber, formatQuantity, joinNotes } from "../format.js";

const LIMIT_LABELS = { apparent_power_max: "flow max", angle_difference_min: "angle min", angle_difference_max: "angle max" };

const ELEMENT_COLUMN = {
  header: "Element",
  getCell: ({ feeder, element }) => (
    createElement("span", { class: "name" }, feeder ? createElement("span", { class: "muted" }, `${feeder} `) : "", element)
  ),
};
const LIMIT_COLUMN = { header: "Limit", getCell: ({ limit }) => LIMIT_LABELS[limit] ?? formatIdentifier(limit) };
const BOUND_COLUMN = { header: "Bound", getCell: (row) => formatQuantity(row.bound, row.unit), isNumeric: true };

const isCongestion = (row) => /^(apparent_power|angle_difference|current)_/.test(row.limit);

/** Order limits as congestion, then voltages, then the rest. */
const rankLimit = (row) => (isCongestion(row) ? 0 : row.limit.startsWith("voltage") ? 1 : 2);

export function countCongestedBranches(reply) {
  return reply ? new Set(reply.limits.filter(isCongestion).map((row) => row.element)).size : undefined;
}

/** Return a count of rows such as "12", or "the first 10,000 of 12,345" if the reply is truncated. */
function formatRowCount(rows, totalCount) {
  return `${rows.length < totalCount ? `the first ${formatNumber(rows.length)} of ` : ""}${formatNumber(totalCount)}`;
}

export function renderBindingLimits(transmissionLimits, feederLimits, feeder) {
  if (!transmissionLimits) return setPlaceholder("limits", [transmissionLimits], "No result yet.");
  const rows = [...transmissionLimits.limits, ...(feederLimits?.limits ?? [])].sort((a, b) => rankLimit(a) - rankLimit(b));
  if (!rows.length) return setPlaceholder("limits", [feederLimits], "No limit binds in transmission or in this feeder.");
  const describeReply = (reply, network) => reply && `${formatRowCount(reply.limits, reply.total_count)} in ${network}`;
  const note = joinNotes(describeReply(transmissionLimits, "transmission"), describeReply(feederLimits, feeder?.name));
  const getColor = (row) => isCongestion(row) && "warning";
  setPanel("limits", note, createTable([ELEMENT_COLUMN, LIMIT_COLUMN, BOUND_COLUMN], rows, { getColor }));
}
