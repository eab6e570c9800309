package io.onelog.replication.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;

/**
 * Entries, probes and commit points from one node's leaders to another node's followers.
 *
 * @param isCatchUp whether the entries are a catch-up chunk, sent on the bulk lane
 * @param isPaced whether the sender's round is paced, so that the sync may wait for other frames
 * @param roundTime the sender's round time at the start of the round, in nanoseconds
 * @param appends back to back, as {@link Append} lays them out
 */
@TypeId(200)
public record AppendFrame(boolean isCatchUp, boolean isPaced, long roundTime, ByteBuffer appends)
    implements Message {}
