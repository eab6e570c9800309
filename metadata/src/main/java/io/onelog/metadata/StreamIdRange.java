package io.onelog.metadata;

/** The stream ids from {@code firstId} up to but excluding {@code endId}. */
public record StreamIdRange(int firstId, int endId) {
  public boolean contains(int streamId) {
    return streamId >= firstId && streamId < endId;
  }
}
