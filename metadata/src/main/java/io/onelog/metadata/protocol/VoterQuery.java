package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;

/** Asks any node for its voter set, if that is newer than {@code knownVersion}. */
@TypeId(140)
public record VoterQuery(long knownVersion) implements GatewayMessage {}
