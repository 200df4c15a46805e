// The fleet's routes and queues.
import { cluster, pollAPI } from "./api.js";

/** Polls routes and queues. Each is undefined while it is unknown. */
export class Traffic {
  /** @type {Map<string, API.Route[]> | undefined} */
  routes;
  /** @type {Map<string, API.Queue> | undefined} */
  queues;

  /** @param {AbortSignal} signal @param {(path: "routes" | "queues") => void} handleChange */
  constructor(signal, handleChange) {
    const setRoutes = (/** @type {API.RouteList | undefined} */ list) => {
      this.routes = list && !cluster.lacksLeader ? Map.groupBy(list.routes, (route) => route.spacecraft) : undefined;
      handleChange("routes");
    };
    const setQueues = (/** @type {API.QueueList | undefined} */ list) => {
      this.queues = list && new Map(list.queues.map((queue) => [queue.spacecraft, queue]));
      handleChange("queues");
    };
    pollAPI(signal, { path: "routes" }, setRoutes);
    pollAPI(signal, { path: "queues" }, setQueues);
  }

  /** @param {string} spacecraft */
  getWaitingBytes(spacecraft) {
    return this.queues && (this.queues.get(spacecraft)?.uplink_bytes ?? 0);
  }

  listQueues() {
    return this.queues && [...this.queues.values()];
  }

  /** The carrying route is the spacecraft's choice, or else the preferred one. */
  listLinks() {
    return this.routes && [...this.routes].flatMap(([spacecraft, routes]) => {
      const carrying = routes.find((route) => route.is_transmitting) ?? routes.find((route) => route.is_selected);
      return routes.map((route) => ({ ...route, isCarrying: route === carrying, waitingBytes: this.getWaitingBytes(spacecraft) }));
    });
  }
}
