package io.onelog.replication;

/** The entries of a shard from {@code firstIndex} to {@code lastIndex}, both included. */
public record EntrySpan(long firstIndex, long lastIndex) {
  public boolean overlapsSpan(EntrySpan other) {
    return firstIndex <= other.lastIndex && other.firstIndex <= lastIndex;
  }
}
