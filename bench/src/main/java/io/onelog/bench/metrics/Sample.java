package io.onelog.bench.metrics;

import java.util.Map;

/**
 * One worker's measurements of one second of the run.
 *
 * @param second 0 for the first second of the warm-up
 * @param counts the events during that second
 * @param histograms the latencies that ended in that second, from {@link Histograms#encode}
 */
public record Sample(
    int second, Map<Counter, Long> counts, Map<Latency, String> histograms, Usage usage) {}
