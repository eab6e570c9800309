package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;

/**
 * The leaders' answers to shard batches of any earlier {@link RelayRequest}s.
 *
 * @param results consecutive {@link ShardBatchResult}s
 * @param failedLeaderIds the nodes whose shard batches or results the relay may have lost
 */
@Since(V4)
@TypeId(2451)
public record RelayResponse(ByteBuffer results, int[] failedLeaderIds) implements Message {}
