// The latest result's sparse tables that have rows, such as its shed load. The gateway describes their columns.

import { createTable, setContent, setPanel } from "../elements.js";
import { formatIdentifier, formatNumber } from "../format.js";

const formatTitle = (name) => formatIdentifier(name).replace(/^./, (letter) => letter.toUpperCase());

function formatCell(value) {
  if (typeof value === "number") return Number.isInteger(value) ? value : +value.toPrecision(4);
  return value === null ? "" : String(value);
}

function createRowTable({ description, columns, rows, total_count }) {
  const hasDistinctUnits = columns.every(({ unit }, index) => !unit || columns.findIndex((other) => other.unit === unit) === index);
  const tableColumns = columns.map(({ name, unit }) => ({
    header: unit && !hasDistinctUnits ? `${formatTitle(name.replace(/(_per)?_[^_]+$/, ""))}, ${unit}` : unit || formatTitle(name),
    getCell: (row) => formatCell(row[name]),
    isNumeric: rows.some((row) => typeof row[name] === "number"),
  }));
  const count = rows.length < total_count ? ` The first ${formatNumber(rows.length)} of ${formatNumber(total_count)} rows.` : "";
  return createTable(tableColumns, rows, { caption: description + count });
}

export function renderSparseTables(...tables) {
  setContent("tables-title", tables.map((table) => formatTitle(table.name)).join(", "));
  setPanel("tables", "", ...tables.map(createRowTable));
}
