// The list of spacecraft, and the page of one.
import { pollAPI } from "./api.js";
import { createBadge, createElement, createPanel, createSpacecraftLink, createTable } from "./dom.js";
import { formatArrival, formatBytes } from "./format.js";
import { createTrafficPanels, pollTraffic } from "./overview.js";
import { createReportPanel } from "./passes.js";
import { createStreamTable } from "./tables.js";

/** @type {import("./tables.js").Columns<{name: string, routes?: API.Route[], queue?: API.Queue}>} */
const COLUMNS = {
  Spacecraft: ({ name }) => createSpacecraftLink(name),
  Link: ({ routes }) => (routes ? createBadge(routes.map((route) => route.station).join(", "), "success") : createBadge("no contact", "muted")),
  "Waiting for uplink": ({ queue }) => (queue ? formatBytes(queue.uplink_bytes) : "–"),
  "Last byte arrives": ({ queue }) => formatArrival(queue?.estimated_drain),
  "Customers with traffic": ({ queue }) => queue?.customers.map((usage) => usage.customer).join(", ") ?? "",
};

/** @param {AbortSignal} signal */
export function createFleetPage(signal) {
  const table = createTable(COLUMNS, "No spacecraft matches.");
  const search = createElement("input", { type: "search", placeholder: "Search by name", "aria-label": "Search by name" });
  /** @type {{names?: string[], routes: Map<string, API.Route[]>, queues: Map<string, API.Queue>}} */
  const fleet = { routes: new Map(), queues: new Map() };
  function renderRows() {
    const text = search.value.trim().toLowerCase();
    const names = fleet.names?.filter((name) => name.toLowerCase().includes(text));
    if (names) table.setRows(names.map((name) => ({ name, routes: fleet.routes.get(name), queue: fleet.queues.get(name) })));
  }
  search.addEventListener("input", renderRows);
  pollAPI(signal, { path: "positions", intervalMs: 30_000 }, (/** @type {API.PositionList} */ list) => {
    fleet.names = list.spacecraft.map(({ name }) => name);
    renderRows();
  });
  pollTraffic(signal, (routes, queues) => {
    fleet.routes = Map.groupBy(routes, (route) => route.spacecraft);
    fleet.queues = new Map(queues?.map((queue) => [queue.spacecraft, queue]));
    renderRows();
  });
  return [createPanel("Spacecraft", 12, table.element, search)];
}

/** @param {AbortSignal} signal @param {string} target */
export function createSpacecraftPage(signal, target) {
  const explanation = createElement("p", { class: "explanation" });
  pollAPI(signal, { path: `routes/${encodeURIComponent(target)}` }, (/** @type {API.RouteExplanation} */ route) => {
    explanation.textContent = route.explanation;
    explanation.classList.toggle("success", route.is_reachable);
    explanation.classList.toggle("warning", !route.is_reachable && route.cause !== "between_passes");
  });
  const streams = createStreamTable();
  pollAPI(signal, { path: "streams", getQuery: () => ({ target, pending: "true", all: "true", limit: 50 }) },
    (/** @type {API.StreamList} */ list) => streams.setRows(list.streams, list.is_truncated));
  return [
    createElement("div", {}, createElement("h1", {}, target), explanation),
    ...createTrafficPanels(signal, target), createPanel("Pending streams", 12, streams.element), createReportPanel(signal, target),
  ];
}
