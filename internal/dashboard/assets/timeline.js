// The pass timeline: a row for each station. An outline is the plan, and its fill is carrier lock.
import { getClusterTime, pollAPI } from "./api.js";
import { createElement, createLegend, createNote, createPanel, createPassLink, createUnknownNote, updateChildren } from "./dom.js";
import { compareNames, formatIdentifier, formatTime } from "./format.js";

const SPANS_MS = { "6 min": 360_000, "1 h": 3_600_000, "6 h": 21_600_000 };
const TICK_COUNT = 12;
const PAST_TICK_COUNT = 3;
const LANE_HEIGHT = 18;
const MIN_LABELED_SHARE = 0.04;
const MAX_PASS_COUNT = 20_000;

/** @typedef {{start: number, end: number}} Period */

/** @param {API.Interval} interval @returns {Period} */
export const parseInterval = ({ start, end }) => ({ start: Date.parse(start), end: Date.parse(end) });

/** @param {API.PassReport} report @returns {import("./dom.js").Color} */
export function getPassColor({ state, shortfalls }) {
  if (state === "missed") return "error";
  if (state === "unconfirmed") return "warning";
  if (state === "planned") return "info";
  if (state === "unobserved") return "muted";
  return shortfalls.some((shortfall) => shortfall.is_fault) ? "warning" : "success";
}

/** @param {HTMLElement} element @param {Period} period @param {Period} parent */
function positionElement(element, period, parent) {
  element.style.left = `${(100 * (period.start - parent.start)) / (parent.end - parent.start)}%`;
  element.style.width = `${(100 * (period.end - period.start)) / (parent.end - parent.start)}%`;
  return element;
}

/** @param {API.PassReport} report @param {Period} parent */
export const createLockBars = (report, parent) =>
  report.locks.map((lock) => positionElement(createElement("i", { class: "lock" }), parseInterval(lock), parent));

/** @param {string} station @param {API.PassReport[]} reports @param {Period} visible */
function createStationRow(station, reports, visible) {
  /** @type {number[]} */
  const laneEnds = [];
  const lanes = createElement("div");
  for (const report of reports) {
    const period = { start: Math.max(Date.parse(report.start), visible.start), end: Date.parse(report.end) };
    const freeIndex = laneEnds.findIndex((end) => end <= period.start);
    const laneIndex = freeIndex < 0 ? laneEnds.length : freeIndex;
    laneEnds[laneIndex] = period.end;
    const bar = createPassLink(report, ...createLockBars(report, period));
    if (period.end - period.start > MIN_LABELED_SHARE * (visible.end - visible.start)) bar.append(createElement("span", {}, report.spacecraft));
    bar.className = `pass ${getPassColor(report)}`;
    bar.title = `${report.spacecraft}, ${formatTime(report.start)} to ${formatTime(report.end)}: ${formatIdentifier(report.state)}`;
    bar.style.top = `${2 + laneIndex * LANE_HEIGHT}px`;
    lanes.append(positionElement(bar, period, visible));
  }
  lanes.style.height = `${2 + laneEnds.length * LANE_HEIGHT}px`;
  return createElement("div", { class: "timeline-row" }, createElement("span", {}, station), lanes);
}

/** @param {Period} visible */
function createAxis(visible) {
  const stepMs = (visible.end - visible.start) / TICK_COUNT;
  const ticks = Array.from({ length: TICK_COUNT }, (_, index) => {
    const start = visible.start + index * stepMs;
    const label = new Date(start).toISOString().slice(11, stepMs < 60_000 ? 19 : 16);
    return positionElement(createElement("span", { class: "tick" }, label), { start, end: start + stepMs }, visible);
  });
  return createElement("div", { class: "timeline-row axis" }, createElement("span", {}, "UTC"), createElement("div", {}, ...ticks));
}

/** @param {AbortSignal} signal @param {HTMLElement} body @param {number} spanMs @param {string} [target] */
function pollTimeline(signal, body, spanMs, target) {
  const stepMs = spanMs / TICK_COUNT;
  const visible = { start: 0, end: 0 };
  function getQuery() {
    // The period moves by whole ticks, so most polls change only the passes in progress.
    visible.start = (Math.floor(getClusterTime() / stepMs) - PAST_TICK_COUNT) * stepMs;
    visible.end = visible.start + spanMs;
    return { target, limit: MAX_PASS_COUNT, from: new Date(visible.start).toISOString(), to: new Date(visible.end).toISOString() };
  }
  pollAPI(signal, { path: "pass-reports", getQuery, intervalMs: Math.max(1000, spanMs / 720) }, (/** @type {API.PassReportList | undefined} */ list) => {
    if (!list) return updateChildren(body, [createUnknownNote()]);
    const rows = [...Map.groupBy(list.reports, (report) => report.station)]
      .sort(([a], [b]) => compareNames(a, b))
      .map(([station, reports]) => createStationRow(station, reports, visible));
    if (rows.length === 0) rows.push(createNote("No pass is planned in this period."));
    if (list.is_truncated) rows.unshift(createNote("The earliest passes are omitted. Select a shorter period."));
    const nowLine = createElement("i", { class: "now" });
    nowLine.style.setProperty("--share", String((getClusterTime() - visible.start) / spanMs));
    updateChildren(body, [createElement("div", {}, createAxis(visible), ...rows, nowLine)]);
  });
}

/** @param {AbortSignal} signal @param {string} [target] */
export function createTimelinePanel(signal, target) {
  const body = createElement("div", { class: "scroll timeline" }, createNote("Loading…"));
  const select = createElement("select", { "aria-label": "Period" },
    ...Object.entries(SPANS_MS).map(([label, spanMs]) => createElement("option", { value: String(spanMs) }, label)));
  let polling = new AbortController();
  function restartPolling() {
    polling.abort();
    polling = new AbortController();
    pollTimeline(AbortSignal.any([signal, polling.signal]), body, Number(select.value), target);
  }
  select.addEventListener("change", restartPolling);
  // The length of the next passes selects the initial period.
  pollAPI(AbortSignal.any([signal, polling.signal]), { path: "passes", getQuery: () => ({ target, limit: 3 }) }, (/** @type {API.PassList | undefined} */ list) => {
    if (!list) return updateChildren(body, [createUnknownNote()]);
    const hasShortPasses = list.passes.map(parseInterval).every(({ start, end }) => end - start < 120_000);
    select.value = String(SPANS_MS[hasShortPasses ? "6 min" : target ? "6 h" : "1 h"]);
    restartPolling();
  });
  return createPanel("Passes, planned and actual", 12, body,
    ...createLegend({ info: "planned", success: "locked", warning: "shortfall", error: "missed" }), select);
}
