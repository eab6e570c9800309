// The tables of a device's connections and command outcomes.

import { createCode, createPill } from "./dom.js";
import { UNKNOWN, formatDuration, formatTime } from "./format.js";
import { createBytes } from "./payload.js";
import { describeLatestRecords } from "./records.js";

/**
 * @param {string} title
 * @param {(event: DeviceEvent) => import("./dom.js").Content | undefined} render
 * @returns {import("./dom.js").Column<StoredRecord>}
 */
function createColumn(title, render) {
  return { title, render: (record) => render(parseEvent(record)) ?? UNKNOWN };
}

/**
 * A user's older stream may have the name of an event stream, and then holds anything.
 * @param {StoredRecord} record
 * @returns {DeviceEvent}
 */
function parseEvent(record) {
  try {
    return JSON.parse(record.value?.text ?? "") ?? {};
  } catch {
    return {};
  }
}

const TIME_COLUMN = createColumn("Time", (e) => formatTime(e.time_ms ?? null));

/** @param {DeviceEvent} event */
function formatReason({ reason, reason_code: code }) {
  return reason && `${reason.replaceAll("_", " ")}${code ? ` (0x${code.toString(16)})` : ""}`;
}

/** @param {import("./records.js").LatestRecords} latest */
export function describeConnections(latest) {
  return describeLatestRecords(latest, [
    TIME_COLUMN,
    createColumn("Event", (e) => e.event && createPill(e.event)),
    createColumn("Reason", formatReason),
    createColumn("Gateway node", (e) => e.gateway?.toString()),
    createColumn("Connection", (e) => e.connection_id && createCode(e.connection_id)),
  ]);
}

/** @param {import("./records.js").LatestRecords} latest */
export function describeOutcomes(latest) {
  return describeLatestRecords(latest, [
    TIME_COLUMN,
    createColumn("Outcome", (e) => e.outcome && createPill(e.outcome)),
    createColumn("Reason", formatReason),
    createColumn(
      "Command",
      (e) => e.stream && createCode(`${e.stream}/${e.shard}@${e.offset}${e.end_offset ? ` up to ${e.end_offset}` : ""}`),
    ),
    createColumn("Correlation data", (e) => (e.correlation_data ? createBytes(e.correlation_data) : UNKNOWN)),
    createColumn("After", (e) =>
      formatDuration(e.time_ms && e.published_at_ms ? Math.max(0, e.time_ms - e.published_at_ms) : null),
    ),
  ]);
}
