// The latest result: its age, what needs an operator's attention, and its main figures.

import { createBadge, createBanner, createElement, setContent } from "../elements.js";
import { formatCaseId, formatDuration, formatIdentifier, formatNumber, joinNotes } from "../format.js";
import { getGatewayTime } from "../queries.js";
import { countCongestedBranches } from "./limits.js";

const FAILED_STATUSES = ["failed", "missed_deadline"];

/** Return the newest forecast that was solved to an outcome, if that outcome is a failure. */
function findFailure(forecasts) {
  const newest = forecasts?.find((item) => ["published", ...FAILED_STATUSES].includes(item.status));
  return FAILED_STATUSES.includes(newest?.status) ? newest : null;
}

function describeState(latest, failure, isOutdated) {
  if (isOutdated) return ["unknown", "bad"];
  if (latest) return latest.stale ? ["stale", failure ? "bad" : "warning"] : ["fresh", "good"];
  if (latest === undefined) return ["loading", "neutral"];
  return failure ? [formatIdentifier(failure.status), "bad"] : ["none yet", "neutral"];
}

function listAlerts(latest, failure) {
  if (latest === null && failure) {
    return [[`No result: forecast ${formatCaseId(failure.case_id)}, ${formatIdentifier(failure.status)}: ${failure.reason}`, "bad"]];
  }
  return [
    ...(latest?.stale ? [[`Stale: ${latest.stale_reason}`, failure ? "bad" : "warning"]] : []),
    ...(latest?.warnings ?? []).map((warning) => [`Warning: ${warning}`, "warning"]),
  ];
}

function formatAge({ received_at, latency_seconds }) {
  return formatDuration((getGatewayTime() - Date.parse(received_at)) / 1000 - latency_seconds);
}

function createFigure(id, label, value, unit = "", color = "") {
  const definition = createElement("dd", { id, class: color }, value ?? "…", createElement("small", {}, unit));
  return createElement("div", {}, createElement("dt", {}, label), definition);
}

const createCountFigure = (id, label, count, color) => createFigure(id, label, formatNumber(count), "", count ? color : "");

function createFigures({ latest, result, transmissionLimits }) {
  return [
    createFigure("age", "Age", result && formatAge(result.case), "", latest.stale ? "bad" : ""),
    createCountFigure("congestion-count", "Congested branches", countCongestedBranches(transmissionLimits), "warning"),
    createCountFigure("held-count", "Held devices", latest.held_device_count, "warning"),
    createFigure("forecast-time", "Forecast time", formatCaseId(latest.forecast_time), "UTC"),
    createFigure("objective", "Objective", formatNumber(latest.objective, 2), "$/h"),
  ];
}

function describeSolve(latest) {
  return joinNotes(
    latest.revision && `Correction ${latest.revision}`,
    `${latest.master_iterations} iterations, ${latest.warm_started ? "warm" : "cold"}`,
    `${formatNumber(latest.solve_seconds, 2)} s`,
    `boundary mismatch ${latest.max_boundary_mismatch_pu.toExponential(1)} pu`,
    `limit violation ${latest.max_limit_violation_pu && latest.max_limit_violation_pu.toExponential(1)} pu`,
    `digest ${latest.digest.slice(0, 12)}`,
  );
}

export function renderLatest(state) {
  const { latest, forecasts, gridFailures } = state;
  const failure = findFailure(forecasts);
  setContent("latest-state", createBadge(...describeState(latest, failure, gridFailures.length > 0)));
  setContent("latest-note", latest ? describeSolve(latest) : "");
  setContent("latest-figures", ...(latest ? createFigures(state) : []));
  setContent("latest-alerts", ...listAlerts(latest, failure).map((alert) => createBanner(...alert)));
}
