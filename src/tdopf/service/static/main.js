// Signs in, polls the HTTP API, and passes the replies to the panels.

import { createBadge, getElement, setBanner, setContent, setOptions } from "./elements.js";
import * as panels from "./panels.js";

const IDLE_REFRESH_MS = 1000;
const SOLVING_REFRESH_MS = 250;
const HEALTH_REFRESH_MS = 3000;
const REQUEST_TIMEOUT_MS = 10000;

// The selected grid and feeder are in the URL's fragment, which the browser never sends to a server.
const readSelection = () => new URLSearchParams(location.hash.slice(1));

function updateSelection(name, value) {
  const selection = readSelection();
  if (value === null) selection.delete(name);
  else selection.set(name, value);
  history.replaceState(null, "", `#${selection}`);
}

/** Return the decoded reply to a GET of the path `segments`, or null if the resource is absent or has expired. */
async function fetchJson(segments, query = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  if (response.status === 404 || response.status === 410) return null;
  if (response.status === 401 && token === sessionStorage.getItem("token")) setToken(null, reply.error);
  throw new Error(reply.error);
}

/** Return a version of `load` that keeps its last result, for replies that depend only on the arguments. */
function cacheLastResult(load) {
  let cached = {};
  return async (...parameters) => {
    const key = JSON.stringify(parameters);
    if (cached.key !== key) cached = { key, value: await load(...parameters) };
    return cached.value;
  };
}

const fetchFeeders = cacheLastResult((gridName, model) => fetchJson(["grids", gridName, "feeders"], { model }));

const fetchResultDetails = cacheLastResult((gridName, forecastTime, feeder) => {
  const result = ["grids", gridName, "results", forecastTime];
  return Promise.all([
    feeder && fetchJson([...result, "feeders", feeder, "voltages"]),
    feeder && fetchJson([...result, "feeders", feeder]),
    feeder && fetchJson([...result, "binding-limits"], { feeder, limit: 200 }),
    fetchJson([...result, "binding-limits"], { feeder: "", limit: 200 }),
  ]);
});

async function refreshResultDetails(grid, latest) {
  const feeders = await fetchFeeders(grid.name, grid.model.number);
  const feeder = setOptions("feeder", feeders.map(({ name }) => name), readSelection().get("feeder"));
  const details = latest ? await fetchResultDetails(grid.name, latest.forecast_time, feeder) : [];
  const [profile, setpoints, feederLimits, transmissionLimits] = details;
  if (profile && setpoints) panels.renderVoltageProfile(profile, setpoints);
  else panels.renderPlaceholder("profile", feeder ? "No voltages for this feeder yet." : "This grid has no feeders.");
  if (!latest) return panels.renderPlaceholder("limits", "No result yet.");
  const groups = [[feeder, feederLimits], ["transmission", transmissionLimits]];
  panels.renderBindingLimits(groups.filter(([, reply]) => reply));
}

async function refreshGrid() {
  const grids = await fetchJson(["grids"]);
  const name = setOptions("grid", grids.map((grid) => grid.name), readSelection().get("grid"));
  const grid = grids.find((candidate) => candidate.name === name);
  for (const card of document.querySelectorAll("main > :not(#health)")) card.hidden = !grid;
  if (!grid) {
    setContent("grid-size", "No grids yet. Add one with tdopf grid add.");
    return IDLE_REFRESH_MS;
  }
  const fetchResource = (resource) => fetchJson(["grids", name, resource]);
  const [latest, forecasts, progress] = await Promise.all(["latest", "forecasts", "progress"].map(fetchResource));
  panels.renderGridSize(grid.model);
  panels.renderLatest(latest);
  panels.renderConvergence(progress);
  panels.renderLatency(forecasts);
  panels.renderCases(getElement("case-kind").value === "studies" ? await fetchResource("studies") : forecasts);
  await refreshResultDetails(grid, latest);
  return grid.pending_case_count ? SOLVING_REFRESH_MS : IDLE_REFRESH_MS;
}

async function refreshHealth() {
  const health = await fetchJson(["health"]);
  panels.renderHealth(health, readSelection().get("grid") ?? Object.keys(health.grids)[0]);
  return HEALTH_REFRESH_MS;
}

/** Mark the page as out of date, so that the last values received are never mistaken for current ones. */
function reportGridError(error) {
  const isSignedIn = sessionStorage.getItem("token") !== null;
  setBanner("connection-error", error && isSignedIn ? `The values below are out of date: ${error.message}` : null);
  getElement("dashboard").classList.toggle("disconnected", Boolean(error));
  if (error) setContent("latest-state", createBadge("unknown", "bad"));
}

function reportHealthError(error) {
  if (error) setContent("health-state", createBadge("unknown", "bad"));
}

/** Run `refresh`, which returns the delay until its next run, while signed in. A "refresh" event ends the delay. */
async function runRefreshLoop(refresh, reportError) {
  let endDelay;
  addEventListener("refresh", () => endDelay());
  for (;;) {
    const delayEnded = new Promise((resolve) => { endDelay = resolve; });
    let delay = IDLE_REFRESH_MS;
    try {
      if (sessionStorage.getItem("token") !== null) delay = await refresh();
      reportError(null);
    } catch (error) {
      reportError(error);
    }
    setTimeout(endDelay, delay);
    await delayEnded;
  }
}

const requestRefresh = () => dispatchEvent(new Event("refresh"));

function setToken(token, errorMessage = "") {
  if (token === null) sessionStorage.removeItem("token");
  else sessionStorage.setItem("token", token);
  getElement("sign-in").hidden = token !== null;
  getElement("dashboard").hidden = getElement("navigation").hidden = token === null;
  setContent("sign-in-error", errorMessage);
  requestRefresh();
}

function applyFragment() {
  setToken(readSelection().get("token") ?? sessionStorage.getItem("token"));
  updateSelection("token", null);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
});
getElement("sign-out").addEventListener("click", () => setToken(null));
for (const id of ["grid", "feeder"]) {
  getElement(id).addEventListener("change", (event) => updateSelection(id, event.target.value));
}
for (const type of ["change", "visibilitychange"]) addEventListener(type, requestRefresh);
addEventListener("hashchange", applyFragment);

applyFragment();
runRefreshLoop(refreshGrid, reportGridError);
runRefreshLoop(refreshHealth, reportHealthError);
