// The overview, and the panels that it shares with other pages.
import { pollAPI } from "./api.js";
import { createElement, createPanel, createTile, updateChildren } from "./dom.js";
import { compareNames, formatBytes, formatRate, formatRemainingTime } from "./format.js";
import { WorldMap } from "./map.js";
import { createOutagePanel } from "./outage.js";
import { createEventTable, createLinkTable, createQueueTable } from "./tables.js";
import { createTimelinePanel } from "./timeline.js";
import { Traffic } from "./traffic.js";

/** @param {AbortSignal} signal @param {string} [target] @param {(traffic: Traffic) => void} [handleTraffic] */
export function createTrafficPanels(signal, target, handleTraffic) {
  const [map, linkTable, queueTable] = [new WorldMap(signal, target), createLinkTable(), createQueueTable()];
  const isSelected = (/** @type {{spacecraft: string}} */ row) => !target || row.spacecraft === target;
  const traffic = new Traffic(signal, (path) => {
    const [links, queues] = [traffic.listLinks(), traffic.listQueues()];
    map.setTraffic(links?.filter((link) => !link.is_silent) ?? [], queues ?? []);
    if (links || path === "routes") {
      linkTable.setRows(links?.filter(isSelected).sort((a, b) => Number(!a.is_silent) - Number(!b.is_silent) || compareNames(a.station, b.station)));
    }
    if (path === "queues") queueTable.setRows(queues?.filter(isSelected).sort((a, b) => b.uplink_bytes - a.uplink_bytes));
    outage.renderRows();
    handleTraffic?.(traffic);
  });
  const outage = createOutagePanel(signal, target, traffic);
  return [
    outage.panel, map.panel, createPanel("Live links", 5, linkTable.element), createTimelinePanel(signal, target),
    createPanel("Queues, largest first", 6, queueTable.element), createEventPanel(signal, 6, target),
  ];
}

/** @param {AbortSignal} signal @param {6 | 12} columnCount @param {string} [target] */
export function createEventPanel(signal, columnCount, target) {
  const table = createEventTable();
  const limit = columnCount === 12 ? 1000 : 30;
  table.pollRows(signal, { path: "events/latest", getQuery: () => ({ target, limit }) }, (/** @type {API.EventList} */ list) => list.events);
  return createPanel(`Latest events, up to ${limit}`, columnCount, table.element);
}

/** @template Row @param {Row[]} rows @param {(row: Row) => number} getValue */
const sumValues = (rows, getValue) => rows.reduce((total, row) => total + getValue(row), 0);

/** @param {Traffic} traffic */
function createContactTile(traffic) {
  const links = traffic.listLinks()?.filter((link) => link.isCarrying && link.uplink_bps > 0);
  if (!links) return createTile("Spacecraft in contact", "unknown", "");
  const answering = links.filter((link) => !link.is_silent);
  return createTile("Spacecraft in contact", String(answering.length), answering.length < links.length
    ? `${links.length - answering.length} more with lock, but silent`
    : `${formatRate(sumValues(links, (link) => link.uplink_bps))} of uplink`);
}

/** @param {API.Queue[] | undefined} queues */
const createQueueTiles = (queues) => [
  createTile("Waiting for uplink", formatBytes(queues && sumValues(queues, (queue) => queue.uplink_bytes)),
    queues ? `for ${queues.filter((queue) => queue.uplink_bytes > 0).length} spacecraft` : ""),
  createTile("Downlink in custody", formatBytes(queues && sumValues(queues, (queue) => queue.downlink_bytes)), "not yet read"),
];

/** @param {string} label @param {API.NodeStatus[]} [nodes] */
function createNodeTiles(label, nodes) {
  if (!nodes) return [];
  const names = nodes.filter((node) => !node.is_reachable).map((node) => node.name);
  const detail = names.length === 0 ? "all reachable" : `${names.length === 1 ? names[0] : names.length} unreachable`;
  return [createTile(label, `${nodes.length - names.length} of ${nodes.length}`, detail)];
}

/** @param {API.Status | undefined} status */
export const createStatusTiles = (status) => (status ? [
  ...createNodeTiles("Gateways", status.gateways),
  ...createNodeTiles("Stations", status.stations),
  ...createNodeTiles("Recorders", status.recorders),
  createTile("Plan ends in", status.plan_horizon ? formatRemainingTime(status.plan_horizon) : "–", `version ${status.plan_version}`),
] : [createTile("Gateways", "unknown", "none with a quorum answers")]);

/** @param {AbortSignal} signal */
export function createOverviewPage(signal) {
  const element = createElement("div", { class: "tiles" });
  /** @type {Record<"traffic" | "status", Node[]>} */
  const tiles = { traffic: [], status: [] };
  /** @param {Partial<typeof tiles>} changed */
  function setTiles(changed) {
    updateChildren(element, Object.values(Object.assign(tiles, changed)).flat().map((tile) => tile.cloneNode(true)));
  }
  pollAPI(signal, { path: "status" }, (/** @type {API.Status | undefined} */ status) => setTiles({ status: createStatusTiles(status) }));
  return [element, ...createTrafficPanels(signal, undefined, (traffic) => setTiles({ traffic: [createContactTile(traffic), ...createQueueTiles(traffic.listQueues())] }))];
}
