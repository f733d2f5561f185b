// The latest result: its age, what needs an operator's attention, and its main figures.

import { describeCondition, getDegradedColor, SECURITY_COLORS } from "../condition.js";
import { createBadge, createBanner, createElement, setContent } from "../elements.js";
import { formatCaseId, formatCount, formatDuration, formatFeederNames, formatIdentifier, formatNumber, joinNotes } from "../format.js";
import { getGatewayTime } from "../queries.js";
import { describeScreening } from "./contingencies.js";
import { countCongestedElements } from "./limits.js";
import { describePlannedShedding } from "./tables.js";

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
  if (latest?.stale) return ["stale", failedCase || describeCondition(latest)?.[1] === "bad" ? "bad" : "warning"];
  if (latest) return describeCondition(latest) ?? ["fresh", "good"];
  if (latest === undefined) return ["loading", "neutral"];
  return failedCase ? [formatIdentifier(failedCase.status), "bad"] : ["none yet", "neutral"];
}

function describeShortage({ unserved_mw_by_cause: amounts }) {
  const causes = Object.entries(amounts).map(([cause, mw]) => `${formatNumber(mw, 3)} MW (${formatIdentifier(cause)})`);
  return [`Load shed: ${causes.join(", ")}`, "bad"];
}

function describeUnresolvedSecurity({ unsolved_count, blackout_count, unpriced_count }) {
  const reasons = joinNotes(
    unsolved_count && `${formatCount(unsolved_count, "outage")} without a power flow`,
    blackout_count && `${formatCount(blackout_count, "outage")} with a blackout`,
    unpriced_count && formatCount(unpriced_count, "unpriced violation"),
  );
  return [`N-1 unresolved: ${reasons}`, "bad"];
}

/** Return `[text, color]` of each alert, the red ones first. Only the summary's numbers decide an alert's color. */
function listAlerts({ latest, failedCase, resultViolations, sparseTables }) {
  if (latest === null && failedCase) {
    return [[`No result: forecast ${formatCaseId(failedCase.case_id)}, ${formatIdentifier(failedCase.status)}: ${failedCase.reason}`, "bad"]];
  }
  if (!latest) return [];
  const plannedShedding = describePlannedShedding(sparseTables);
  const alerts = [
    latest.stale && [`Stale: ${latest.stale_reason}`, failedCase ? "bad" : "warning"],
    latest.unserved_mw && describeShortage(latest),
    latest.security === "unresolved" && describeUnresolvedSecurity(latest.security_details),
    latest.violation_count && describeDegradation(latest, resultViolations),
    plannedShedding && [plannedShedding, "warning"],
    ...latest.warnings.map((warning) => [`Warning: ${warning}`, "warning"]),
  ].filter(Boolean);
  return alerts.sort((a, b) => (b[1] === "bad") - (a[1] === "bad"));
}

function formatAge({ received_at, latency_seconds }) {
  return formatDuration((getGatewayTime() - Date.parse(received_at)) / 1000 - latency_seconds);
}

function createFigure(id, label, value, unit = "", color = "") {
  const definition = createElement("dd", { id, class: color }, value ?? "…", createElement("small", {}, unit));
  return createElement("div", {}, createElement("dt", {}, label), definition);
}

const createCountFigure = (id, label, count, color) => createFigure(id, label, formatNumber(count), "", count ? color : "");

function createFigures(state) {
  const { latest, result, screening } = state;
  const { value, color } = describeScreening(screening);
  return [
    createFigure("age", "Age", result && formatAge(result.case), "", latest.stale ? "bad" : ""),
    ...(latest.unserved_mw ? [createFigure("unserved", "Shed load", formatNumber(latest.unserved_mw, 2), "MW", "bad")] : []),
    ...(latest.reserve_shortfall_mw ? [createFigure("reserve-shortfall", "Reserve shortfall", formatNumber(latest.reserve_shortfall_mw, 2), "MW", "warning")] : []),
    createCountFigure("congestion-count", "Congested elements", countCongestedElements(state), "warning"),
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
