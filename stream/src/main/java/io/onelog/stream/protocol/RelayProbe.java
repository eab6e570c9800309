package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;

/** A relay returns it at once, which shows its distance and that it runs. */
@Since(V4)
@TypeId(2452)
public record RelayProbe(long sentAtNanos) implements GatewayMessage {}
