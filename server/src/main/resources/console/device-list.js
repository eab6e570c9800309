// The filtered list of devices, a page at a time.

import { fetchSessions } from "./api.js";
import { showDevice } from "./device.js";
import { createButton, createCode, createElement, createPill, createTable, createWhitespaceNotice, getInput } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { Panel } from "./panel.js";

const PAGE_SIZE = 50;
const SEARCH_TIMEOUT_MS = 10_000;

/**
 * @typedef {object} DevicePage
 * @property {Record<string, string>} filter the API's query parameters
 * @property {string[]} cursors the `after` of each page up to this one
 * @property {SessionPage} page
 * @property {number} timeMs when the search began
 */

export const deviceListPanel = new Panel("devices", describePage);

export function listDevices() {
  /** @type {Record<string, string>} */
  const filter = { prefix: getInput("device-prefix").value };
  const state = getInput("device-state").value;
  if (state) {
    filter.is_connected = String(state === "online");
  }
  if (Number(state) > 0) {
    filter.offline_since_ms = String(Date.now() - 1000 * Number(state));
  }
  if (getInput("device-pending").checked) {
    filter.has_pending = "true";
  }
  loadPage(filter, [""]);
}

/**
 * @param {Record<string, string>} filter
 * @param {string[]} cursors
 */
function loadPage(filter, cursors) {
  deviceListPanel.load(async () => {
    const timeMs = Date.now();
    /** @type {SessionPage} */
    const page = { sessions: [], next_after: cursors.at(-1) ?? "" };
    // A filter that selects little gives short or empty pages before the end.
    while (page.next_after !== null && page.sessions.length < PAGE_SIZE && Date.now() - timeMs < SEARCH_TIMEOUT_MS) {
      const limit = String(PAGE_SIZE - page.sessions.length);
      const part = await fetchSessions({ ...filter, after: page.next_after, limit });
      page.sessions.push(...part.sessions);
      page.next_after = part.next_after;
    }
    return { filter, cursors, page, timeMs };
  });
}

/** @param {SessionPage["sessions"][number]} session */
function getState({ is_connected: isConnected, is_gateway_in_contact: isGatewayInContact }) {
  if (!isConnected) {
    return "disconnected";
  }
  if (isGatewayInContact === null) {
    return "unconfirmed";
  }
  return isGatewayInContact ? "connected" : "gateway_out_of_contact";
}

/**
 * @param {DevicePage} devicePage
 * @returns {import("./dom.js").Content[]}
 */
function describePage({ filter, cursors, page: { sessions, next_after: nextAfter }, timeMs }) {
  const emptyText = cursors.length === 1 && nextAfter === null ? "No device matches." : "None on this page.";
  const table = createTable(sessions, emptyText, [
    { title: "Device", render: (s) => createButton("link", createCode(s.client_id), () => showDevice(s.client_id)) },
    { title: "State", render: (s) => createPill(getState(s)) },
    { title: "Since", render: (s) => formatTime(s.disconnected_at_ms ?? s.connected_at_ms) },
    {
      title: "Pending commands",
      isNumber: true,
      render: (s) => `${formatCount(s.pending_count)}${s.has_backlog ? ", and more may wait" : ""}`,
    },
  ]);
  const position = `Page ${cursors.length}, ${nextAfter === null ? "the last" : "and the list continues"}`;
  const toolbar = createElement("div", "toolbar", createElement("span", "muted", `${position}. As of ${formatTime(timeMs)}.`));
  if (cursors.length > 1) {
    toolbar.append(createButton("secondary", "Previous page", () => loadPage(filter, cursors.slice(0, -1))));
  }
  if (nextAfter !== null) {
    toolbar.append(createButton("secondary", "Next page", () => loadPage(filter, [...cursors, nextAfter])));
  }
  const notice = sessions.length === 0 ? createWhitespaceNotice("prefix", filter.prefix) : "";
  return [toolbar, createElement("div", "scroll", table), notice];
}
