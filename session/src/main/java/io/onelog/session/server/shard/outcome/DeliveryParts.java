package io.onelog.session.server.shard.outcome;

import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.delivery.Dispatcher;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.retention.ExpirySweeper;

/** The parts of a leader through which outcomes are found. */
public record DeliveryParts(
    StreamCursors cursors, Dispatcher dispatcher, ExpirySweeper sweeper, MemoryAdmission memory) {}
