// Signs in, and renders the whole page from the current selection whenever it or a reply changes.

import { getElement, renderIfChanged, resetScrollOffsets, setContent } from "./elements.js";
import { attachOverflowIndicator } from "./overflow.js";
import { renderCases, renderConvergence, renderLatency } from "./panels/cases.js";
import { renderContingencies } from "./panels/contingencies.js";
import { renderVoltageProfile } from "./panels/feeder.js";
import { renderConnection, renderGridSelection, renderModel } from "./panels/header.js";
import { renderHealth } from "./panels/health.js";
import { renderLatest } from "./panels/latest.js";
import { renderBindingLimits, renderBranches, renderViolations } from "./panels/limits.js";
import { renderSparseTables } from "./panels/tables.js";
import { QuerySet } from "./queries.js";
import { getSelection, setSelection } from "./selection.js";
import { readState } from "./state.js";

const SIGNED_OUT_STATE = { gridFailures: [], healthFailure: null };

const queries = new QuerySet(updatePage);

function updatePage() {
  const token = sessionStorage.getItem("token");
  const caseKind = getElement("case-kind").value;
  const state = queries.select(token, (getQuery) => (token === null ? SIGNED_OUT_STATE : readState(getQuery, caseKind)));
  const failures = [...state.gridFailures, state.healthFailure].filter(Boolean);
  const refusal = state.refusal ?? failures.find((failure) => failure.status === 401);
  if (refusal) return setToken(null, refusal.message);

  const isSignedIn = Boolean(state.grids || state.health);
  getElement("dashboard").hidden = !isSignedIn;
  getElement("navigation").hidden = token === null;
  const isSigningIn = !isSignedIn && token !== null && !failures.length;
  getElement("signing-in").hidden = !isSigningIn;
  showSignInForm(!isSignedIn && !isSigningIn);
  renderConnection(failures, isSignedIn);
  renderPanels(state);
}

function renderPanels(state) {
  const { grid, latest, feeders, feeder, sparseTables = [] } = state;
  for (const card of getElement("dashboard").querySelectorAll(".card")) {
    const isHealth = card.id === "health";
    card.hidden = isHealth ? Boolean(state.hidesHealth) : !grid;
    card.classList.toggle("outdated", isHealth ? Boolean(state.healthFailure) : state.gridFailures.length > 0);
  }
  getElement("violations").hidden ||= !(state.failedCase?.violation_count || latest?.violation_count);
  // The summary shows that a table has rows before that table has loaded.
  getElement("tables").hidden ||= !(latest?.unserved_mw || latest?.look_ahead_minutes || sparseTables.some((table) => table?.total_count));
  getElement("contingencies").hidden ||= state.screening === null;
  renderLatest(state);
  renderIfChanged(renderGridSelection, state.grids, grid, getSelection("grid"));
  renderIfChanged(renderModel, state.model, grid?.model.number);
  renderIfChanged(renderBindingLimits, state.transmissionLimits, state.feederLimits, feeder, state.ratingLimits);
  renderIfChanged(renderContingencies, state.screening, state.result);
  renderIfChanged(renderSparseTables, ...sparseTables);
  renderIfChanged(renderBranches, state.branches);
  renderIfChanged(renderViolations, state.failedCase, state.failureViolations, state.latest, state.resultViolations);
  renderIfChanged(renderVoltageProfile, feeders, feeder, getSelection("feeder"), state.profile, state.setpoints, state.latest);
  renderIfChanged(renderCases, state.cases);
  renderIfChanged(renderConvergence, state.progress, state.progressCase);
  renderIfChanged(renderLatency, state.forecasts);
  renderIfChanged(renderHealth, state.health, Boolean(state.healthFailure), grid?.name);
}

function showSignInForm(isShown) {
  const wasHidden = getElement("sign-in").hidden;
  getElement("sign-in").hidden = !isShown;
  if (isShown && wasHidden) getElement("token").focus();
}

function setToken(token, errorMessage = "") {
  // A browser refuses to send such a header, which would look like a gateway that does not answer.
  const invalidCharacter = token?.match(/[^ -~]/u)?.[0];
  if (invalidCharacter) return setToken(null, `the token is not valid: it contains the character ${JSON.stringify(invalidCharacter)}`);
  if (token === null) sessionStorage.removeItem("token");
  else sessionStorage.setItem("token", token);
  setContent("sign-in-error", errorMessage);
  updatePage();
}

function applyFragment() {
  const token = getSelection("token") ?? sessionStorage.getItem("token");
  setSelection("token", null);
  setToken(token);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  event.target.reset();
  setToken(token);
});
getElement("sign-out").addEventListener("click", () => setToken(null));
getElement("grid").addEventListener("change", (event) => {
  if (getSelection("grid") !== null) setSelection("feeder", null);
  resetScrollOffsets();
  setSelection("grid", event.target.value);
});
getElement("feeder").addEventListener("change", (event) => setSelection("feeder", event.target.value));
addEventListener("change", updatePage);
addEventListener("hashchange", applyFragment);
addEventListener("visibilitychange", () => queries.skipDelays());
setInterval(updatePage, 1000);  // The result's age advances without a reply.

for (const container of document.querySelectorAll(".scroll")) attachOverflowIndicator(container, "row");
attachOverflowIndicator(getElement("latest-alerts"), "alert");
applyFragment();
