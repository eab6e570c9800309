package io.onelog.stream.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;

/**
 * Operations for the shards that one node leads. A new layout takes a new type id.
 *
 * @param sections a {@link Section} header and its {@link Operation}s, repeated
 */
@TypeId(300)
public record WriteRequest(ByteBuffer sections) implements Message {}
