// The grid's selector and model, and the warning that the page is out of date.

import { createBanner, setContent, setOptions } from "../elements.js";
import { formatCount, formatNumber, formatTime, joinNotes } from "../format.js";

function describeMissingGrid(grids, requestedName) {
  if (requestedName !== null) return `There is no grid named "${requestedName}".`;
  return grids.length ? "The link names a feeder but no grid. Choose the grid." : "No grids yet. Add one with tdopf grid add.";
}

export function renderGridSelection(grids, grid, requestedName) {
  setOptions("grid", grids, grid, "Choose a grid");
  setContent("grid-error", grid === null ? createBanner(describeMissingGrid(grids, requestedName), "warning") : "");
  document.title = joinNotes(grid?.name, "tdopf");
}

/** Describe `model`, the version of the result shown, which may be older than the version `currentNumber`. */
export function renderModel(model, currentNumber) {
  setContent("model", !model ? "" : joinNotes(
    `Model version ${model.number}`,
    `${formatNumber(model.bus_count)} buses`,
    formatCount(model.feeder_count, "feeder"),
    formatCount(model.node_count, "node"),
    model.number !== currentNumber && `version ${currentNumber} has no result yet`,
  ));
}

export function renderConnection(failures, isSignedIn) {
  if (!failures.length) return setContent("connection-error");
  const { since, message } = failures.reduce((a, b) => (a.since <= b.since ? a : b));
  const cause = message
    ? `The gateway has been unable to refresh this page since ${formatTime(since)}: ${message}.`
    : `The gateway has not answered since ${formatTime(since)}.`;
  const effect = isSignedIn ? "The dimmed values are out of date." : "The token has not been checked yet.";
  setContent("connection-error", createBanner(`${cause} ${effect}`, "bad"));
}
