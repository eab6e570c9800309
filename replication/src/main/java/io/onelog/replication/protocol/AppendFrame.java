package io.onelog.replication.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;

/**
 * Entries, probes and commit points from one node's leaders to another node's followers.
 *
 * @param isCatchUp whether the entries are a catch-up chunk, sent on the bulk lane
 * @param appends back to back, as {@link Append} lays them out
 */
@TypeId(200)
public record AppendFrame(boolean isCatchUp, ByteBuffer appends) implements Message {}
