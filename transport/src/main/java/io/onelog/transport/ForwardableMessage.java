package io.onelog.transport;

/**
 * A message that tolerates twice {@link ForwardingConfig#maxDelay}, so that a relay node may
 * forward it. The guarantees of {@link Messenger} hold on either path.
 */
public interface ForwardableMessage extends Message {}
