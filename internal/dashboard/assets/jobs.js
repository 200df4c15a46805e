// File jobs, with a row for each target.
import { createArrivalColumn, createWrappedColumn } from "./columns.js";
import { createBadge, createPanel } from "./dom.js";
import { formatBytes, formatIdentifier, formatTime } from "./format.js";
import { Table } from "./table.js";

const MAX_JOB_COUNT = 200;

/** @type {Record<string, import("./dom.js").Color>} */
const STATE_COLORS = {
  saving: "info", queued: "info", active: "info", delivered: "info", unconfirmed: "warning",
  installed: "success", completed: "success", cancelled: "muted", superseded: "muted",
};

/** @type {import("./table.js").Columns<{job: API.Job} & API.JobTarget>} */
const COLUMNS = {
  Created: { getKey: ({ job }) => Date.parse(job.created_at), render: ({ job }) => formatTime(job.created_at) },
  Job: { getKey: ({ job }) => job.job_id },
  File: createWrappedColumn(({ job }) => `${formatIdentifier(job.operation)} ${job.path}`),
  Payload: { getKey: (row) => row.target },
  State: { getKey: ({ state }) => formatIdentifier(state), render: ({ state }) => createBadge(formatIdentifier(state), STATE_COLORS[state] ?? "error") },
  Delivered: (row) => `${formatBytes(row.delivered_bytes)} of ${formatBytes(row.uplink_bytes)}`,
  Arrives: createArrivalColumn((row) => (["queued", "active"].includes(row.state) ? row.estimated_delivery : null)),
  Engineer: { getKey: ({ job }) => job.engineer ?? "" },
  Message: createWrappedColumn((row) => row.message ?? ""),
};

/** @param {AbortSignal} signal */
export function createJobPanel(signal) {
  const table = new Table(COLUMNS, "No jobs yet.");
  table.pollRows(signal, { path: "jobs", getQuery: () => ({ limit: MAX_JOB_COUNT }), intervalMs: 5000 },
    (/** @type {API.JobList} */ list) => list.jobs.flatMap((job) => job.targets.map((target) => ({ job, ...target }))), true);
  return createPanel(`Jobs, the latest ${MAX_JOB_COUNT} that match`, 12, table.element);
}
