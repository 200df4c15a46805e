// Access to the HTTP API: the token, polling, and cluster time.

const TOKEN_KEY = "passvpn-token";
// With the poll interval, it stays under the 10 s in which an outage shows.
const REQUEST_TIMEOUT_MS = 7000;
export const POLL_INTERVAL_MS = 2000;

/** Emits "unauthenticated" when the token is refused, and "change" after each poll. */
export const connectionEvents = new EventTarget();

/** The error message of each poll whose latest request failed. @type {Map<symbol, string>} */
export const failures = new Map();

/** lacksLeader says that the latest status names a group without a leader. A station's lock then need not be a link that carries traffic. */
export const cluster = { lacksLeader: false };

let clockOffsetMs = performance.timeOrigin;

/** Returns cluster time in milliseconds, which does not depend on this machine's clock. */
export const getClusterTime = () => performance.now() + clockOffsetMs;

/** @param {string} time */
export function setClusterTime(time) {
  clockOffsetMs = Date.parse(time) - performance.now();
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? "";

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** @typedef {Record<string, string | number | undefined>} Query */

/** @param {string} path @param {Query} query @param {AbortSignal} signal */
async function fetchJSON(path, query, signal) {
  const entries = Object.entries(query).flatMap(([name, value]) => (value === undefined ? [] : [[name, String(value)]]));
  const response = await fetch(`v1/${path}?${new URLSearchParams(entries)}`, {
    headers: { Authorization: `Bearer ${getToken()}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const body = await response.json();
  if (body.code === "unauthenticated") connectionEvents.dispatchEvent(new Event("unauthenticated"));
  if (!response.ok) throw new Error(body.message);
  return body;
}

/**
 * Calls handleResponse with each response until signal aborts, and with undefined for each failed request, so that no view keeps
 * stale data. A hidden tab sends no requests.
 * @template Response
 * @param {AbortSignal} signal
 * @param {{path: string, getQuery?: () => Query, intervalMs?: number}} request
 * @param {(response: Response | undefined) => void} handleResponse
 */
export async function pollAPI(signal, { path, getQuery = () => ({}), intervalMs = POLL_INTERVAL_MS }, handleResponse) {
  const key = Symbol(path);
  signal.addEventListener("abort", () => failures.delete(key));
  while (!signal.aborted) {
    try {
      handleResponse(await fetchJSON(path, getQuery(), signal));
      failures.delete(key);
    } catch (error) {
      if (signal.aborted) return;
      failures.set(key, error instanceof Error ? error.message : String(error));
      handleResponse(undefined);
    }
    connectionEvents.dispatchEvent(new Event("change"));
    await new Promise((resolve) => setTimeout(resolve, failures.has(key) ? POLL_INTERVAL_MS : intervalMs));
    await new Promise(requestAnimationFrame);
  }
}
