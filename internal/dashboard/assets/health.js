// The health page. The API gives gateways, groups and stations only to operators.
import { getClusterTime, pollAPI } from "./api.js";
import { createBytesColumn } from "./columns.js";
import { createBadge, createElement, createPanel, updateChildren } from "./dom.js";
import { formatBytes, formatDuration, formatRate, formatRemainingTime } from "./format.js";
import { createStatusTiles } from "./overview.js";
import { Table } from "./table.js";

/** @type {import("./table.js").Columns<API.Problem>} */
const PROBLEM_COLUMNS = {
  Problem: (problem) => createBadge(problem.code, problem.severity),
  Cause: (problem) => createElement("div", { class: "wrapped" }, problem.message),
  Remedy: (problem) => createElement("div", { class: "wrapped" }, problem.remedy ?? ""),
};

/** @param {API.NodeStatus} node */
const createStateBadge = (node) => (node.is_reachable ? createBadge("reachable", "success") : createBadge("unreachable", "error"));

/** @type {import("./table.js").Columns<API.RecorderStatus>} */
const RECORDER_COLUMNS = {
  Recorder: { getKey: ({ name }) => name },
  State: createStateBadge,
  Reported: (recorder) => (recorder.reported_at ? `${formatDuration(getClusterTime() - Date.parse(recorder.reported_at))} ago` : "never"),
  Holds: createBytesColumn((recorder) => (recorder.reported_at ? recorder.held_bytes : undefined)),
  Disk: (recorder) => `${formatBytes(recorder.used_bytes)} of ${formatBytes(recorder.limit_bytes)}`,
  Rate: (recorder) => formatRate(recorder.rate_bps),
  "Handed over in": (recorder) => (recorder.estimated_handover ? formatRemainingTime(recorder.estimated_handover) : "–"),
};

/** @type {import("./table.js").Columns<API.NodeStatus & {groups: API.GroupStatus[]}>} */
const GATEWAY_COLUMNS = {
  Gateway: ({ name }) => name,
  State: createStateBadge,
  "Groups led": ({ name, groups }) => String(groups.filter((group) => group.leader === name).length),
  Replicas: ({ name, groups }) => String(groups.filter((group) => group.replicas.includes(name)).length),
};

/** @type {import("./table.js").Columns<API.GroupStatus>} */
const GROUP_COLUMNS = {
  Group: ({ group }) => (group === 0 ? "control" : `shard ${group}`),
  Leader: ({ leader }) => leader || createBadge("none", "error"),
  Replicas: ({ replicas }) => replicas.join(", "),
  "Local state": (group) => group.local_state ?? "",
};

/** @param {API.Status | undefined} status */
export function createHealthBadge(status) {
  if (!status) return createBadge("no answer", "error");
  const { is_healthy, problems } = status;
  if (!is_healthy) return createBadge("unhealthy", "error");
  return problems.length === 0 ? createBadge("healthy", "success") : createBadge(`${problems.length} warning${problems.length > 1 ? "s" : ""}`, "warning");
}

/** @param {AbortSignal} signal */
export function createHealthPage(signal) {
  const [heading, tiles, stations] = [createElement("h1"), createElement("div", { class: "tiles" }), createElement("div", { class: "badges" })];
  const problems = new Table(PROBLEM_COLUMNS, "No problems.");
  const [gateways, groups] = [new Table(GATEWAY_COLUMNS, "None."), new Table(GROUP_COLUMNS, "None.")];
  const operatorPanels = [createPanel("Gateways", 6, gateways.element), createPanel("Stations", 6, stations), createPanel("Raft groups", 12, groups.element)];
  const recorders = new Table(RECORDER_COLUMNS, "None.");
  const recorderPanel = createPanel("Recorders", 12, recorders.element);
  pollAPI(signal, { path: "status" }, (/** @type {API.Status | undefined} */ status) => {
    heading.textContent = status ? `Health, as ${status.gateway} sees it` : "Health is unknown: no gateway that has a quorum answers";
    updateChildren(tiles, createStatusTiles(status));
    problems.setRows(status?.problems);
    for (const panel of operatorPanels) panel.hidden = !status?.gateways;
    recorderPanel.hidden = !status?.recorders;
    if (!status) return;
    recorders.setRows(status.recorders ?? []);
    gateways.setRows((status.gateways ?? []).map((gateway) => ({ ...gateway, groups: status.groups ?? [] })));
    groups.setRows(status.groups ?? []);
    updateChildren(stations, (status.stations ?? []).map((station) =>
      (station.is_reachable ? createBadge(station.name, "success") : createBadge(`${station.name} unreachable`, "error"))));
  });
  return [heading, tiles, createPanel("Problems", 12, problems.element), recorderPanel, ...operatorPanels];
}
