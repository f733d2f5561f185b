// The list of cases, the latency of the forecasts, and the convergence of the last solve.

import { drawChart } from "../chart.js";
import { describeCondition } from "../condition.js";
import { createBadge, createTable, setContent, setPanel, setPlaceholder } from "../elements.js";
import { formatCaseId, formatIdentifier, formatNumber, joinNotes } from "../format.js";

const STATUS_COLORS = {
  queued: "active", solving: "active", published: "good", failed: "bad", missed_deadline: "warning",
  superseded: "neutral", withdrawn: "neutral",
};
const OUTCOMES = ["published", "failed", "missed_deadline"];
const RESIDUAL_LABELS = { primal_residual: "Primal", dual_residual: "Dual", boundary_mismatch_pu: "Boundary", barrier: "Barrier" };

/** Return the badge of `item`. A published case is qualified by its worst condition, or if one of `cases` corrects it. */
function createStatusBadge(item, cases = []) {
  const isCorrection = (other) => (
    other.status === "published" && other.forecast_time === item.forecast_time && other.revision > item.revision
  );
  const condition = item.status === "published" && (cases.some(isCorrection) ? ["replaced", "neutral"] : describeCondition(item));
  return createBadge(...(condition || [formatIdentifier(item.status), STATUS_COLORS[item.status]]));
}

const createCaseColumns = (cases) => [
  { header: "Case", getCell: (item) => formatCaseId(item.case_id) },
  { header: "Status", getCell: (item) => createStatusBadge(item, cases) },
  { header: "Seconds", getCell: (item) => formatNumber(item.latency_seconds, 2), isNumeric: true },
  { header: "Iterations", getCell: (item) => item.master_iterations, isNumeric: true },
  { header: "$/h", getCell: (item) => formatNumber(item.objective), isNumeric: true },
];

export function renderCases(cases) {
  if (!cases?.length) return setPlaceholder("cases", [cases], "No cases yet.");
  const getColor = (item) => item.reason && STATUS_COLORS[item.status];
  setPanel("cases", "", createTable(createCaseColumns(cases), cases, { getColor, getDetail: (item) => item.reason }));
}

/** Render the iterations in `progress`. The outcome is the status of `progressCase`: a solve that fails also finishes. */
export function renderConvergence(progress, progressCase) {
  setContent("convergence-state", progressCase ? createStatusBadge(progressCase) : "");
  if (!progress?.iterations.length) return setPlaceholder("convergence", [progress], "No iterations.");
  const { case_id, phase, iterations } = progress;
  const series = Object.entries(RESIDUAL_LABELS).map(([field, name], index) => (
    { name, color: `series-${index + 1}`, style: "line", points: iterations.map((row) => [row.iteration, row[field]]) }
  ));
  drawChart("convergence", joinNotes(formatCaseId(case_id), phase !== "finished" && phase), series, {
    xLabel: "master iteration", formatY: (value) => value.toExponential(0).replace("+", ""), isLogarithmic: true,
  });
}

export function renderLatency(forecasts) {
  const finished = forecasts?.filter((row) => OUTCOMES.includes(row.status)).reverse();
  if (!finished?.length) return setPlaceholder("latency", [finished], "No finished forecasts yet.");
  const latencies = finished.filter((row) => row.status === "published").map((row) => row.latency_seconds);
  const note = joinNotes(
    `${latencies.length} of ${finished.length} published`,
    latencies.length && `slowest ${formatNumber(Math.max(...latencies), 2)} s`,
  );
  const describeCase = (row) => `${formatCaseId(row.case_id)}: ${formatNumber(row.latency_seconds, 2)} s`;
  const series = OUTCOMES.map((status) => ({
    name: formatIdentifier(status), color: STATUS_COLORS[status], style: "large-points",
    points: finished.flatMap((row, index) => (row.status === status ? [[index, row.latency_seconds, describeCase(row)]] : [])),
  }));
  const deadlines = finished.map((row, index) => [index, row.deadline_seconds]);
  drawChart("latency", note, [{ name: "deadline", color: "neutral", style: "dashed", points: deadlines }, ...series], {
    xLabel: "forecast time (UTC)",
    formatX: (index) => finished[index]?.forecast_time.slice(11, 16) ?? "",
    formatY: (seconds) => `${+seconds.toPrecision(1)} s`,
    isLogarithmic: true,
  });
}
