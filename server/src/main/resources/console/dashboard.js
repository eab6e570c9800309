// The health, tiles and charts at the top of the page.

import { Chart } from "./chart.js";
import { createElement, createPill, getElement, updateElement } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration } from "./format.js";
import { computeRates } from "./rates.js";
import { renderTables } from "./tables.js";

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

  document.title = `Onelog: ${health.status}`;
  updateElement("health", createPill(health.status));
  updateElement("cluster-name", `Cluster ${health.cluster_id}, via node ${health.answered_by}`);
  const findings = [...health.problems, ...health.warnings];
  updateElement("problems", ...findings.map((p) => createElement("p", `notice ${p.severity}`, p.message)));
  const tiles = [
    ["Nodes up", `${nodes.filter((node) => node.state === "up").length} of ${nodes.length}`],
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
