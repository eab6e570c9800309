// The lookup of one device's session.

import { fetchSession } from "./api.js";
import { createCode, createElement, createPill, createTable, getInput, updateElement } from "./dom.js";
import { UNKNOWN, formatCount, formatDuration, formatTime } from "./format.js";

const MAX_PAYLOAD_CHARACTERS = 200;

/** Numbers the lookups, so that a slow answer does not replace a later one. */
let lookupCount = 0;

/** @type {string | null} The client id to refresh; null while a lookup runs. */
let shownClientId = null;

export function lookUpDevice() {
  return showDevice(getInput("client-id").value);
}

export function refreshDevice() {
  if (shownClientId !== null) {
    void showDevice(shownClientId);
  }
}

export function forgetDevice() {
  shownClientId = null;
  lookupCount++;
}

/** @param {string} clientId */
async function showDevice(clientId) {
  shownClientId = null;
  const lookupNumber = ++lookupCount;
  const content = await fetchSession(clientId).then(describeSession, (error) => [
    createElement("p", "error", error.message),
  ]);
  if (lookupNumber === lookupCount) {
    shownClientId = clientId;
    updateElement("device", ...content);
  }
}

/** @param {PendingMessage} message */
function formatPayload({ record }) {
  if (!record?.value) {
    return UNKNOWN;
  }
  const text = record.value.text ?? `base64:${record.value.base64}`;
  return createCode(text.length > MAX_PAYLOAD_CHARACTERS ? `${text.slice(0, MAX_PAYLOAD_CHARACTERS)}…` : text);
}

/** @param {Session} session */
function describeSession(session) {
  /** @type {[string, import("./dom.js").Content][]} */
  const facts = [
    ["Client id", createCode(session.client_id)],
    ["State", createPill(session.is_connected ? "connected" : "disconnected")],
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
    createTable(session.pending, "None.", [
      { title: "State", render: (m) => createPill(m.state) },
      { title: "Time", render: (m) => formatTime(m.record?.timestamp_ms ?? null) },
      { title: "Topic", render: (m) => createCode(m.record?.topic ?? UNKNOWN) },
      { title: "Payload", render: formatPayload },
      { title: "Record", render: (m) => createCode(`${m.stream}/${m.shard}@${m.offset}`) },
      { title: "QoS", isNumber: true, render: (m) => String(m.qos) },
    ]),
  ];
}
