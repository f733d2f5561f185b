// The limits that bind in the latest result, its most loaded branches, and the limits that a failed or degraded forecast exceeds.

import { createBanner, createElementLabel, createTable, setPanel, setPlaceholder } from "../elements.js";
import { formatCaseId, formatFeederNames, formatIdentifier, formatNumber, formatQuantity, joinNotes } from "../format.js";

const LIMIT_LABELS = { apparent_power_max: "flow max", angle_difference_min: "angle min", angle_difference_max: "angle max" };
const FULL_LOADING = 0.9995;  // It is shown as 100.0%.

const ELEMENT_COLUMN = { header: "Element", getCell: (row) => createElementLabel(row.element, row.name, row.feeder) };
const LIMIT_COLUMN = { header: "Limit", getCell: ({ limit }) => LIMIT_LABELS[limit] ?? formatIdentifier(limit) };
const BOUND_COLUMN = { header: "Bound", getCell: (row) => formatQuantity(row.bound, row.unit), isNumeric: true };
const VALUE_COLUMN = { header: "Value", getCell: (row) => formatQuantity(row.value, row.unit), isNumeric: true };
const PRICE_COLUMN = {
  header: "Price ($/h)",
  getCell: ({ shadow_price, unit }) => (shadow_price === null ? "–" : `${formatNumber(shadow_price, 2)}/${unit}`),
  isNumeric: true,
};

const BRANCH_COLUMNS = [
  { header: "Branch", getCell: (row) => createElementLabel(row.branch, row.name) },
  { header: "Buses", getCell: (row) => (row.p_from_mw >= 0 ? [row.from_bus, row.to_bus] : [row.to_bus, row.from_bus]).join(" → ") },
  { header: "MW", getCell: (row) => formatNumber(Math.max(row.p_from_mw, row.p_to_mw), 1), isNumeric: true },
  { header: "Loading", getCell: (row) => (row.loading === null ? "" : `${formatNumber(100 * row.loading, 1)}%`), isNumeric: true },
];

/** Return whether `row` limits a transfer: on a branch, an interface, a DC line or a feeder's conductor. */
function isCongestion({ element, limit, bound }) {
  // A DC line's minimum of 0 only fixes its direction.
  if (element.startsWith("dcline.") && limit.startsWith("p_")) return bound !== 0;
  return /^(apparent_power|angle_difference|current|flow)_/.test(limit);
}

const rankLimit = (row) => (isCongestion(row) ? Number(row.feeder !== null) : row.limit.startsWith("voltage") ? 2 : 3);

/** Order limits as transmission congestion, feeder congestion, voltages and the rest, and each of these by falling shadow price. */
const compareLimits = (a, b) => rankLimit(a) - rankLimit(b) || (b.shadow_price ?? 0) - (a.shadow_price ?? 0);

/** Return the count of transmission elements at or beyond a transfer limit, in the intact network or after an outage. */
export function countCongestedElements({ transmissionLimits, resultViolations, screening, latest }) {
  const outageLimits = latest.security ? screening : null;
  if (!transmissionLimits || resultViolations === undefined || outageLimits === undefined) return undefined;
  const rows = [transmissionLimits.limits, resultViolations?.limits, outageLimits?.binding_outages].flatMap((list) => list ?? []);
  return new Set(rows.filter((row) => !row.feeder && isCongestion(row)).map((row) => row.element)).size;
}

/** Return a count of rows such as "12", or "the first 10,000 of 12,345" if the reply is truncated. */
function formatRowCount({ limits, total_count }) {
  return `${limits.length < total_count ? `the first ${formatNumber(limits.length)} of ` : ""}${formatNumber(total_count)}`;
}

export function renderBindingLimits(transmissionLimits, feederLimits, feeder, ratingLimits) {
  const replies = [transmissionLimits, feederLimits, ratingLimits];
  if (!transmissionLimits || replies.includes(undefined)) return setPlaceholder("limits", replies, "No result yet.");
  const congestedNames = ratingLimits && formatFeederNames(ratingLimits);
  const rows = [...transmissionLimits.limits, ...(feederLimits?.limits ?? [])].sort(compareLimits);
  if (!rows.length && !congestedNames) return setPlaceholder("limits", [feederLimits], "No limit binds in transmission or in this feeder.");
  const describeReply = (reply, network) => reply && `${formatRowCount(reply)} in ${network}`;
  const note = joinNotes(describeReply(transmissionLimits, "transmission"), describeReply(feederLimits, feeder?.name));
  const getColor = (row) => isCongestion(row) && "warning";
  const banner = congestedNames ? createBanner(`Feeders at a rating: ${congestedNames}`, "warning") : "";
  setPanel("limits", note, banner, createTable([ELEMENT_COLUMN, LIMIT_COLUMN, BOUND_COLUMN, PRICE_COLUMN], rows, { getColor }));
}

export function renderBranches(reply) {
  if (!reply?.branches.length) return setPlaceholder("branches", [reply], "No branch flows.");
  const getColor = (row) => row.loading >= FULL_LOADING && "warning";
  setPanel("branches", `Losses ${formatNumber(reply.loss_mw, 1)} MW`, createTable(BRANCH_COLUMNS, reply.branches, { getColor }));
}

/** Return `rows` with the first one of each feeder ahead of all others, so that no feeder hides behind another's rows. */
function orderByFeeder(rows) {
  const firstRows = new Set([...Map.groupBy(rows, (row) => row.feeder).values()].map(([row]) => row));
  return [...firstRows, ...rows.filter((row) => !firstRows.has(row))];
}

function createViolationTable(reply, subject, getColor) {
  return createTable([ELEMENT_COLUMN, LIMIT_COLUMN, VALUE_COLUMN, BOUND_COLUMN], orderByFeeder(reply.limits), {
    caption: `${subject} · ${formatRowCount(reply)} exceeded`,
    getColor,
    getDetail: (row) => row.exceeds_emergency && `beyond the emergency limit of ${formatQuantity(row.emergency_bound, row.unit)}`,
  });
}

export function renderViolations(failedCase, failureViolations, latest, resultViolations) {
  const replies = [failureViolations, resultViolations];
  if (replies.includes(undefined) || !replies.some(Boolean)) return setPlaceholder("violations", replies, "The list has expired.");
  const tables = [
    failureViolations && createViolationTable(failureViolations, `Failed forecast ${formatCaseId(failedCase.case_id)}`, () => "bad"),
    resultViolations && createViolationTable(
      resultViolations, `Degraded result ${formatCaseId(latest.forecast_time)}`, (row) => (row.exceeds_emergency ? "bad" : "warning"),
    ),
  ].filter(Boolean);
  setPanel("violations", tables.length > 1 ? "the failed forecast, then the degraded result" : "", ...tables);
}
