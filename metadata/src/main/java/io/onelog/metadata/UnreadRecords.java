package io.onelog.metadata;

/**
 * Records of one stream that a reader has not read.
 *
 * @param holder the reader's kind and name, as operators see it
 * @param recordCount for an MQTT client, this includes records that match none of its filters
 */
public record UnreadRecords(String holder, int streamId, long recordCount) {
  public static String formatGroupHolder(String groupId) {
    return "group " + groupId;
  }

  /** The key by which records are summed. */
  public record Reader(String holder, int streamId) {}

  public Reader getReader() {
    return new Reader(holder, streamId);
  }

  public UnreadRecords plus(UnreadRecords other) {
    return new UnreadRecords(holder, streamId, recordCount + other.recordCount);
  }
}
