// Entry point: sign-in, the header, and the choice of page by URL fragment.
import { cluster, connectionEvents, failures, getClusterTime, getToken, pollAPI, setClusterTime, setToken } from "./api.js";
import { createElement, createNote, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { createHealthBadge, createHealthPage } from "./health.js";
import { createJobPage, createJobPanel } from "./jobs.js";
import { createEventPanel, createOverviewPage } from "./overview.js";
import { createPassPage, createReportPanel } from "./passes.js";
import { createFleetPage, createSpacecraftPage } from "./spacecraft.js";
import { createTimelinePanel } from "./timeline.js";

const TOKEN_PREFIX = "#token=";
// A gateway serves HTTPS and takes a profile's token. The local server takes only the token in its own URL.
const SIGN_IN_PROMPT = location.protocol === "https:"
  ? "Enter the token of your profile."
  : "Paste the URL that “passvpn dashboard” or “passvpn up” printed. It changes with each start.";

// A new tab has no session storage, so it asks the origin's other tabs for the token. None is written to disk.
const otherTabs = new BroadcastChannel("passvpn-session");

/** @param {string} selector */
const getElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

let sessionPolling = new AbortController();
let pagePolling = new AbortController();
let isAuthenticated = false;

/** @param {AbortSignal} signal */
function createPage(signal) {
  const [, section, target, contactID, station, start] = location.hash.split("/").map((segment) => new URLSearchParams(`value=${segment}`).get("value") ?? "");
  switch (section) {
    case "spacecraft": return target ? createSpacecraftPage(signal, target) : createFleetPage(signal);
    case "passes": return contactID ? createPassPage(signal, target, { contactID, station, start }) : [createTimelinePanel(signal), createReportPanel(signal)];
    case "jobs": return target ? createJobPage(signal, target) : [createJobPanel(signal)];
    case "events": return [createEventPanel(signal, 12)];
    case "health": return createHealthPage(signal);
    default: return createOverviewPage(signal);
  }
}

function showPage() {
  pagePolling.abort();
  pagePolling = new AbortController();
  for (const link of getElement("nav").querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#/${location.hash.split("/")[1] ?? ""}` ? "page" : null;
  }
  getElement("main").replaceChildren(...createPage(pagePolling.signal));
  scrollTo(0, 0);
}

/** @param {string} errorText */
function createSignInForm(errorText) {
  const input = createElement("input", { type: "password", "aria-label": "Token", placeholder: "Token", required: "", pattern: "\\s*[!-~]+\\s*" });
  const form = createElement("form", { class: "panel" }, createElement("h1", {}, "Sign in"),
    createElement("span", { class: "muted" }, SIGN_IN_PROMPT),
    input, createElement("button", {}, "Sign in"), createElement("span", { class: "error", role: "alert" }, errorText));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    startSession(input.value.trim().split(TOKEN_PREFIX).at(-1) ?? "");
  });
  return form;
}

/** An empty token signs out. @param {string} token */
function startSession(token, errorText = "") {
  sessionPolling.abort();
  pagePolling.abort();
  [sessionPolling, isAuthenticated] = [new AbortController(), false];
  setToken(token);
  for (const selector of ["nav", "#health", "#clock", "#sign-out"]) getElement(selector).hidden = !token;
  getElement("main").replaceChildren(token ? createNote("Waiting for a gateway…") : createSignInForm(errorText));
  showFailures();
  if (!token) return;
  pollAPI(sessionPolling.signal, { path: "status" }, (/** @type {API.Status | undefined} */ status) => {
    updateChildren(getElement("#health"), [createHealthBadge(status)]);
    if (!status) return;
    setClusterTime(status.time);
    cluster.lacksLeader = status.problems.some(({ code }) => code === "no_leader");
    if (!isAuthenticated) showPage();
    isAuthenticated = true;
  });
}

function showFailures() {
  getElement("#failure").hidden = failures.size === 0;
  getElement("#failure").textContent = `This page is not up to date: ${[...new Set(failures.values())].join("; ")}`;
}

/** Returns the token in the URL, and removes it from the address bar. */
function takeURLToken() {
  if (!location.hash.startsWith(TOKEN_PREFIX)) return "";
  const token = location.hash.slice(TOKEN_PREFIX.length);
  history.replaceState(null, "", "#/");
  return token;
}

addEventListener("hashchange", () => {
  const token = takeURLToken();
  if (token) startSession(token);
  else if (isAuthenticated) showPage();
});
connectionEvents.addEventListener("change", showFailures);
connectionEvents.addEventListener("unauthenticated", () => startSession("", "The token is unknown, expired or revoked."));
getElement("#sign-out").addEventListener("click", () => {
  otherTabs.postMessage({ token: "" });
  startSession("");
});
otherTabs.addEventListener("message", (/** @type {MessageEvent<{token?: string}>} */ { data: { token } }) => {
  if (token === undefined && isAuthenticated) otherTabs.postMessage({ token: getToken() });
  else if (token === "" || (token && !getToken())) startSession(token);
});
setInterval(() => (getElement("#clock").textContent = `${formatTime(getClusterTime())} UTC`), 250);
startSession(takeURLToken() || getToken());
if (!getToken()) otherTabs.postMessage({});
