// The passes that an unreachable station, a missing lock or a silent spacecraft puts at risk.
import { getClusterTime, pollAPI } from "./api.js";
import { SPACECRAFT_COLUMN, createBytesColumn, createSpoolBadges } from "./columns.js";
import { createBadge, createElement, createPanel } from "./dom.js";
import { formatArrival, formatRemainingTime } from "./format.js";
import { Table } from "./table.js";

/** @param {API.Pass} pass */
export const formatPassStart = ({ start, end }) => (Date.parse(start) > getClusterTime() ? formatArrival(start) : `now, for ${formatRemainingTime(end)}`);

/** @param {API.Pass} pass */
export const createStationBadges = (pass) => createElement("span", {}, ...pass.stations.map((station) =>
  (pass.silent_stations?.includes(station) ? createBadge(`${station}: no link`, "error") : createBadge(station, "info"))));

/** @type {import("./table.js").Columns<API.Pass & {waitingBytes?: number, spools?: API.Spool[]}>} */
const COLUMNS = {
  Starts: { getKey: (pass) => Date.parse(pass.start), render: formatPassStart },
  Spacecraft: SPACECRAFT_COLUMN,
  Stations: { getKey: (pass) => pass.stations.join(" "), render: createStationBadges },
  "Waiting for uplink": createBytesColumn((pass) => pass.waitingBytes),
  "Held by that station now": (pass) => createSpoolBadges(pass.spools),
};

/**
 * Returns a panel that is hidden while no pass is at risk, and a function to call after traffic has changed.
 * @param {AbortSignal} signal @param {string | undefined} target @param {import("./traffic.js").Traffic} traffic
 */
export function createOutagePanel(signal, target, traffic) {
  const [table, summary] = [new Table(COLUMNS, "None.", 8), createElement("span", { class: "error" })];
  const panel = createPanel("Passes at risk", 12, table.element, summary);
  /** @type {API.PassList | undefined} */
  let latest;
  const renderRows = () => table.setRows(latest?.passes.map((pass) => ({
    ...pass, waitingBytes: traffic.getWaitingBytes(pass.spacecraft),
    spools: traffic.queues?.get(pass.spacecraft)?.spools?.filter((spool) => pass.silent_stations?.includes(spool.station)),
  })), latest?.is_truncated);
  /** @param {API.PassList} [list] */
  function setPasses(list) {
    latest = list;
    if (list) panel.hidden = list.passes.length === 0;
    summary.textContent = list ? summarizePasses(list.passes) : "";
    renderRows();
  }
  panel.hidden = true;
  pollAPI(signal, { path: "passes", getQuery: () => ({ target, silent: "true", limit: 5000 }), intervalMs: 4000 }, setPasses);
  return { panel, renderRows };
}

/** @param {API.Pass[]} passes */
function summarizePasses(passes) {
  const stations = [...new Set(passes.flatMap((pass) => pass.silent_stations ?? []))];
  return `${new Set(passes.map((pass) => pass.spacecraft)).size} spacecraft, over ${stations.length > 5 ? `${stations.length} stations` : stations.join(", ")}`;
}
