package io.onelog.metadata.clock;

import java.util.Collection;
import java.util.List;

/**
 * The unexpired samples of one update.
 *
 * @param peers those of all other nodes
 * @param references those of the other time sources, and of other nodes that have agreed
 * @param votes those of the {@code sources}, which may include {@code own}
 */
record ClockSamples(
    ClockSample own,
    Collection<ClockSample> peers,
    List<ClockSample> references,
    TimeSources sources,
    List<ClockSample> votes) {}
