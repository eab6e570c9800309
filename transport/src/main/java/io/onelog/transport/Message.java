package io.onelog.transport;

/** A record with a {@link io.onelog.core.codec.TypeId} that a {@link Messenger} can carry. */
public interface Message {}
