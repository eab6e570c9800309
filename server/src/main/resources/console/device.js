// One device: its session and its latest events, which are kept current, and its latest records.

import { ApiError, STALE_AFTER_MS, fetchSession } from "./api.js";
import { createButton, createCode, createElement, createPill, createTable, getElement, getInput } from "./dom.js";
import { describeConnections, describeOutcomes } from "./events.js";
import { UNKNOWN, formatCount, formatDuration, formatTime } from "./format.js";
import { Panel } from "./panel.js";
import { createPayload } from "./payload.js";
import { createRecordPoller, describeRecords, fetchLatestRecords } from "./records.js";

/** The API lists so many pending messages at a time. */
const PENDING_PAGE_SIZE = 20;

/** @typedef {{ session: Session, startIndex: number }} SessionResult */

export const sessionPanel = new Panel("device", describeSession, STALE_AFTER_MS);
const connectionsPanel = new Panel("device-connections", describeConnections);
const outcomesPanel = new Panel("device-outcomes", describeOutcomes);
const recordsPanel = new Panel("device-records", describeRecords);

let shownClientId = "";

/**
 * A client id may begin or end with whitespace, so that is removed only if `text` names no session.
 * @param {string} text
 */
export function lookUpDevice(text) {
  showDevice(text, text.trim() === text ? "" : text.trim());
}

/**
 * @param {string} clientId
 * @param {string} fallbackId unless empty, it is shown instead if the first request finds no session
 */
export function showDevice(clientId, fallbackId = "") {
  shownClientId = clientId;
  getElement("device-trimmed").hidden = true;
  getInput("client-id").value = clientId;
  getElement("device-history").hidden = false;
  loadSession(0, fallbackId);
  loadHistory();
  getElement("device-section").scrollIntoView();
}

export function loadHistory() {
  const clientId = shownClientId;
  const stream = getInput("device-stream").value;
  connectionsPanel.load(createRecordPoller("onelog.presence", clientId));
  outcomesPanel.load(createRecordPoller("onelog.deliveries", clientId));
  recordsPanel.load(() => fetchLatestRecords(stream, clientId));
}

/** A command that leaves the session's pending ones must appear among the outcomes. */
export function refreshDevice() {
  [sessionPanel, connectionsPanel, outcomesPanel].forEach((panel) => panel.refresh());
}

export function clearDevice() {
  shownClientId = "";
  getElement("device-trimmed").hidden = true;
  getElement("device-history").hidden = true;
  [sessionPanel, connectionsPanel, outcomesPanel, recordsPanel].forEach((panel) => panel.clear());
}

/**
 * @param {number} startIndex of the first pending message to show
 * @param {string} fallbackId as for `showDevice`
 */
function loadSession(startIndex, fallbackId = "") {
  const clientId = shownClientId;
  sessionPanel.load(async () => {
    let session = await fetchSession(clientId, startIndex).catch((error) => {
      const isAbsent = error instanceof ApiError && (error.status === 404 || error.status === 403);
      if (isAbsent && fallbackId && clientId === shownClientId) {
        showDevice(fallbackId);
        getElement("device-trimmed").hidden = false;
      }
      throw error;
    });
    fallbackId = "";
    // The device may have acknowledged the messages of this page.
    if (startIndex > 0 && session.pending.length === 0) {
      startIndex = 0;
      session = await fetchSession(clientId, startIndex);
    }
    return { session, startIndex };
  });
}

/** @param {SessionResult} result */
function createPendingPager({ session, startIndex }) {
  const endIndex = startIndex + session.pending.length;
  if (session.pending.length === session.pending_count) {
    return "";
  }
  const position = `Showing ${startIndex + 1} to ${endIndex} of ${formatCount(session.pending_count)}, the oldest first.`;
  const pager = createElement("div", "toolbar", createElement("span", "muted", position));
  if (startIndex > 0) {
    pager.append(createButton("secondary", "Older", () => loadSession(startIndex - PENDING_PAGE_SIZE)));
  }
  if (endIndex < session.pending_count) {
    pager.append(createButton("secondary", "Newer", () => loadSession(endIndex)));
  }
  return pager;
}

/** @param {Session} session */
function getState(session) {
  if (!session.is_connected) {
    return "disconnected";
  }
  return session.gateway_node === null ? "gateway_out_of_contact" : "connected";
}

/**
 * @param {SessionResult} result
 * @param {boolean} isStale
 * @returns {import("./dom.js").Content[]}
 */
function describeSession(result, isStale) {
  const { session } = result;
  /** @type {[string, import("./dom.js").Content][]} */
  const facts = [
    ["Client id", createCode(session.client_id)],
    ["State", createPill(isStale ? "unknown" : getState(session))],
    ["Principal", createCode(session.principal)],
    ["Stored credential", session.credential],
    ["Gateway node", String(session.gateway_node ?? UNKNOWN)],
    ["Last connect", formatTime(session.connected_at_ms)],
    ["Disconnected at", formatTime(session.disconnected_at_ms)],
    ["Session expiry", formatDuration(1000 * session.expiry_seconds)],
    ["Will topic", session.will_topic === null ? UNKNOWN : createCode(session.will_topic)],
    ["Dropped as expired", formatCount(session.expired_count)],
  ];
  const backlogNote = session.backlog.length > 0 ? ", and more may wait in the log" : "";
  return [
    isStale ? createElement("p", "notice unavailable", "This session is out of date; retrying.") : "",
    createElement(
      "dl",
      "",
      ...facts.map(([name, value]) =>
        createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
      ),
    ),
    createElement("h3", "", "Subscriptions"),
    createTable(session.subscriptions, "None.", [
      { title: "Filter", render: (s) => createCode(s.filter) },
      { title: "QoS", isNumber: true, render: (s) => String(s.qos) },
    ]),
    createElement("h3", "", `Pending commands: ${formatCount(session.pending_count)}${backlogNote}`),
    createPendingPager(result),
    createTable(session.pending, session.backlog.length > 0 ? "None in the inbox." : "None.", [
      { title: "State", render: (m) => createPill(m.state) },
      { title: "Time", render: (m) => formatTime(m.record?.timestamp_ms ?? null) },
      { title: "Topic", render: (m) => createCode(m.record?.topic ?? UNKNOWN) },
      { title: "Payload", render: (m) => createPayload(m.record) },
      { title: "Record", render: (m) => createCode(`${m.stream}/${m.shard}@${m.offset}`) },
      { title: "QoS", isNumber: true, render: (m) => String(m.qos) },
    ]),
  ];
}
