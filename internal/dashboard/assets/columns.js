// Columns and cells that several tables share.
import { createBadge, createElement, createSpacecraftLink } from "./dom.js";
import { formatArrival, formatBytes, formatRemainingTime } from "./format.js";

/** @typedef {{spacecraft: string}} SpacecraftRow */

export const SPACECRAFT_COLUMN = {
  getKey: (/** @type {SpacecraftRow} */ row) => row.spacecraft,
  render: (/** @type {SpacecraftRow} */ row) => createSpacecraftLink(row.spacecraft),
};

/** @template Row @param {(row: Row) => number | undefined} getBytes Returns undefined if the count is unknown. */
export const createBytesColumn = (getBytes) => ({
  getKey: (/** @type {Row} */ row) => getBytes(row) ?? 0,
  render: (/** @type {Row} */ row) => formatBytes(getBytes(row)),
});

/** @template Row @param {(row: Row) => string | null | undefined} getTime */
export const createArrivalColumn = (getTime) => ({
  getKey: (/** @type {Row} */ row) => Date.parse(getTime(row) ?? "") || Infinity,
  render: (/** @type {Row} */ row) => formatArrival(getTime(row)),
});

/** @template Row @param {(row: Row) => string} getText */
export const createWrappedColumn = (getText) => ({
  getKey: getText,
  render: (/** @type {Row} */ row) => createElement("div", { class: "wrapped" }, getText(row)),
});

/** @param {API.Spool[]} [spools] */
export const createSpoolBadges = (spools = []) => createElement("span", {}, ...spools.map((spool) =>
  createBadge(`${formatBytes(spool.staged_bytes)} at ${spool.station}${spool.is_cut_off ? ", no backhaul" : ""}`, spool.is_cut_off ? "warning" : "info")));

/** @param {API.Recording} recording */
export const formatRecorder = (recording) => `at ${recording.recorder}, ` +
  (recording.is_cut_off ? "no backhaul since that report" : recording.estimated_handover ? `handed over in ${formatRemainingTime(recording.estimated_handover)}` : "being handed over");

/** @param {API.Recording[]} [recordings] */
export const createRecordingBadges = (recordings = []) => createElement("span", {}, ...recordings.map((recording) =>
  createBadge(`${formatBytes(recording.bytes)} ${formatRecorder(recording)}`, recording.is_cut_off ? "warning" : "info")));
