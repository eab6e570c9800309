package io.onelog.storage;

/** A state machine's serialized {@code state} after it applied entry {@code index}. */
public record Snapshot(long index, byte[] state) {}
