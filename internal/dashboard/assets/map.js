// The world map: one canvas over the land outline, so that the fleet's size adds no DOM nodes.
import { getClusterTime, pollAPI } from "./api.js";
import { buildPageURL, createElement, createLegend, createPanel } from "./dom.js";

const POSITION_INTERVAL_MS = 15_000;
// A low orbit moves less than a pixel a second.
const DRAW_INTERVAL_MS = 1000;
const MAX_LABEL_COUNT = 60;
const HIT_RADIUS = 10;

/** @typedef {{name: string, x: number, y: number}} Marker */

/** Returns the point at a fractional index, across the antimeridian too. @param {number[][]} track @param {number} index */
export function interpolateTrack(track, index) {
  const clamped = Math.min(Math.max(index, 0), track.length - 1);
  const [from, to] = [track[Math.floor(clamped)], track[Math.ceil(clamped)]];
  const wrapLongitude = (/** @type {number} */ degrees) => ((degrees + 540) % 360) - 180;
  return [wrapLongitude(from[0] + wrapLongitude(to[0] - from[0]) * (clamped % 1)), from[1] + (to[1] - from[1]) * (clamped % 1)];
}

/** @param {API.Position[]} positions @param {number} latitude */
const arrangeInRow = (positions, latitude) =>
  positions.map(({ name }, index) => ({ name, track: [[(320 * (index + 0.5)) / positions.length - 160, latitude]] }));

export class WorldMap {
  /** @type {API.PositionList} */
  #positions = { time: "", step_s: 1, stations: [], spacecraft: [] };
  /** @type {API.Route[]} */
  #routes = [];
  /** @type {Set<string>} */
  #waitingNames = new Set();
  /** @type {Map<string, Marker>} */
  #spacecraft = new Map();
  #canvas = createElement("canvas", { role: "img", "aria-label": "Stations, spacecraft and live links" });
  #context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
  #caption = createElement("small");
  #frame = createElement("div", { class: "map" }, this.#canvas, this.#caption);
  panel = createPanel("Map", 7, this.#frame, ...createLegend({ success: "in contact", warning: "traffic waiting", muted: "idle", info: "station" }));

  /** @param {AbortSignal} signal @param {string} [target] */
  constructor(signal, target) {
    pollAPI(signal, { path: "positions", getQuery: () => ({ target }), intervalMs: POSITION_INTERVAL_MS }, this.#setPositions.bind(this));
    const timer = setInterval(() => this.#drawMap(), DRAW_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    this.#canvas.addEventListener("mousemove", (event) => {
      this.#canvas.title = this.#findSpacecraft(event);
      this.#canvas.style.cursor = this.#canvas.title ? "pointer" : "";
    });
    this.#canvas.addEventListener("click", (event) => {
      const name = this.#findSpacecraft(event);
      if (name) location.hash = buildPageURL("spacecraft", name);
    });
  }

  /** @param {API.Route[]} routes @param {API.Queue[]} queues */
  setTraffic(routes, queues) {
    this.#routes = routes;
    this.#waitingNames = new Set(queues.filter((queue) => queue.uplink_bytes > 0).map((queue) => queue.spacecraft));
  }

  /** Orbits stay valid after a failed request. @param {API.PositionList | undefined} positions */
  #setPositions(positions) {
    if (!positions) return;
    const isSchematic = positions.spacecraft.every(({ track }) => track.length === 0);
    this.#frame.classList.toggle("schematic", isSchematic);
    this.#caption.textContent = isSchematic ? "Schematic: the registry has no orbital elements" : "Made with Natural Earth";
    this.#positions = isSchematic
      ? { ...positions, spacecraft: arrangeInRow(positions.spacecraft, 45), stations: arrangeInRow(positions.stations, -45) }
      : positions;
    this.#drawMap();
  }

  /** Returns the name of the spacecraft under the pointer, or "". @param {MouseEvent} event */
  #findSpacecraft({ offsetX, offsetY }) {
    let [nearestName, nearestDistance] = ["", HIT_RADIUS];
    for (const { name, x, y } of this.#spacecraft.values()) {
      const distance = Math.hypot(x - offsetX, y - offsetY);
      if (distance < nearestDistance) [nearestName, nearestDistance] = [name, distance];
    }
    return nearestName;
  }

  #drawMap() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    this.#context.scale(devicePixelRatio, devicePixelRatio);
    const trackIndex = (getClusterTime() - Date.parse(this.#positions.time)) / 1000 / this.#positions.step_s;
    const projectPoint = (/** @type {number[]} */ [longitude, latitude]) => ({ x: (longitude / 360 + 0.5) * width, y: (0.5 - latitude / 180) * height });
    const buildMarkers = (/** @type {API.Position[]} */ positions) => new Map(positions.filter(({ track }) => track.length > 0)
      .map(({ name, track }) => [name, { name, ...projectPoint(interpolateTrack(track, trackIndex)) }]));
    const stations = buildMarkers(this.#positions.stations);
    this.#spacecraft = buildMarkers(this.#positions.spacecraft);

    for (const { track } of this.#positions.spacecraft.filter((position) => position.track.length > 2)) {
      this.#drawDots(track.map(projectPoint), "muted", 0.9);
    }
    const linkedNames = new Set(this.#routes.map((route) => route.spacecraft));
    const { linked = [], waiting = [], idle = [] } = Object.groupBy(this.#spacecraft.values(),
      ({ name }) => (linkedNames.has(name) ? "linked" : this.#waitingNames.has(name) ? "waiting" : "idle"));
    const scale = this.#spacecraft.size > 1000 ? 0.6 : this.#spacecraft.size > MAX_LABEL_COUNT ? 1 : 1.7;
    this.#drawDots(idle, "muted", 1.5 * scale);
    this.#drawDots(waiting, "warning", 2.6 * scale);
    this.#setColor("success");
    for (const route of this.#routes) this.#drawLink(route, stations.get(route.station), this.#spacecraft.get(route.spacecraft), width);
    this.#setColor("info");
    for (const { x, y } of stations.values()) this.#context.fillRect(x - 3 * scale, y - 3 * scale, 6 * scale, 6 * scale);
    this.#drawDots(linked, "success", 3.4 * scale);
    this.#drawLabels({ success: linked, info: [...stations.values()], ...(this.#spacecraft.size <= MAX_LABEL_COUNT && { warning: waiting, muted: idle }) }, width);
  }

  /** @param {string} color */
  #setColor(color) {
    this.#context.fillStyle = this.#context.strokeStyle = getComputedStyle(document.documentElement).getPropertyValue(`--${color}`);
  }

  /** @param {{x: number, y: number}[]} points @param {string} color @param {number} radius */
  #drawDots(points, color, radius) {
    this.#setColor(color);
    for (const { x, y } of points) {
      this.#context.beginPath();
      this.#context.arc(x, y, radius, 0, 2 * Math.PI);
      this.#context.fill();
    }
  }

  /** @param {API.Route} route @param {Marker | undefined} station @param {Marker | undefined} spacecraft @param {number} width */
  #drawLink(route, station, spacecraft, width) {
    if (!station || !spacecraft) return;
    const context = this.#context;
    const wrapOffset = this.#frame.classList.contains("schematic") ? 0 : width * Math.round((station.x - spacecraft.x) / width);
    context.lineWidth = route.is_selected ? 2 : 1;
    context.setLineDash(route.is_selected ? [] : [3, 3]);
    context.beginPath();
    for (const offset of new Set([0, wrapOffset])) {
      context.moveTo(station.x - offset, station.y);
      context.lineTo(spacecraft.x + wrapOffset - offset, spacecraft.y);
    }
    context.stroke();
  }

  /** Omits a label that would overlap an earlier one. @param {Record<string, Marker[]>} markersByColor @param {number} width */
  #drawLabels(markersByColor, width) {
    /** @type {{left: number, right: number, y: number}[]} */
    const boxes = [];
    this.#context.setLineDash([]);
    this.#context.font = "10px system-ui, sans-serif";
    for (const [color, markers] of Object.entries(markersByColor)) {
      this.#setColor(color);
      Object.assign(this.#context, { strokeStyle: "#0d1624", lineWidth: 3, lineJoin: "round" });
      for (const { name, x, y } of markers.length <= MAX_LABEL_COUNT ? markers : []) {
        const textWidth = this.#context.measureText(name).width;
        const left = [x + 8, x - 8 - textWidth].find((candidate) => candidate > 0 && candidate + textWidth < width &&
          boxes.every((box) => Math.abs(box.y - y) > 11 || box.right < candidate || box.left > candidate + textWidth));
        if (left === undefined) continue;
        boxes.push({ left: Math.min(left, x - 4), right: Math.max(left + textWidth, x + 4), y });
        this.#context.strokeText(name, left, y + 3);
        this.#context.fillText(name, left, y + 3);
      }
    }
  }
}
