// The list of spacecraft, and the page of one.
import { pollAPI } from "./api.js";
import { SPACECRAFT_COLUMN, createArrivalColumn, createBytesColumn, createSpoolBadges } from "./columns.js";
import { createBadge, createElement, createPanel } from "./dom.js";
import { createStationBadges, formatPassStart } from "./outage.js";
import { createTrafficPanels } from "./overview.js";
import { createReportPanel } from "./passes.js";
import { Table } from "./table.js";
import { createStreamTable } from "./tables.js";
import { Traffic } from "./traffic.js";

/** @param {API.Route[] | undefined} routes @returns {Parameters<typeof createBadge>} */
function describeLink(routes) {
  if (!routes?.length) return [routes ? "no contact" : "unknown", "muted"];
  const stations = routes.map((route) => route.station).join(", ");
  if (routes.every((route) => route.uplink_bps === 0)) return [`${stations}: receive only`, "warning"];
  return routes.some((route) => route.is_silent) ? [`${stations}: silent`, "error"] : [stations, "success"];
}

/**
 * pass is null if none is planned, and undefined if that is unknown.
 * @type {import("./table.js").Columns<{spacecraft: string, routes?: API.Route[], queue?: API.Queue, waitingBytes?: number, pass?: API.Pass | null}>}
 */
const COLUMNS = {
  Spacecraft: SPACECRAFT_COLUMN,
  Link: { getKey: ({ routes }) => describeLink(routes)[0], render: ({ routes }) => createBadge(...describeLink(routes)) },
  "Current or next pass": {
    getKey: ({ pass }) => (pass ? Date.parse(pass.start) : Infinity),
    render: ({ pass }) => (pass ? formatPassStart(pass) : pass === null ? "none planned" : "unknown"),
  },
  Over: { getKey: ({ pass }) => pass?.stations.join(" ") ?? "", render: ({ pass }) => (pass ? createStationBadges(pass) : "") },
  "Waiting for uplink": createBytesColumn((row) => row.waitingBytes),
  Staged: ({ queue }) => createSpoolBadges(queue?.spools),
  "Last byte arrives": createArrivalColumn(({ queue }) => queue?.estimated_drain),
  "Customers with traffic": { getKey: ({ queue }) => queue?.customers.map((usage) => usage.customer).join(", ") ?? "" },
};

/** @param {AbortSignal} signal */
export function createFleetPage(signal) {
  const table = new Table(COLUMNS, "No spacecraft is registered.");
  /** @type {{names?: string[], passes?: Map<string, API.Pass>}} */
  const fleet = {};
  const traffic = new Traffic(signal, renderRows);
  function renderRows() {
    if (!fleet.names) return;
    table.setRows(fleet.names.map((name) => ({
      spacecraft: name, routes: traffic.routes && (traffic.routes.get(name) ?? []), pass: fleet.passes && (fleet.passes.get(name) ?? null),
      queue: traffic.queues?.get(name), waitingBytes: traffic.getWaitingBytes(name),
    })));
  }
  /** @param {API.PassList} [list] */
  function setPasses(list) {
    fleet.passes = list && new Map(list.passes.map((pass) => [pass.spacecraft, pass]));
    renderRows();
  }
  pollAPI(signal, { path: "passes", getQuery: () => ({ next: "true", limit: 50_000 }), intervalMs: 5000 }, setPasses);
  pollAPI(signal, { path: "positions", intervalMs: 30_000 }, (/** @type {API.PositionList | undefined} */ list) => {
    fleet.names = list?.spacecraft.map(({ name }) => name);
    if (list) renderRows();
    else table.setRows(undefined);
  });
  return [createPanel("Spacecraft", 12, table.element)];
}

/** @param {AbortSignal} signal @param {string} target a spacecraft, or a payload's name or address. */
export function createSpacecraftPage(signal, target) {
  const explanation = createElement("p", { class: "explanation" });
  const heading = createElement("div", {}, createElement("h1", {}, target), explanation);
  pollAPI(signal, { path: `routes/${encodeURIComponent(target)}` }, (/** @type {API.RouteExplanation | undefined} */ route) => {
    explanation.textContent = route?.explanation ?? "";
    explanation.classList.toggle("success", route?.is_reachable === true);
    explanation.classList.toggle("warning", route?.is_reachable === false && route.cause !== "between_passes");
    // The panels select rows by the spacecraft's name, which only the API can resolve.
    if (route && !heading.nextSibling) heading.after(...createSpacecraftPanels(signal, route.spacecraft));
  });
  return [heading];
}

/** @param {AbortSignal} signal @param {string} target */
function createSpacecraftPanels(signal, target) {
  const streams = createStreamTable();
  streams.pollRows(signal, { path: "streams", getQuery: () => ({ target, pending: "true", all: "true", limit: 1000 }) },
    (/** @type {API.StreamList} */ list) => list.streams);
  return [...createTrafficPanels(signal, target), createPanel("Pending streams", 12, streams.element), createReportPanel(signal, target)];
}
