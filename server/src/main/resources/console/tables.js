// The tables of catch-up progress, nodes, streams, shards and groups.

import {
  clearSelection,
  createCode,
  createElement,
  createPill,
  createTable,
  getElement,
  getInput,
  updateElement,
  updateOptions,
} from "./dom.js";
import { UNKNOWN, formatBytes, formatCount, formatDuration } from "./format.js";

const SHARD_STATES = ["ok", "under_replicated", "unwritable", "leaderless"];
const MAX_SHARD_CELLS = 256;

/** @type {Shard[]} */
let latestShards = [];

getElement("shard-selection").addEventListener("change", () => {
  clearSelection("shards");
  renderShards();
});
getElement("shard-legend").append(
  ...SHARD_STATES.map((s) => createElement("span", "", createElement("span", `cell ${s}`), s.replace("_", " "))),
);

/**
 * @param {Overview} overview
 * @param {Map<number, number>} coresByNode
 */
export function renderTables(overview, coresByNode) {
  latestShards = overview.shards;
  renderCatchUp(overview.catch_up);
  renderNodes(overview.nodes, coresByNode);
  renderStreams(overview.streams);
  renderSelections(overview.streams);
  renderShards();
  renderGroups(overview.groups);
}

export function clearTables() {
  latestShards = [];
  ["catch-up", "nodes", "streams", "shards", "groups"].forEach((id) => updateElement(id));
  ["shard-selection", "records-stream", "device-stream"].forEach((id) => updateOptions(id, []));
}

/** @param {CatchUp} catchUp */
function createProgress(catchUp) {
  const fraction = 1 - catchUp.remaining_bytes / Math.max(1, catchUp.total_bytes);
  const bar = document.createElement("progress");
  bar.value = fraction;
  return createElement("span", "", bar, `${Math.floor(100 * fraction)}%`);
}

/** @param {CatchUp[]} nodes */
function renderCatchUp(nodes) {
  getElement("catch-up-section").hidden = nodes.length === 0;
  const table = createTable(nodes, "", [
    { title: "Node", render: (c) => String(c.node) },
    { title: "Progress", render: createProgress },
    { title: "Shards out of sync", isNumber: true, render: (c) => formatCount(c.shard_count) },
    { title: "Remaining", isNumber: true, render: (c) => formatBytes(c.remaining_bytes) },
    {
      title: "Gain per second",
      isNumber: true,
      render: (c) => formatBytes(c.bytes_per_second === null ? null : Math.max(0, c.bytes_per_second)),
    },
    {
      title: "Finishes in",
      isNumber: true,
      render: (c) => formatDuration(c.remaining_seconds === null ? null : 1000 * c.remaining_seconds),
    },
  ]);
  updateElement("catch-up", table);
}

/**
 * @param {ClusterNode[]} nodes
 * @param {Map<number, number>} coresByNode
 */
function renderNodes(nodes, coresByNode) {
  const formatRole = (/** @type {ClusterNode} */ node, /** @type {string} */ role) =>
    role === "controller" && node.is_controller ? "controller (leader)" : role;
  const table = createTable(nodes, "No node has registered.", [
    { title: "Node", render: (n) => String(n.id) },
    { title: "State", render: (n) => createPill(n.state === "up" && n.is_demoted ? "demoted" : n.state) },
    { title: "Roles", render: (n) => n.roles.map((role) => formatRole(n, role)).join(", ") },
    { title: "Address", render: (n) => createCode(n.cluster_address) },
    { title: "Rack", render: (n) => n.rack || UNKNOWN },
    { title: "Devices", isNumber: true, render: (n) => formatCount(n.load?.mqtt_connections ?? null) },
    { title: "Leaders", isNumber: true, render: (n) => formatCount(n.leader_count) },
    { title: "Replicas", isNumber: true, render: (n) => formatCount(n.replica_count) },
    { title: "Stored", isNumber: true, render: (n) => formatBytes(n.stored_bytes) },
    {
      title: "Disk free",
      isNumber: true,
      render: (n) => formatBytes(n.load?.disk_total_bytes ? n.load.disk_free_bytes : null),
    },
    { title: "Cores", isNumber: true, render: (n) => coresByNode.get(n.id)?.toFixed(2) ?? UNKNOWN },
    { title: "Uptime", isNumber: true, render: (n) => formatDuration(n.load?.uptime_ms ?? null) },
    { title: "Build", render: (n) => createCode(n.build || UNKNOWN) },
  ]);
  updateElement("nodes", table);
}

/** @param {Stream} stream */
function createShardCells(stream) {
  const shards = latestShards.filter((shard) => shard.stream === stream.name);
  if (shards.length > MAX_SHARD_CELLS) {
    return `${formatCount(shards.filter((shard) => shard.state === "ok").length)} of ${formatCount(shards.length)} ok`;
  }
  const cells = shards.map((shard) =>
    Object.assign(createElement("span", `cell ${shard.state}`), { title: `Shard ${shard.index}: ${shard.state}` }),
  );
  return createElement("div", "cells", ...cells);
}

/** @param {Stream[]} streams */
function renderStreams(streams) {
  const table = createTable(streams, "There are no streams.", [
    { title: "Stream", render: (s) => createCode(s.name) },
    { title: "State", render: (s) => createPill(s.state) },
    { title: "MQTT topics", render: (s) => createCode(s.template) },
    { title: "Shards", render: createShardCells },
    { title: "Records", isNumber: true, render: (s) => formatCount(s.record_count) },
    { title: "Size", isNumber: true, render: (s) => formatBytes(s.size_bytes) },
  ]);
  updateElement("streams", table);
}

/** @param {Stream[]} streams */
function renderSelections(streams) {
  const shardStreams = ["", ...new Set(latestShards.map((shard) => shard.stream))];
  updateOptions("shard-selection", shardStreams, (name) => (name ? `of ${name}` : "with a problem"));
  // Most devices write to the stream readings, so it is the first choice.
  const names = streams.map((stream) => stream.name).sort((a, b) => Number(b === "readings") - Number(a === "readings"));
  updateOptions("records-stream", names);
  updateOptions("device-stream", names);
}

/** @param {Shard} shard */
function formatNotes(shard) {
  const lags = shard.lagging.map(({ node, lag_bytes }) =>
    lag_bytes === null ? `node ${node} out of sync` : `node ${node} behind by ${formatBytes(lag_bytes)}`,
  );
  return [...lags, ...(shard.retention_hold ? ["retention held"] : [])].join("; ");
}

function renderShards() {
  const stream = getInput("shard-selection").value;
  const shards = latestShards.filter((shard) => (stream ? shard.stream === stream : shard.state !== "ok"));
  const table = createTable(shards, "Every shard has a leader, and all its replicas are in sync.", [
    { title: "Shard", render: (s) => createCode(`${s.stream}/${s.index}`) },
    { title: "State", render: (s) => createPill(s.state) },
    { title: "Leader", render: (s) => String(s.leader ?? UNKNOWN) },
    { title: "Replicas", render: (s) => s.replicas.join(", ") },
    { title: "In sync", render: (s) => s.isr.join(", ") },
    { title: "Notes", render: formatNotes },
    { title: "Start offset", isNumber: true, render: (s) => formatCount(s.start_offset) },
    { title: "End offset", isNumber: true, render: (s) => formatCount(s.end_offset) },
    { title: "Size", isNumber: true, render: (s) => formatBytes(s.size_bytes) },
  ]);
  updateElement("shards", table);
}

/** @param {Overview["groups"]} listing */
function renderGroups(listing) {
  const groups = [...(listing?.groups ?? [])].sort((a, b) => a.id.localeCompare(b.id));
  const table = createTable(groups, listing ? "There are no consumer groups." : "No storage node answered.", [
    { title: "Group", render: (g) => createCode(g.id) },
    { title: "Streams", render: (g) => createElement("span", "names", ...g.streams.map(createCode)) },
    { title: "", render: (g) => (g.held_records > 0 ? createPill("holds_retention") : "") },
    { title: "Members", isNumber: true, render: (g) => formatCount(g.members.length) },
    { title: "Lag", isNumber: true, render: (g) => formatCount(g.lag) },
    { title: "Expired records held", isNumber: true, render: (g) => formatCount(g.held_records) },
  ]);
  updateElement("groups", table);
}
