// The health, tiles and charts at the top of the page.

import { Chart } from "./chart.js";
import { createElement, createPill, getElement, updateElement } from "./dom.js";
import { UNKNOWN, formatBytes, formatCompact, formatCount, formatDuration } from "./format.js";
import { computeRates } from "./rates.js";
import { clearTables, renderTables } from "./tables.js";

const PERCENTILES = ["Median", "99th percentile"];

const charts = {
  messages: new Chart("Messages per second", ["MQTT in", "Appended", "MQTT out"], formatCompact),
  acknowledgment: new Chart("Acknowledgment latency", PERCENTILES, formatDuration),
  delivery: new Chart("Command latency", PERCENTILES, formatDuration),
  kafka: new Chart("Kafka bytes per second", ["Produced", "Fetched"], formatBytes, true),
  lag: new Chart("Waiting messages", ["Greatest group lag", "Pending commands"], formatCompact),
  connections: new Chart("Connections", ["MQTT", "Kafka"], formatCompact),
};
getElement("charts").append(...Object.values(charts).map((chart) => chart.element));

/** @type {Overview | null} */
let previousOverview = null;

/** Removes everything that the dashboard has shown. */
export function clearDashboard() {
  previousOverview = null;
  document.title = "Onelog";
  getElement("health").replaceChildren();
  ["cluster-name", "problems", "tiles"].forEach((id) => updateElement(id));
  Object.values(charts).forEach((chart) => chart.clearPoints());
  clearTables();
}

/** @param {string} status */
export function showHealth(status) {
  document.title = status === "unknown" ? "Onelog" : `Onelog: ${status}`;
  getElement("health").replaceChildren(createPill(status));
}

/**
 * A node that reaches no other one cannot tell their failure from its own isolation.
 * @param {Overview} overview
 */
function isIsolated({ health, nodes }) {
  const peers = nodes.filter((node) => node.id !== health.answered_by);
  return peers.some((node) => node.state === "unreachable") && !peers.some((node) => node.state === "up");
}

/** @param {Overview} overview */
function renderHealth(overview) {
  const { status, answered_by: nodeId, problems, warnings } = overview.health;
  const notices = [
    ...problems.map((problem) => createElement("p", `notice ${problem.severity}`, problem.message)),
    // The severity of a warning is "healthy", because it does not lower the status.
    ...warnings.map((warning) => createElement("p", "notice warning", `Warning: ${warning.message}`)),
  ];
  if (!isIsolated(overview)) {
    showHealth(status);
    updateElement("problems", ...notices);
    return;
  }
  showHealth("unknown");
  const explanation =
    `Node ${nodeId} reaches no other node: it is cut off, it has just resumed, or the others are down. ` +
    "This page shows only its view; compare it with the console of another node.";
  updateElement(
    "problems",
    createElement("p", "notice unavailable", explanation),
    createElement("details", "", createElement("summary", "", `What node ${nodeId} reports`), ...notices),
  );
}

/** @param {Overview} overview */
export function renderDashboard(overview) {
  const { health, nodes } = overview;
  const rates = computeRates(previousOverview ?? overview, overview);
  previousOverview = overview;
  const sumGauges = (/** @type {GaugeName} */ name) =>
    nodes.some((node) => node.state === "unreachable")
      ? null
      : nodes.reduce((sum, node) => sum + (node.load?.[name] ?? 0), 0);
  const lags = overview.groups?.groups.map((group) => group.lag) ?? [null];
  const greatestLag = lags.reduce((max, lag) => (max === null || lag === null ? null : Math.max(max, lag)), 0);

  renderHealth(overview);
  updateElement("cluster-name", `Cluster ${health.cluster_id}, via node ${health.answered_by}`);
  const upCount = nodes.filter((node) => node.state === "up").length;
  const tiles = [
    ["Nodes up", `${isIsolated(overview) ? UNKNOWN : upCount} of ${nodes.length}`],
    ["Connected devices", formatCount(sumGauges("mqtt_connections"))],
    ["Records per second", formatCount(rates.appends)],
    ["Acknowledgment p99", formatDuration(rates.acknowledgmentMs[1])],
    ["Command p99", formatDuration(rates.deliveryMs[1])],
    ["CPU cores in use", formatCompact(rates.cores)],
  ];
  updateElement(
    "tiles",
    ...tiles.map(([name, value]) =>
      createElement("div", "card tile", createElement("span", "muted", name), createElement("strong", "", value)),
    ),
  );

  const nowMs = Date.now();
  charts.messages.addPoint(nowMs, [rates.publishes, rates.appends, rates.deliveries]);
  charts.acknowledgment.addPoint(nowMs, rates.acknowledgmentMs);
  charts.delivery.addPoint(nowMs, rates.deliveryMs);
  charts.kafka.addPoint(nowMs, [rates.producedBytes, rates.fetchedBytes]);
  charts.lag.addPoint(nowMs, [greatestLag, sumGauges("pending_deliveries")]);
  charts.connections.addPoint(nowMs, [sumGauges("mqtt_connections"), sumGauges("kafka_connections")]);
  renderTables(overview, rates.coresByNode);
}
