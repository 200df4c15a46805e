// The tables that several pages share.
import { SPACECRAFT_COLUMN, createArrivalColumn, createBytesColumn, createRecordingBadges, createSpoolBadges, createWrappedColumn } from "./columns.js";
import { createBadge, createElement, createPassLink, createSpacecraftLink } from "./dom.js";
import { formatBytes, formatDuration, formatIdentifier, formatPercent, formatRate, formatRemainingTime, formatTime } from "./format.js";
import { Table } from "./table.js";
import { getPassColor, parseInterval } from "./timeline.js";

/** @template Row @typedef {import("./table.js").Columns<Row>} Columns */

const FILE_AGENT_PORT = 7070;

/** @type {Record<string, import("./dom.js").Color>} */
const EVENT_COLORS = {
  delivered: "success", installed: "success", job_completed: "success", stored: "success", delayed: "warning", unconfirmed: "warning",
  cancelled: "muted", job_cancelled: "muted", job_superseded: "muted", job_halted: "muted",
  stage_started: "info", rollout_paused: "warning", rollout_resumed: "info", rollout_completed: "success",
};

/** @param {API.Interval[]} intervals */
export const sumDurations = (intervals) => intervals.map(parseInterval).reduce((total, { start, end }) => total + end - start, 0);

/** @param {API.PassReport} report */
const formatPassState = (report) => formatIdentifier(report.state) + (report.autonomous_periods ? ", no backhaul" : "");

/** @param {API.PassReport} report */
export const createPassBadge = (report) => createBadge(formatPassState(report), getPassColor(report));

/** @typedef {API.Route & {waitingBytes?: number, isCarrying: boolean}} Link */

/** @param {Link} link */
function createUplinkBadge(link) {
  if (link.is_silent) return createBadge("silent", "error");
  return link.isCarrying ? createBadge(formatRate(link.uplink_bps), link.is_transmitting ? "success" : "info") : createBadge("standby", "muted");
}

/** @type {Columns<Link>} */
const LINK_COLUMNS = {
  Station: { getKey: (route) => route.station },
  Spacecraft: SPACECRAFT_COLUMN,
  Uplink: { getKey: (route) => (route.is_silent ? -1 : route.uplink_bps), render: createUplinkBadge },
  Downlink: (route) => formatRate(route.downlink_bps),
  Waiting: createBytesColumn((route) => route.waitingBytes),
  "Ends in": { getKey: (route) => Date.parse(route.expires_at), render: (route) => createPassLink(route, formatRemainingTime(route.expires_at)) },
};
export const createLinkTable = () => new Table(LINK_COLUMNS, "No station has lock.");

/** @type {Columns<API.Queue>} */
const QUEUE_COLUMNS = {
  Spacecraft: SPACECRAFT_COLUMN,
  Uplink: {
    getKey: (queue) => queue.uplink_bytes,
    render: (queue) => createElement("span", { title: `Limit: ${formatBytes(queue.limit_bytes)}` },
      createElement("meter", { value: String(queue.uplink_bytes / queue.limit_bytes), high: "0.8", "aria-label": "Share of the limit" }),
      formatBytes(queue.uplink_bytes)),
  },
  Downlink: createBytesColumn((queue) => queue.downlink_bytes),
  "Files on board": createBytesColumn((queue) => queue.outbox_bytes),
  Streams: { getKey: (queue) => queue.customers.reduce((total, usage) => total + usage.stream_count, 0) },
  "Last byte arrives": createArrivalColumn((queue) => queue.estimated_drain),
  Staged: (queue) => createSpoolBadges(queue.spools),
  Recorded: (queue) => createRecordingBadges(queue.recordings),
};
export const createQueueTable = () => new Table(QUEUE_COLUMNS, "Nothing is waiting.");

/** The reason of job_failed begins with the job's state, which need not be a failure. @param {API.Event} event */
const getEventName = ({ kind, reason }) => (kind === "job_failed" && /^(cancelled|superseded|halted|rolled_back)\b/.test(reason ?? "") ? `job_${reason?.split(":")[0]}` : kind);

/** The file agent can still reject what was delivered to it. @param {API.Event} event */
const getEventColor = (event) => (event.kind === "delivered" && event.port === FILE_AGENT_PORT ? "muted" : EVENT_COLORS[getEventName(event)] ?? "error");

/** @param {API.Event} event */
const formatPort = ({ port }) => (port ? `:${port}` : "");

/** @type {Columns<API.Event>} */
const EVENT_COLUMNS = {
  Time: { getKey: (event) => Date.parse(event.time), render: (event) => formatTime(event.time) },
  Event: {
    getKey: (event) => formatIdentifier(getEventName(event)),
    render: (event) => createBadge(formatIdentifier(getEventName(event)) + (event.count > 1 ? ` ×${event.count}` : ""), getEventColor(event)),
  },
  Target: {
    getKey: (event) => event.spacecraft + formatPort(event),
    render: (event) => (event.kind === "restored" ? "all"
      : createElement("span", { title: event.stream_id ?? "" }, createSpacecraftLink(event.spacecraft), formatPort(event))),
  },
  Engineer: { getKey: (event) => event.engineer },
  "File or bytes": {
    getKey: (event) => (event.kind === "restored" ? "" : event.path ?? `${formatBytes(event.delivered_bytes)} of ${formatBytes(event.saved_bytes)}`),
  },
  Reason: { getKey: (event) => (event.path ? event.reason ?? "" : formatIdentifier(event.reason ?? "")) },
};
export const createEventTable = () => new Table(EVENT_COLUMNS, "No events yet.");

/** @type {Columns<API.Stream>} */
const STREAM_COLUMNS = {
  Stream: { getKey: (stream) => stream.stream_id },
  State: { getKey: (stream) => stream.state, render: (stream) => createBadge(stream.state, stream.state === "active" ? "success" : "warning") },
  Engineer: { getKey: (stream) => stream.engineer },
  Port: { getKey: (stream) => String(stream.port) },
  Priority: { getKey: (stream) => stream.priority },
  Delivered: (stream) => `${formatBytes(stream.delivered_bytes)} of ${formatBytes(stream.saved_bytes)}`,
  Arrives: createArrivalColumn((stream) => stream.estimated_delivery),
  Deadline: (stream) => (stream.deadline ? formatTime(stream.deadline) : "–"),
  Label: createWrappedColumn((stream) => stream.label ?? ""),
};
export const createStreamTable = () => new Table(STREAM_COLUMNS, "No stream is pending.");

/** @type {Columns<API.PassReport>} */
const REPORT_COLUMNS = {
  Start: { getKey: (report) => Date.parse(report.start), render: (report) => createPassLink(report, formatTime(report.start)) },
  Spacecraft: SPACECRAFT_COLUMN,
  Station: { getKey: (report) => report.station },
  State: { getKey: formatPassState, render: createPassBadge },
  Planned: (report) => formatDuration(sumDurations([report])),
  Locked: (report) => formatDuration(sumDurations(report.locks)),
  Uplink: createBytesColumn((report) => report.uplink_bytes),
  Downlink: createBytesColumn((report) => report.downlink_bytes),
  Yield: { getKey: (report) => report.uplink_yield ?? 0, render: (report) => formatPercent(report.uplink_yield) },
  Shortfall: { getKey: ({ shortfalls }) => (shortfalls.find((shortfall) => shortfall.is_fault) ?? shortfalls[0])?.message ?? "" },
};
export const createReportTable = () => new Table(REPORT_COLUMNS, "No pass has begun yet.");
