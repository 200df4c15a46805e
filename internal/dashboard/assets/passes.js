// Pass reports: the list, and the page of one pass.
import { getClusterTime, pollAPI } from "./api.js";
import { formatRecorder } from "./columns.js";
import { createBadge, createElement, createNote, createPanel, createSpacecraftLink, createTile, createUnknownNote, updateChildren } from "./dom.js";
import { formatBytes, formatDuration, formatIdentifier, formatPercent, formatTime } from "./format.js";
import { Table } from "./table.js";
import { createPassBadge, createReportTable, sumDurations } from "./tables.js";
import { createLockBars, getPassColor, parseInterval } from "./timeline.js";

const FLEET_HISTORY_MS = 3_600_000;

/** @type {import("./table.js").Columns<API.Interval & {label: string}>} */
const INTERVAL_COLUMNS = {
  Period: (interval) => interval.label,
  Start: (interval) => formatTime(interval.start),
  End: (interval) => formatTime(interval.end),
  Duration: (interval) => formatDuration(sumDurations([interval])),
};

/** @type {import("./table.js").Columns<API.Shortfall>} */
const SHORTFALL_COLUMNS = {
  Cause: (shortfall) => createBadge(formatIdentifier(shortfall.cause), shortfall.is_fault ? "warning" : "muted"),
  Volume: (shortfall) => formatBytes(shortfall.uplink_bytes),
  Explanation: (shortfall) => createElement("div", { class: "wrapped" }, shortfall.message),
};

/** @param {AbortSignal} signal @param {string} [target] */
export function createReportPanel(signal, target) {
  const table = createReportTable();
  const getQuery = () => ({ target, limit: 5000, from: target ? undefined : new Date(getClusterTime() - FLEET_HISTORY_MS).toISOString() });
  table.pollRows(signal, { path: "pass-reports", getQuery }, (/** @type {API.PassReportList} */ list) => list.reports.reverse());
  return createPanel(target ? "Pass reports" : "Pass reports of the last hour", 12, table.element);
}

/** @param {API.PassReport} report */
const listPeriods = (report) => Object.entries({ Planned: [report], Locked: report.locks, "Without backhaul": report.autonomous_periods ?? [] })
  .flatMap(([label, intervals]) => intervals.map(({ start, end }) => ({ label, start, end })));

/** @param {API.PassReport} report */
const createPassTiles = (report) => [
  createTile("Locked", formatDuration(sumDurations(report.locks)), `of ${formatDuration(sumDurations([report]))} planned`),
  createTile("Uplink", formatBytes(report.uplink_bytes), `of ${formatBytes(report.planned_uplink_bytes)} planned`),
  ...(report.staged_bytes ? [createTile("Staged", formatBytes(report.staged_bytes), "at the station, at most")] : []),
  createTile("Downlink", formatBytes(report.downlink_bytes), "saved on the ground"),
  ...(report.recordings ?? []).map((recording) => createTile("Recorded", formatBytes(recording.bytes), formatRecorder(recording))),
  createTile("Uplink yield", formatPercent(report.uplink_yield), "of the planned volume so far"),
  createTile("Leader changes", String(report.leader_change_count), "of the spacecraft's shard"),
];

/** @typedef {{contactID: string, station?: string, start?: string}} Booking */

/**
 * Each booking of a contact ID has a report. A route's link has no start, and a plan change can move the start or the station.
 * @param {API.PassReport[]} reports @param {Booking} booking
 */
function findReport(reports, { contactID, station, start }) {
  const withID = reports.filter((report) => report.contact_id === contactID);
  const atStation = withID.filter((report) => report.station === station);
  return atStation.find((report) => report.start === start) ?? atStation.find((report) => report.state === "in_progress") ?? atStation.at(-1) ?? withID.at(-1);
}

/** @param {AbortSignal} signal @param {string} target @param {Booking} booking */
export function createPassPage(signal, target, booking) {
  const [heading, tiles, bar] = [createElement("div"), createElement("div", { class: "tiles" }), createElement("div")];
  const [intervals, shortfalls] = [new Table(INTERVAL_COLUMNS, "None."), new Table(SHORTFALL_COLUMNS, "None.")];
  pollAPI(signal, { path: "pass-reports", getQuery: () => ({ target, to: "2200-01-01", limit: 50_000 }) }, (/** @type {API.PassReportList | undefined} */ list) => {
    const report = list && findReport(list.reports, booking);
    shortfalls.setRows(list && (report?.shortfalls ?? []));
    intervals.setRows(list && (report ? listPeriods(report) : []));
    if (!report) {
      updateChildren(heading, [list ? createNote(`${target} has no planned or recorded pass with the ID ${booking.contactID}.`) : createUnknownNote()]);
      for (const element of [tiles, bar]) element.replaceChildren();
      return;
    }
    updateChildren(heading, [createElement("h1", {}, createSpacecraftLink(target), ` over ${report.station} `, createPassBadge(report))]);
    updateChildren(tiles, createPassTiles(report));
    updateChildren(bar, [createElement("div", { class: `pass large ${getPassColor(report)}` }, ...createLockBars(report, parseInterval(report)))]);
  });
  return [
    heading, tiles,
    createPanel("Planned and actual lock", 6, createElement("div", { class: "scroll" }, bar, intervals.element)),
    createPanel("Unused uplink volume", 6, shortfalls.element),
  ];
}
