// The N-1 screening of the latest result, and the outages that constrain it.

import { SECURITY_COLORS } from "../condition.js";
import { createBanner, createElementLabel, createTable, setPanel, setPlaceholder } from "../elements.js";
import { formatCount, formatIdentifier, formatNumber, formatQuantity, joinNotes } from "../format.js";

const MAX_NAME_COUNT = 5;
const getOutageLabel = (row) => createElementLabel(row.outage, row.outage_name);
// A binding outage without a power flow has neither a value nor a bound.
const LIMIT_COLUMNS = [
  { header: "Element", getCell: (row) => createElementLabel(row.element, row.name) },
  { header: "After outage", getCell: (row) => formatNumber(row.value, row.unit === "pu" ? 3 : 1), isNumeric: true },
  { header: "Bound", getCell: (row) => (row.bound === null ? "" : formatQuantity(row.bound, row.unit)), isNumeric: true },
];
const COLUMNS = [{ header: "Violating outage", getCell: getOutageLabel }, ...LIMIT_COLUMNS];
const BINDING_COLUMNS = [
  { header: "Binding outage", getCell: getOutageLabel },
  ...LIMIT_COLUMNS,
  { header: "$/h per unit", getCell: (row) => formatNumber(row.shadow_price, 2), isNumeric: true },
];
const ISLANDING_COLUMNS = [
  { header: "Islanding outage", getCell: getOutageLabel },
  { header: "Lost load", getCell: (row) => `${formatNumber(row.lost_load_mw, 1)} MW`, isNumeric: true },
  { header: "Lost generation", getCell: (row) => `${formatNumber(row.lost_generation_mw, 1)} MW`, isNumeric: true },
];

const losesLoad = (row) => row.status === "islanding" && row.lost_load_mw > 0;

/** Return the count of outages that violate a limit, lose load or have no power flow, with its color. */
export function describeScreening(screening) {
  if (!screening) return { value: screening === null ? "off" : undefined };
  if (!screening.summary) return { value: formatIdentifier(screening.status), color: screening.status === "failed" && "bad" };
  const { summary, outages } = screening;
  const lossCount = outages.filter((row) => losesLoad(row) && !row.violation_count).length;
  const count = summary.violating_count + summary.unsolved_count + lossCount;
  // The islanding outages come last, by falling lost load.
  const isExact = outages.length === summary.unsolved_count + summary.islanding_count
    || outages.some((row) => row.status === "islanding" && !losesLoad(row));
  return { value: `${isExact ? "" : "≥ "}${formatNumber(count)}`, color: count && "warning" };
}

function describeUnsolvedOutages(count, outages) {
  const names = outages.filter((row) => row.status === "not_converged").slice(0, MAX_NAME_COUNT).map((row) => row.outage);
  return `No power flow after ${formatCount(count, "outage")}${count > names.length ? ", such as" : ":"} ${names.join(", ")}`;
}

function describeSecurity({ security, security_details: details }) {
  const text = joinNotes(
    `Security: ${security}`,
    formatCount(details.binding_outage_count, "binding outage"),
    details.binding_outage_count && "the objective includes the redispatch",
    details.penalty_cost && `penalties ${formatNumber(details.penalty_cost)} $/h`,
    details.has_reactive_reserve && `reactive reserve ${formatNumber(details.reactive_reserve_cost)} $/h`,
    details.unpriced_count && formatCount(details.unpriced_count, "unpriced violation"),
  );
  return createBanner(text, SECURITY_COLORS[security]);
}

export function renderContingencies(screening, result) {
  if (!screening?.summary) return setPlaceholder("contingencies", [screening], `No report: ${screening?.reason}`);
  const { summary, violations, outages, binding_outages: bindingRows = [] } = screening;
  const isConstrained = Boolean(result?.summary.security);
  const islandingRows = outages.filter((row) => row.status === "islanding");
  const note = joinNotes(
    formatCount(summary.outage_count, "outage"),
    summary.islanding_count && `${formatNumber(summary.islanding_count)} islanding`,
    violations.length < summary.violation_count
      ? `the worst ${formatNumber(violations.length)} of ${formatNumber(summary.violation_count)} violations`
      : formatCount(summary.violation_count, "violation"),
  );
  setPanel(
    "contingencies",
    note,
    isConstrained ? describeSecurity(result.summary) : "",
    summary.unsolved_count ? createBanner(describeUnsolvedOutages(summary.unsolved_count, outages), "bad") : "",
    violations.length ? createTable(COLUMNS, violations, { getColor: (row) => (isConstrained && !row.is_priced ? "bad" : "warning") }) : "",
    bindingRows.length ? createTable(BINDING_COLUMNS, bindingRows) : "",
    islandingRows.length ? createTable(ISLANDING_COLUMNS, islandingRows, { getColor: (row) => losesLoad(row) && "warning" }) : "",
    isConstrained || violations.length || outages.length ? "" : createBanner("Every outage is secure.", "good"),
  );
}
