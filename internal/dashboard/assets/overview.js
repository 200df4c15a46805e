// The overview, and the panels that it shares with other pages.
import { pollAPI } from "./api.js";
import { createElement, createPanel, createTile, updateChildren } from "./dom.js";
import { compareNames, formatBytes, formatRate, formatRemainingTime } from "./format.js";
import { WorldMap } from "./map.js";
import { createEventTable, createLinkTable, createQueueTable } from "./tables.js";
import { createTimelinePanel } from "./timeline.js";

/**
 * Polls routes and queues separately, because routes stay available without a quorum.
 * @param {AbortSignal} signal
 * @param {(routes: API.Route[], queues: API.Queue[] | undefined) => void} handleTraffic queues is undefined until it is known.
 */
export function pollTraffic(signal, handleTraffic) {
  /** @type {Partial<API.RouteList & API.QueueList>} */
  const traffic = {};
  for (const path of ["routes", "queues"]) {
    pollAPI(signal, { path }, (response) => {
      Object.assign(traffic, response);
      if (traffic.routes) handleTraffic(traffic.routes, traffic.queues);
    });
  }
}

/** @param {AbortSignal} signal @param {string} [target] @param {Parameters<typeof pollTraffic>[1]} [handleTraffic] */
export function createTrafficPanels(signal, target, handleTraffic) {
  const [map, linkTable, queueTable] = [new WorldMap(signal, target), createLinkTable(), createQueueTable()];
  const isSelected = (/** @type {{spacecraft: string}} */ row) => !target || row.spacecraft === target;
  pollTraffic(signal, (routes, queues) => {
    const waitingBytes = new Map(queues?.map((queue) => [queue.spacecraft, queue.uplink_bytes]));
    map.setTraffic(routes, queues ?? []);
    linkTable.setRows(routes.filter(isSelected)
      .map((route) => ({ ...route, waitingBytes: waitingBytes.get(route.spacecraft) ?? 0 }))
      .sort((a, b) => compareNames(a.station, b.station)));
    if (queues) queueTable.setRows(queues.filter(isSelected).sort((a, b) => b.uplink_bytes - a.uplink_bytes));
    handleTraffic?.(routes, queues);
  });
  return [
    map.panel, createPanel("Live links", 5, linkTable.element), createTimelinePanel(signal, target),
    createPanel("Queues, largest first", 6, queueTable.element), createEventPanel(signal, 6, target),
  ];
}

/** @param {AbortSignal} signal @param {6 | 12} columnCount @param {string} [target] */
export function createEventPanel(signal, columnCount, target) {
  const table = createEventTable();
  const getQuery = () => ({ target, limit: columnCount === 12 ? 200 : 30 });
  pollAPI(signal, { path: "events/latest", getQuery }, (/** @type {API.EventList} */ list) => table.setRows(list.events));
  return createPanel("Latest events", columnCount, table.element);
}

/** @template Row @param {Row[]} rows @param {(row: Row) => number} getValue */
const sumValues = (rows, getValue) => rows.reduce((total, row) => total + getValue(row), 0);

/** @param {API.Route[]} routes @param {API.Queue[] | undefined} queues */
function createTrafficTiles(routes, queues) {
  const selected = routes.filter((route) => route.is_selected);
  const contactTile = createTile("Spacecraft in contact", String(selected.length), `${formatRate(sumValues(selected, (route) => route.uplink_bps))} of uplink`);
  if (!queues) return [contactTile];
  const waiting = queues.filter((queue) => queue.uplink_bytes > 0);
  return [
    contactTile,
    createTile("Waiting for uplink", formatBytes(sumValues(waiting, (queue) => queue.uplink_bytes)), `for ${waiting.length} spacecraft`),
    createTile("Downlink in custody", formatBytes(sumValues(queues, (queue) => queue.downlink_bytes)), "not yet read"),
  ];
}

/** @param {string} label @param {API.NodeStatus[]} [nodes] */
function createNodeTiles(label, nodes) {
  if (!nodes) return [];
  const names = nodes.filter((node) => !node.is_reachable).map((node) => node.name);
  const detail = names.length === 0 ? "all reachable" : `${names.length === 1 ? names[0] : names.length} unreachable`;
  return [createTile(label, `${nodes.length - names.length} of ${nodes.length}`, detail)];
}

/** @param {API.Status} status */
export const createStatusTiles = (status) => [
  ...createNodeTiles("Gateways", status.gateways),
  ...createNodeTiles("Stations", status.stations),
  createTile("Plan ends in", status.plan_horizon ? formatRemainingTime(status.plan_horizon) : "–", `version ${status.plan_version}`),
];

/** @param {AbortSignal} signal */
export function createOverviewPage(signal) {
  const element = createElement("div", { class: "tiles" });
  /** @type {Record<"traffic" | "status", Node[]>} */
  const tiles = { traffic: [], status: [] };
  /** @param {Partial<typeof tiles>} changed */
  function setTiles(changed) {
    updateChildren(element, Object.values(Object.assign(tiles, changed)).flat().map((tile) => tile.cloneNode(true)));
  }
  pollAPI(signal, { path: "status" }, (/** @type {API.Status} */ status) => setTiles({ status: createStatusTiles(status) }));
  return [element, ...createTrafficPanels(signal, undefined, (routes, queues) => setTiles({ traffic: createTrafficTiles(routes, queues) }))];
}
