package io.onelog.storage;

/** The index and base offset of a log's first entry with leader epoch {@code epoch}. */
public record EpochStart(int epoch, long firstIndex, long firstOffset) {}
