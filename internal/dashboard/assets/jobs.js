// The list of jobs, and the page of one job with its stages and targets.
import { pollAPI } from "./api.js";
import { createArrivalColumn, createWrappedColumn } from "./columns.js";
import { buildPageURL, createBadge, createElement, createPanel, updateChildren } from "./dom.js";
import { formatBytes, formatIdentifier, formatTime } from "./format.js";
import { Table } from "./table.js";

const MAX_JOB_COUNT = 200;
const JOB_POLL_INTERVAL_MS = 5000;

/** The states of targets and of rollouts. @type {Record<string, import("./dom.js").Color>} */
const STATE_COLORS = {
  saving: "info", queued: "info", active: "info", delivered: "info", running: "info", unconfirmed: "warning", paused: "warning", halted: "warning",
  installed: "success", completed: "success", waiting: "muted", cancelled: "muted", superseded: "muted",
};

/** @param {string} state */
const createStateBadge = (state, prefix = "") => createBadge(prefix + formatIdentifier(state), STATE_COLORS[state] ?? "error");

/** @param {API.JobTarget[]} targets */
function createStateCounts(targets) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const { state } of targets) counts.set(state, (counts.get(state) ?? 0) + 1);
  return createElement("span", {}, ...[...counts].sort().map(([state, count]) => createStateBadge(state, targets.length > 1 ? `${count} ` : "")));
}

/** @param {API.JobTarget[]} targets */
const describeTargets = (targets) => (targets.length === 1 ? targets[0].target : `${targets.length} targets`);

/** @param {API.JobTarget[]} targets */
const formatDelivery = (targets) => [targets.map((target) => target.delivered_bytes), targets.map((target) => target.uplink_bytes)]
  .map((counts) => formatBytes(counts.reduce((total, count) => total + count, 0))).join(" of ");

/** @param {API.JobTarget[]} targets */
const findLastArrival = (targets) => targets.filter(({ state }) => ["queued", "active"].includes(state))
  .map((target) => target.estimated_delivery).sort((a, b) => Date.parse(a ?? "9999") - Date.parse(b ?? "9999")).at(-1);

/** Returns the message of a target that has failed, or else the first. @param {API.JobTarget[]} targets */
function findMessage(targets) {
  const described = targets.filter(({ message }) => message);
  return (described.find(({ state }) => !STATE_COLORS[state]) ?? described[0])?.message ?? "";
}

/** A run has no path, and its arguments are stream data. @param {API.Job} job */
const describeOperation = (job) => (job.operation === "run" ? "run" : `${formatIdentifier(job.operation)} ${job.path}`);

/** A key has every text by which the API finds the job, so that the table's own search keeps the row. @type {import("./table.js").Columns<API.Job>} */
const JOB_COLUMNS = {
  Created: { getKey: (job) => Date.parse(job.created_at), render: (job) => formatTime(job.created_at) },
  Job: { getKey: (job) => job.job_id, render: (job) => createElement("a", { href: buildPageURL("jobs", job.job_id) }, job.job_id) },
  File: { ...createWrappedColumn(describeOperation), getKey: (job) => `${job.operation} ${job.path}` },
  Targets: { getKey: (job) => job.targets.map(({ target }) => target).join(" "), render: (job) => describeTargets(job.targets) },
  State: { getKey: (job) => [...new Set(job.targets.map(({ state }) => state))].join(" "), render: (job) => createStateCounts(job.targets) },
  Rollout: (job) => (job.rollout ? createStateBadge(job.rollout.state) : ""),
  Delivered: (job) => formatDelivery(job.targets),
  Arrives: createArrivalColumn((job) => findLastArrival(job.targets)),
  Engineer: { getKey: (job) => job.engineer ?? "" },
  Message: createWrappedColumn((job) => job.rollout?.reason ?? findMessage(job.targets)),
};

/** @type {import("./table.js").Columns<{stage: number, targets: API.JobTarget[]}>} */
const STAGE_COLUMNS = {
  Stage: ({ stage }) => String(stage),
  Targets: ({ targets }) => describeTargets(targets),
  State: ({ targets }) => createStateCounts(targets),
  Delivered: ({ targets }) => formatDelivery(targets),
  Arrives: createArrivalColumn(({ targets }) => findLastArrival(targets)),
};

/** @type {import("./table.js").Columns<API.JobTarget>} */
const TARGET_COLUMNS = {
  Payload: { getKey: ({ target }) => target },
  Stage: { getKey: ({ stage }) => String(stage ?? "–") },
  State: { getKey: ({ state }) => formatIdentifier(state), render: ({ state }) => createStateBadge(state) },
  Delivered: (target) => formatDelivery([target]),
  Arrives: createArrivalColumn((target) => findLastArrival([target])),
  Message: createWrappedColumn(({ message }) => message ?? ""),
};

/** @param {AbortSignal} signal */
export function createJobPanel(signal) {
  const table = new Table(JOB_COLUMNS, "No jobs yet.");
  table.pollRows(signal, { path: "jobs", getQuery: () => ({ limit: MAX_JOB_COUNT }), intervalMs: JOB_POLL_INTERVAL_MS },
    (/** @type {API.JobList} */ list) => list.jobs, true);
  return createPanel(`Jobs, the latest ${MAX_JOB_COUNT} that match`, 12, table.element);
}

/** @param {API.Job} job @returns {Node[]} */
function createSummary(job) {
  const summary = createElement("p", { class: "explanation" }, `${describeOperation(job)}, ${job.engineer ? `by ${job.engineer}, ` : ""}${formatTime(job.created_at)}`);
  if (!job.rollout) return [summary];
  const { state, reason, max_failures: maxFailures } = job.rollout;
  return [summary, createElement("p", { class: "explanation" }, createStateBadge(state, "rollout "), reason ? ` ${reason}` : ""),
    createElement("p", { class: "muted" }, `Failures that it tolerates: ${maxFailures}`)];
}

/** @param {AbortSignal} signal @param {string} jobID */
export function createJobPage(signal, jobID) {
  const summary = createElement("div");
  const [stages, targets] = [new Table(STAGE_COLUMNS, ""), new Table(TARGET_COLUMNS, "")];
  const [stagePanel, targetPanel] = [createPanel("Stages", 12, stages.element), createPanel("Targets", 12, targets.element)];
  pollAPI(signal, { path: `jobs/${encodeURIComponent(jobID)}`, intervalMs: JOB_POLL_INTERVAL_MS }, (/** @type {API.Job | undefined} */ job) => {
    updateChildren(summary, job ? createSummary(job) : []);
    stages.setRows(job?.rollout?.stage_sizes.map((_, index) => ({ stage: index + 1, targets: job.targets.filter(({ stage }) => stage === index + 1) })));
    targets.setRows(job && [...job.targets].sort((a, b) => (a.stage ?? 0) - (b.stage ?? 0)));
    if (job?.rollout && !stagePanel.isConnected) targetPanel.before(stagePanel);
  });
  return [createElement("div", {}, createElement("h1", {}, jobID), summary), targetPanel];
}
