// Derives the cluster's rates and latencies from two overviews, whose counters are cumulative.

/** An average over a longer time, as after a pause of the polls, is not the present rate. */
const MAX_INTERVAL_MS = 10_000;

/**
 * Returns the latency below which `fraction` of the samples lie, interpolated within its bucket.
 * @param {number[]} counts the samples per bucket; the last bucket has no upper bound
 * @param {number[]} bounds
 * @param {number} fraction
 */
export function computePercentile(counts, bounds, fraction) {
  let remainingCount = fraction * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && remainingCount <= count) {
      const lower = bounds[index - 1] ?? 0;
      return lower + (((bounds[index] ?? lower) - lower) * remainingCount) / count;
    }
    remainingCount -= count;
  }
  return null;
}

/**
 * A total is null unless every node that is not dead has a report in both overviews, from the same boot.
 * @param {Overview} previous
 * @param {Overview} current
 */
export function computeRates(previous, current) {
  const pairs = current.nodes.flatMap(({ id, incarnation, load: after }) => {
    const before = previous.nodes.find((node) => node.id === id && node.incarnation === incarnation)?.load;
    const intervalMs = before && after ? after.uptime_ms - before.uptime_ms : 0;
    return before && after && intervalMs > 0 && intervalMs < MAX_INTERVAL_MS ? [{ id, before, after }] : [];
  });
  const isComplete = pairs.length === current.nodes.filter((node) => node.state !== "dead").length;
  /** @type {(pair: {before: Load, after: Load}, name: CounterName) => number} */
  const computeRate = ({ before, after }, name) =>
    (1000 * (after[name] - before[name])) / (after.uptime_ms - before.uptime_ms);
  const sumRates = (/** @type {CounterName} */ name) =>
    isComplete ? pairs.reduce((sum, pair) => sum + computeRate(pair, name), 0) : null;
  const bounds = current.latency_bounds_ms;
  const computeLatencies = (/** @type {HistogramName} */ name) => {
    const counts = [...bounds, Infinity].map((_, index) =>
      pairs.reduce((sum, { before, after }) => sum + Math.max(0, after[name][index] - before[name][index]), 0),
    );
    return [0.5, 0.99].map((fraction) => (isComplete ? computePercentile(counts, bounds, fraction) : null));
  };
  const cpuMillis = sumRates("cpu_ms");
  return {
    publishes: sumRates("mqtt_publishes"),
    appends: sumRates("appended_records"),
    deliveries: sumRates("mqtt_deliveries"),
    producedBytes: sumRates("kafka_produced_bytes"),
    fetchedBytes: sumRates("kafka_fetched_bytes"),
    cores: cpuMillis === null ? null : cpuMillis / 1000,
    coresByNode: new Map(pairs.map((pair) => [pair.id, computeRate(pair, "cpu_ms") / 1000])),
    acknowledgmentMs: computeLatencies("acknowledgment_latency_counts"),
    deliveryMs: computeLatencies("delivery_latency_counts"),
  };
}
