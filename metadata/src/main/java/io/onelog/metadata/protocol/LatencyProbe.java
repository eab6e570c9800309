package io.onelog.metadata.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/** Measures the round trip between two nodes' main loops. The receiver returns it as a reply. */
@Since(ClusterVersion.V3)
@TypeId(1550)
public record LatencyProbe(long sequence, boolean isReply) implements Message {}
