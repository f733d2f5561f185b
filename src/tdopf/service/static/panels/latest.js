// The latest result: its age, what needs an operator's attention, and its main figures.

import { createBadge, createBanner, createElement, setContent } from "../elements.js";
import { formatCaseId, formatDuration, formatFeederNames, formatIdentifier, formatNumber, joinNotes } from "../format.js";
import { getGatewayTime } from "../queries.js";
import { describeScreening, SECURITY_COLORS } from "./contingencies.js";
import { countCongestedBranches } from "./limits.js";

const getDegradedColor = (latest) => (latest.emergency_feeder_count ? "bad" : "warning");

function describeDegradation(latest, violations) {
  const counts = joinNotes(
    `exceeded normal limits: ${formatNumber(latest.violation_count)}`,
    `feeders beyond their emergency limits: ${formatNumber(latest.emergency_feeder_count)}`,
    latest.overloaded_branch_count && `overloaded branches: ${formatNumber(latest.overloaded_branch_count)}`,
    violations && formatFeederNames(violations) && `feeders: ${formatFeederNames(violations)}`,
  );
  return [`Degraded: ${counts}`, getDegradedColor(latest)];
}

function describeState(latest, failedCase, isOutdated) {
  if (isOutdated) return ["unknown", "bad"];
  if (latest?.unserved_mw && !latest.stale) return ["load shed", "bad"];
  if (latest?.security === "unresolved" && !latest.stale) return ["N-1 unresolved", "bad"];
  if (latest?.degraded && !latest.stale) return ["degraded", getDegradedColor(latest)];
  if (latest) return latest.stale ? ["stale", failedCase ? "bad" : "warning"] : ["fresh", "good"];
  if (latest === undefined) return ["loading", "neutral"];
  return failedCase ? [formatIdentifier(failedCase.status), "bad"] : ["none yet", "neutral"];
}

function listAlerts({ latest, failedCase, resultViolations }) {
  if (latest === null && failedCase) {
    return [[`No result: forecast ${formatCaseId(failedCase.case_id)}, ${formatIdentifier(failedCase.status)}: ${failedCase.reason}`, "bad"]];
  }
  const causeCount = Object.keys(latest?.unserved_mw_by_cause ?? {}).length;  // The first warnings describe one each.
  return [
    ...(latest?.stale ? [[`Stale: ${latest.stale_reason}`, failedCase ? "bad" : "warning"]] : []),
    ...(latest?.warnings ?? []).slice(0, causeCount).map((warning) => [`Shortage: ${warning}`, "bad"]),
    ...(latest?.violation_count ? [describeDegradation(latest, resultViolations)] : []),
    ...(latest?.warnings ?? []).slice(causeCount).map((warning) => [`Warning: ${warning}`, "warning"]),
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

function createFigures({ latest, result, transmissionLimits, screening }) {
  const { value, color } = describeScreening(screening);
  return [
    createFigure("age", "Age", result && formatAge(result.case), "", latest.stale ? "bad" : ""),
    ...(latest.unserved_mw ? [createFigure("unserved", "Shed load", formatNumber(latest.unserved_mw, 2), "MW", "bad")] : []),
    ...(latest.reserve_shortfall_mw ? [createFigure("reserve-shortfall", "Reserve shortfall", formatNumber(latest.reserve_shortfall_mw, 2), "MW", "warning")] : []),
    createCountFigure("congestion-count", "Congested branches", countCongestedBranches(transmissionLimits), "warning"),
    latest.security
      ? createFigure("security", "N-1 security", latest.security, "", SECURITY_COLORS[latest.security])
      : createFigure("outage-count", "Insecure outages", value, "", color || ""),
    createCountFigure("held-count", "Held devices", latest.held_device_count, "warning"),
    createFigure("forecast-time", "Forecast time", formatCaseId(latest.forecast_time), "UTC"),
    createFigure("objective", "Objective", formatNumber(latest.objective, 2), "$/h"),
  ];
}

function describeSolve(latest) {
  return joinNotes(
    latest.revision && `Correction ${latest.revision}`,
    latest.look_ahead_minutes && `Look-ahead ${latest.look_ahead_minutes} min`,
    latest.penalty_cost && `Penalties ${formatNumber(latest.penalty_cost)} $/h`,
    `${latest.master_iterations} iterations, ${latest.warm_started ? "warm" : "cold"}`,
    `${formatNumber(latest.solve_seconds, 2)} s`,
    `boundary mismatch ${latest.max_boundary_mismatch_pu.toExponential(1)} pu`,
    // The verifier's figure leaves out the excesses that a degraded result declares.
    !latest.degraded && `limit violation ${latest.max_limit_violation_pu && latest.max_limit_violation_pu.toExponential(1)} pu`,
    `digest ${latest.digest.slice(0, 12)}`,
  );
}

export function renderLatest(state) {
  const { latest, failedCase, gridFailures } = state;
  setContent("latest-state", createBadge(...describeState(latest, failedCase, gridFailures.length > 0)));
  setContent("latest-note", latest ? describeSolve(latest) : "");
  setContent("latest-figures", ...(latest ? createFigures(state) : []));
  setContent("latest-alerts", ...listAlerts(state).map((alert) => createBanner(...alert)));
}
