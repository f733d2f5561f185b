// Decides which resources the selection needs. A value is undefined while it is loading, and null if there is none.

import { getSelection, resolveSelection } from "./selection.js";

const IDLE_REFRESH_MS = 1000;
const SOLVING_REFRESH_MS = 250;
const HEALTH_REFRESH_MS = 3000;
const MAX_ROW_COUNT = 10000;
const BRANCH_COUNT = 50;
const SPARSE_ROW_COUNT = 1000;
const CONTINGENCY_ROW_COUNT = 1000;

/** Return the values for the panels, and the failures of the queries for the grid and for the cluster's health. */
export function readState(getQuery, caseKind) {
  const gridFailures = [];
  const read = (segments, options) => {
    const { data, failure } = getQuery(segments, options);
    if (failure) gridFailures.push(failure);
    return data;
  };
  const { data: health, failure } = getQuery(["health"], { refreshMs: HEALTH_REFRESH_MS });
  const hidesHealth = failure?.status === 403;  // The token is limited to grids.
  const healthFailure = hidesHealth ? null : failure;
  const grids = read(["grids"], { refreshMs: IDLE_REFRESH_MS });
  // A token that may not list the grids can read nothing else on the page.
  const refusal = gridFailures.find(({ status }) => status === 403);
  // Two grids can have feeders of the same name, so a feeder alone does not select one of several grids.
  const isAmbiguous = getSelection("feeder") !== null && grids?.length > 1;
  const grid = grids && resolveSelection("grid", grids, isAmbiguous ? null : grids[0]);
  return { health, healthFailure, hidesHealth, refusal, grids, grid, gridFailures, ...(grid && readGrid(read, grid, caseKind)) };
}

/** Return the name of one revision of a forecast. A bare time would follow its corrections. */
const formatRevisionId = (caseId) => caseId.replace(/Z$/, "Z-r0");

function readGrid(read, grid, caseKind) {
  // The model's creation time distinguishes a grid from a deleted one of the same name.
  const version = grid.model.created_at;
  const readResource = (segments, options) => read(["grids", grid.name, ...segments], { version, ...options });
  const refreshMs = grid.pending_case_count ? SOLVING_REFRESH_MS : IDLE_REFRESH_MS;
  const poll = (resource) => readResource([resource], { refreshMs });
  const [latest, forecasts, progress] = ["latest", "forecasts", "progress"].map(poll);
  const progressCases = progress && poll(progress.case_id.startsWith("study-") ? "studies" : "forecasts");
  // A withdrawn forecast keeps its status, so only the grid says which failure is current.
  const failedCaseId = grid.failed_case_id ? formatRevisionId(grid.failed_case_id) : null;
  const failedCase = failedCaseId && readResource(["forecasts", failedCaseId]);
  const resultId = latest && `${latest.forecast_time}-r${latest.revision}`;
  const readViolations = (item, id) => (
    item?.violation_count ? readResource(["forecasts", id, "violations"], { parameters: { limit: MAX_ROW_COUNT } }) : null
  );

  const readResult = (segments, options) => latest && readResource(
    ["results", resultId, ...segments],
    { version: [version, latest.digest], ...options },
  );
  const readLimits = (feeder) => readResult(["binding-limits"], { parameters: { feeder, limit: MAX_ROW_COUNT } });
  const result = readResult([]);
  const models = readResource(["models"]);
  // The digest names the model before the result has loaded, so a new result leaves the list of feeders alone.
  const latestModel = models?.findLast((item) => item.model_digest === latest?.model_digest);
  const modelNumber = result === null ? grid.model.number : result?.case.model_number ?? latestModel?.number;
  const feeders = modelNumber && readResource(["feeders"], { parameters: { model: latestModel?.number ?? modelNumber } });
  const feeder = feeders && resolveSelection("feeder", feeders, feeders[0]);
  return {
    latest, forecasts, progress, failedCase, result, feeders, feeder,
    failureViolations: readViolations(failedCase, failedCaseId),
    resultViolations: readViolations(latest, resultId),
    ratingLimits: readResult(["binding-limits"], { parameters: { kind: "current_max", limit: MAX_ROW_COUNT } }),
    progressCase: progressCases?.find((item) => item.case_id === progress.case_id),
    cases: poll(caseKind),
    model: models?.find((item) => item.number === modelNumber),
    // The N-1 panel shows security_limits.
    sparseTables: !result ? [result] : result.tables.filter((table) => table.is_sparse && table.name !== "security_limits").map((table) => (
      readResult(["tables", table.name], { parameters: { limit: SPARSE_ROW_COUNT } })
    )),
    transmissionLimits: readLimits(""),
    branches: readResult(["branches"], { parameters: { limit: BRANCH_COUNT } }),
    screening: !(grid.policy.screens_contingencies || latest?.security) ? null : readResult(["contingencies"], {
      parameters: { limit: CONTINGENCY_ROW_COUNT }, isPending: ({ status }) => status === "pending",
    }),
    feederLimits: feeder && readLimits(feeder.name),
    profile: feeder && readResult(["feeders", feeder.name, "voltages"]),
    setpoints: feeder && readResult(["feeders", feeder.name]),
  };
}
