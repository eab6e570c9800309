package io.onelog.stream.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;

/**
 * Answers to shard batches of any earlier {@link WriteRequest}s. A new layout takes a new type id.
 *
 * @param results consecutive {@link ShardBatchResult}s
 */
@TypeId(301)
public record WriteResponse(ByteBuffer results) implements Message {}
