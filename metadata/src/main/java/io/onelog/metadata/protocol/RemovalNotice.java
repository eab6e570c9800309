package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/** Tells a diverged node, which receives no metadata, that it has been removed from the cluster. */
@TypeId(149)
public record RemovalNotice(long clusterId) implements Message {}
