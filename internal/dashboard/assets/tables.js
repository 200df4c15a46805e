// The tables that several pages share.
import { createBadge, createElement, createPassLink, createSpacecraftLink, createTable } from "./dom.js";
import { formatArrival, formatBytes, formatDuration, formatIdentifier, formatPercent, formatRate, formatRemainingTime, formatTime } from "./format.js";
import { getPassColor, parseInterval } from "./timeline.js";

/** @template Row @typedef {Record<string, (row: Row) => import("./dom.js").Content>} Columns */

/** @type {Record<string, import("./dom.js").Color>} */
const EVENT_COLORS = { delivered: "success", cancelled: "muted", delayed: "warning", unconfirmed: "warning" };

/** @param {API.Interval[]} intervals */
export const sumDurations = (intervals) => intervals.map(parseInterval).reduce((total, { start, end }) => total + end - start, 0);

/** @param {API.PassReport} report */
export const createPassBadge = (report) => createBadge(formatIdentifier(report.state), getPassColor(report));

/** @type {Columns<API.Route & {waitingBytes: number}>} */
const LINK_COLUMNS = {
  Station: (route) => route.station,
  Spacecraft: (route) => createSpacecraftLink(route.spacecraft),
  Uplink: (route) => (route.is_selected ? createBadge(formatRate(route.uplink_bps), "success") : createBadge("standby", "muted")),
  Downlink: (route) => formatRate(route.downlink_bps),
  Waiting: (route) => (route.waitingBytes > 0 ? formatBytes(route.waitingBytes) : "–"),
  "Ends in": (route) => createPassLink(route, formatRemainingTime(route.expires_at)),
};
export const createLinkTable = () => createTable(LINK_COLUMNS, "No station has lock.");

/** @type {Columns<API.Queue>} */
const QUEUE_COLUMNS = {
  Spacecraft: (queue) => createSpacecraftLink(queue.spacecraft),
  Uplink: (queue) => createElement("span", { title: `Limit: ${formatBytes(queue.limit_bytes)}` },
    createElement("meter", { value: String(queue.uplink_bytes / queue.limit_bytes), high: "0.8", "aria-label": "Share of the limit" }),
    formatBytes(queue.uplink_bytes)),
  Downlink: (queue) => formatBytes(queue.downlink_bytes),
  Streams: (queue) => String(queue.customers.reduce((total, usage) => total + usage.stream_count, 0)),
  "Last byte arrives": (queue) => formatArrival(queue.estimated_drain),
};
export const createQueueTable = () => createTable(QUEUE_COLUMNS, "Nothing is waiting.", 40);

/** @type {Columns<API.Event>} */
const EVENT_COLUMNS = {
  Time: (event) => formatTime(event.time),
  Event: (event) => createBadge(formatIdentifier(event.kind) + (event.count > 1 ? ` ×${event.count}` : ""), EVENT_COLORS[event.kind] ?? "error"),
  Target: (event) => createElement("span", { title: event.stream_id ?? "" }, createSpacecraftLink(event.spacecraft), `:${event.port}`),
  Engineer: (event) => event.engineer,
  Delivered: (event) => `${formatBytes(event.delivered_bytes)} of ${formatBytes(event.saved_bytes)}`,
  Reason: (event) => formatIdentifier(event.reason ?? ""),
};
export const createEventTable = () => createTable(EVENT_COLUMNS, "No events yet.");

/** @type {Columns<API.Stream>} */
const STREAM_COLUMNS = {
  Stream: (stream) => stream.stream_id,
  State: (stream) => createBadge(stream.state, stream.state === "active" ? "success" : "warning"),
  Engineer: (stream) => stream.engineer,
  Port: (stream) => String(stream.port),
  Priority: (stream) => stream.priority,
  Delivered: (stream) => `${formatBytes(stream.delivered_bytes)} of ${formatBytes(stream.saved_bytes)}`,
  Arrives: (stream) => formatArrival(stream.estimated_delivery),
  Deadline: (stream) => (stream.deadline ? formatTime(stream.deadline) : "–"),
  Label: (stream) => createElement("div", { class: "wrapped" }, stream.label ?? ""),
};
export const createStreamTable = () => createTable(STREAM_COLUMNS, "No stream is pending.");

/** @type {Columns<API.PassReport>} */
const REPORT_COLUMNS = {
  Start: (report) => createPassLink(report, formatTime(report.start)),
  Spacecraft: (report) => createSpacecraftLink(report.spacecraft),
  Station: (report) => report.station,
  State: createPassBadge,
  Planned: (report) => formatDuration(sumDurations([report])),
  Locked: (report) => formatDuration(sumDurations(report.locks)),
  Uplink: (report) => formatBytes(report.uplink_bytes),
  Downlink: (report) => formatBytes(report.downlink_bytes),
  Yield: (report) => formatPercent(report.uplink_yield),
  Shortfall: ({ shortfalls }) => (shortfalls.find((shortfall) => shortfall.is_fault) ?? shortfalls[0])?.message ?? "",
};
export const createReportTable = () => createTable(REPORT_COLUMNS, "No pass has begun yet.");
