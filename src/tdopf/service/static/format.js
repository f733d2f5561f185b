// Formats values for display.

export const formatNumber = (value, digits = 0) =>
  value?.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits, signDisplay: "negative" });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatCaseId = (caseId) => caseId.replace(/^([\d-]+)T(\d\d:\d\d)(?::00(?=Z))?(.*)Z(-r\d+)?$/, "$1 $2$3$4");
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatTime = (unixMs) => `${new Date(unixMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
export const joinNotes = (...notes) => notes.filter(Boolean).join(" · ");

const MAX_NAME_COUNT = 20;
const QUANTITY_FORMAT = new Intl.NumberFormat("en-US", {
  maximumSignificantDigits: 5, maximumFractionDigits: 2, roundingPriority: "morePrecision", signDisplay: "negative",
});

/** Return `value` with 5 significant digits, but with 2 to 6 decimals before trailing zeros are dropped. */
export const formatQuantity = (value, unit) => `${QUANTITY_FORMAT.format(+value.toFixed(6))} ${unit}`;

/** Return the feeders that a reply's limits belong to, such as "f1, f2 and 3 more", or "" if there are none. */
export function formatFeederNames({ limits, total_count }) {
  const names = [...new Set(limits.map((row) => row.feeder).filter(Boolean))];
  const restCount = Math.max(names.length - MAX_NAME_COUNT, 0);
  const isTruncated = limits.length < total_count;
  const rest = restCount ? `${isTruncated ? "at least " : ""}${formatNumber(restCount)} more` : isTruncated && "perhaps more";
  return [names.slice(0, MAX_NAME_COUNT).join(", "), rest].filter(Boolean).join(" and ");
}

export function formatDuration(seconds) {
  const [minutes, hours, days] = [60, 3600, 86400].map((unit) => Math.floor(seconds / unit));
  if (days > 0) return `${days} d ${hours % 24} h`;
  if (hours > 0) return `${hours} h ${minutes % 60} min`;
  return `${minutes > 0 ? `${minutes} min ` : ""}${Math.max(Math.floor(seconds), 0) % 60} s`;
}
