// Finds and shows the latest records of a stream, or of one key in it.

import { ApiError, readRecords } from "./api.js";
import { createCode, createElement, createTable, createWhitespaceNotice, getInput } from "./dom.js";
import { UNKNOWN, formatCount, formatTime } from "./format.js";
import { Panel } from "./panel.js";
import { createBytes, createPayload } from "./payload.js";

const SHOWN_RECORD_COUNT = 20;
const SEARCH_TIMEOUT_MS = 10_000;

/** A search by key starts with so many offsets before each shard's end, and widens by the factor. */
const FIRST_WINDOW_SIZE = 4096;
const WINDOW_GROWTH_FACTOR = 8;

/**
 * @typedef {object} LatestRecords
 * @property {StoredRecord[]} records the newest first
 * @property {number} timeMs when the search began
 * @property {string | null} limitation why newer or further records may be missing
 * @property {string | null} key
 * @property {Offsets | null} endOffsets up to which the shards were read; null if a shard could not be read
 */

/**
 * Keeps the last records of each shard, from `startOffsets` up to `endOffsets`.
 * @param {string} stream
 * @param {string | null} key
 * @param {Offsets} startOffsets
 * @param {Offsets} endOffsets
 * @param {number} deadlineMs
 * @returns {Promise<{ records: StoredRecord[], unreadShards: string[] }>} only records of shards that were read whole
 */
async function readWindow(stream, key, startOffsets, endOffsets, deadlineMs) {
  /** @type {Map<number, StoredRecord[]>} */
  const recordsByShard = new Map();
  const offsets = { ...startOffsets };
  /** @type {string[]} */
  const unreadShards = [];
  while (Object.keys(offsets).length > 0 && Date.now() < deadlineMs) {
    const page = await readRecords(stream, { offsets, key: key === null ? null : { text: key } });
    for (const record of page.records) {
      recordsByShard.set(record.shard, [...(recordsByShard.get(record.shard) ?? []), record].slice(-SHOWN_RECORD_COUNT));
    }
    unreadShards.push(...page.unavailable_shards.map(String));
    for (const [shard, offset] of Object.entries(page.next_offsets)) {
      // A search token is not a number, so it never counts as the end.
      if (page.is_at_end || unreadShards.includes(shard) || Number(offset) >= Number(endOffsets[shard])) {
        delete offsets[shard];
      } else {
        offsets[shard] = offset;
      }
    }
  }
  unreadShards.push(...Object.keys(offsets));
  unreadShards.forEach((shard) => recordsByShard.delete(Number(shard)));
  return { records: selectNewest([...recordsByShard.values()]), unreadShards };
}

/**
 * Producers choose timestamps, so the sort key is the greatest one so far in the shard.
 * @param {StoredRecord[][]} shards each in log order
 */
function selectNewest(shards) {
  return shards
    .flatMap((records) => {
      let sortKey = -Infinity;
      return records.map((record) => ({ record, sortKey: (sortKey = Math.max(sortKey, record.timestamp_ms)) }));
    })
    .sort((a, b) => b.sortKey - a.sortKey || b.record.offset - a.record.offset)
    .slice(0, SHOWN_RECORD_COUNT)
    .map(({ record }) => record);
}

/**
 * @param {string} stream
 * @param {string | null} key
 * @returns {Promise<LatestRecords>}
 */
export async function fetchLatestRecords(stream, key) {
  const timeMs = Date.now();
  const ends = await readRecords(stream, { default_offset: -1 });
  const endOffsets = Object.entries(ends.next_offsets).filter(([shard]) => !ends.unavailable_shards.includes(+shard));
  /** @type {StoredRecord[]} */
  let records = [];
  for (let windowSize = FIRST_WINDOW_SIZE; ; windowSize *= WINDOW_GROWTH_FACTOR) {
    const startOffsets = endOffsets.map(([shard, end]) => [
      shard,
      key === null ? -1 - SHOWN_RECORD_COUNT : Math.max(0, Number(end) - windowSize),
    ]);
    const deadlineMs = timeMs + SEARCH_TIMEOUT_MS;
    const window = await readWindow(stream, key, Object.fromEntries(startOffsets), ends.next_offsets, deadlineMs);
    const unreadShards = ends.unavailable_shards.map(String);
    const limitations = [];
    if (window.unreadShards.length > 0 && windowSize > FIRST_WINDOW_SIZE) {
      const searchedCount = formatCount(windowSize / WINDOW_GROWTH_FACTOR);
      limitations.push(`Only the last ${searchedCount} offsets of each shard were searched.`);
    } else {
      records = window.records;
      unreadShards.push(...window.unreadShards);
    }
    if (unreadShards.length > 0) {
      limitations.push(`These shards could not be read: ${unreadShards.join(", ")}.`);
    }
    if (
      window.unreadShards.length > 0 ||
      records.length === SHOWN_RECORD_COUNT ||
      startOffsets.every(([, start]) => Number(start) <= 0)
    ) {
      const limitation = limitations.join(" ") || null;
      return { records, timeMs, limitation, key, endOffsets: unreadShards.length > 0 ? null : ends.next_offsets };
    }
  }
}

/**
 * Adds the records that follow `previous`. Returns null if a shard could not be read.
 * @param {string} stream
 * @param {LatestRecords} previous
 * @returns {Promise<LatestRecords | null>}
 */
async function fetchNewerRecords(stream, previous) {
  if (previous.endOffsets === null) {
    return null;
  }
  const timeMs = Date.now();
  const { next_offsets: endOffsets, unavailable_shards } = await readRecords(stream, { default_offset: -1 });
  if (unavailable_shards.length > 0) {
    return null;
  }
  /** @type {Offsets} */
  const startOffsets = {};
  for (const [shard, endOffset] of Object.entries(endOffsets)) {
    const startOffset = previous.endOffsets[shard] ?? 0;
    if (startOffset !== endOffset) {
      startOffsets[shard] = startOffset;
    }
  }
  const window = await readWindow(stream, previous.key, startOffsets, endOffsets, timeMs + SEARCH_TIMEOUT_MS);
  if (window.unreadShards.length > 0) {
    return null;
  }
  // The previous read may have passed its end offsets.
  const olderRecords = previous.records.filter(
    (older) => !window.records.some(({ shard, offset }) => shard === older.shard && offset === older.offset),
  );
  const records = [...window.records, ...olderRecords].slice(0, SHOWN_RECORD_COUNT);
  return { ...previous, records, timeMs, endOffsets };
}

/**
 * Returns a function that fetches the latest records, and on later calls reads only what was appended since.
 * @param {string} stream
 * @param {string} key
 */
export function createRecordPoller(stream, key) {
  /** @type {LatestRecords | null} */
  let latest = null;
  /** @type {ApiError | null} A request that is denied, or whose stream is absent, is not repeated. */
  let denial = null;
  return async () => {
    if (denial) {
      throw denial;
    }
    try {
      latest = (latest && (await fetchNewerRecords(stream, latest))) ?? (await fetchLatestRecords(stream, key));
      return latest;
    } catch (error) {
      denial = error instanceof ApiError && (error.status === 403 || error.status === 404) ? error : null;
      throw error;
    }
  };
}

/**
 * @param {LatestRecords} latest
 * @param {import("./dom.js").Column<StoredRecord>[]} columns
 */
export function describeLatestRecords({ records, timeMs, limitation, key }, columns) {
  const scope = records.length === SHOWN_RECORD_COUNT ? `The latest ${SHOWN_RECORD_COUNT}, as` : "As";
  return [
    createElement("p", "muted", `${scope} of ${formatTime(timeMs)}.`),
    ...(limitation ? [createElement("p", "notice degraded", `Incomplete. ${limitation}`)] : []),
    createTable(records, limitation ? "None found." : "None.", columns),
    records.length === 0 ? createWhitespaceNotice("key", key ?? "") : "",
  ];
}

/** @param {LatestRecords} latest */
export function describeRecords(latest) {
  return describeLatestRecords(latest, [
    { title: "Time", render: (r) => formatTime(r.timestamp_ms) },
    { title: "Record", render: (r) => createCode(`${r.shard}@${r.offset}`) },
    { title: "Topic or key", render: (r) => (r.topic === null && r.key ? createBytes(r.key) : createCode(r.topic ?? UNKNOWN)) },
    { title: "Payload", render: createPayload },
  ]);
}

export const recordsPanel = new Panel("records", describeRecords);

export function showStreamRecords() {
  const stream = getInput("records-stream").value;
  const key = getInput("records-key").value;
  recordsPanel.load(() => fetchLatestRecords(stream, key || null));
}
