// Formats values for display.

export const formatNumber = (value, digits = 0) =>
  value?.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatQuantity = (value, unit) => `${+value.toPrecision(5)} ${unit}`;
export const formatCaseId = (caseId) => caseId.replace(/^([\d-]+)T(\d\d:\d\d)(?::00(?=Z))?(.*)Z(-r\d+)?$/, "$1 $2$3$4");
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatTime = (unixMs) => `${new Date(unixMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
export const joinNotes = (...notes) => notes.filter(Boolean).join(" · ");

export function formatDuration(seconds) {
  const [minutes, hours, days] = [60, 3600, 86400].map((unit) => Math.floor(seconds / unit));
  if (days > 0) return `${days} d ${hours % 24} h`;
  if (hours > 0) return `${hours} h ${minutes % 60} min`;
  return `${minutes > 0 ? `${minutes} min ` : ""}${Math.max(Math.floor(seconds), 0) % 60} s`;
}
