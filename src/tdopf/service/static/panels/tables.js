// The latest result's sparse tables that have rows, such as its shed load. The gateway describes their columns.

import { createElementLabel, createPlaceholder, createTable, LOADING_MESSAGE, setContent, setPanel } from "../elements.js";
import { formatCount, formatIdentifier, formatNumber } from "../format.js";

const MIN_SHED_MW = 0.001;  // Less is within the solver's tolerance.

const formatTitle = (name) => formatIdentifier(name).replace(/^./, (letter) => letter.toUpperCase());
const isSheddingInterval = (row) => row.unserved_mw >= MIN_SHED_MW;

/** Return the formatter of a numeric column. All of its `values` get the same decimals; an identifier gets no separator. */
function createNumberFormatter(values, unit) {
  if (values.every(Number.isInteger)) return (value) => (unit ? formatNumber(value) : value);
  const sizes = values.map(Math.abs);
  const digits = sizes.some((size) => size >= 100) && !sizes.some((size) => size >= 0.001 && size < 0.1) ? 2 : 3;
  return (value) => (!unit && value > 0 && value < 0.001 ? "<0.001" : formatNumber(value, digits));
}

function createColumn({ name, unit }, rows, hasDistinctUnits) {
  const values = rows.map((row) => row[name]).filter((value) => value !== null);
  const isNumeric = typeof values[0] === "number";
  const formatText = name === "cause" ? formatIdentifier : (value) => value && createElementLabel(String(value));
  const formatValue = isNumeric ? createNumberFormatter(values, unit) : formatText;
  return {
    header: unit && !hasDistinctUnits ? `${formatTitle(name.replace(/(_per)?_[^_]+$/, ""))}, ${unit}` : unit || formatTitle(name),
    getCell: (row) => (row[name] === null ? "" : formatValue(row[name])),
    isNumeric,
  };
}

function createRowTable({ name, description, columns, rows: allRows, total_count }) {
  const significantRows = allRows.filter((row) => name !== "shedding" || row.p_mw >= MIN_SHED_MW);
  const rows = significantRows.length ? significantRows : allRows;
  const hasDistinctUnits = columns.every(({ unit }, index) => !unit || columns.findIndex((other) => other.unit === unit) === index);
  const tableColumns = columns
    .filter((column) => rows.some((row) => row[column.name] !== null))
    .map((column) => createColumn(column, rows, hasDistinctUnits));
  // The shed loads are in falling order, so every row after an omitted one is below the threshold too.
  const omission = rows.length < allRows.length
    ? ` Without ${formatCount(total_count - rows.length, "row")} below 1 kW.`
    : rows.length < total_count ? ` The first ${formatNumber(rows.length)} of ${formatNumber(total_count)} rows.` : "";
  const getColor = (row) => (name === "shedding" ? "bad" : isSheddingInterval(row) && "warning");
  return createTable(tableColumns, rows, { caption: description + omission, getColor });
}

/** Return an alert's text if an advisory interval of the plan among `replies` sheds load, and otherwise null. */
export function describePlannedShedding(replies) {
  const plan = replies.find((reply) => reply?.name === "plan_totals");
  const rows = plan?.rows.filter((row) => row.offset_minutes > 0 && isSheddingInterval(row));
  if (!rows?.length) return null;
  const largestMw = Math.max(...rows.map((row) => row.unserved_mw));
  return `The plan sheds load from minute ${rows[0].offset_minutes}, up to ${formatNumber(largestMw, 3)} MW`;
}

/** Each of `replies` is undefined while it is loading, and null if it has expired. */
export function renderSparseTables(...replies) {
  const tables = replies.filter((reply) => reply?.total_count);
  const message = replies.includes(undefined) ? LOADING_MESSAGE : !tables.length && "The tables have expired.";
  setContent("tables-title", tables.map((table) => formatTitle(table.name)).join(", ") || "Shedding and plan");
  setPanel("tables", "", ...tables.map(createRowTable), message ? createPlaceholder(message) : "");
}
