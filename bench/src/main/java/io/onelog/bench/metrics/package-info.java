/**
 * Counters, latency histograms, process usage and the clock of one worker. Load threads record; the
 * worker's control thread takes one sample per second.
 */
@NullMarked
package io.onelog.bench.metrics;

import org.jspecify.annotations.NullMarked;
