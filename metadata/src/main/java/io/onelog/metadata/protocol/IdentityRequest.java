package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks a voter what it knows of the sender's disk and of the cluster.
 *
 * @param requestId random; keeps an answer to an earlier process from being accepted
 */
@TypeId(105)
public record IdentityRequest(long requestId) implements Message {}
