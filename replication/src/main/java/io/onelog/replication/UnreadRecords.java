package io.onelog.replication;

/**
 * Records of one stream that a reader has not read.
 *
 * @param holder as in {@link RetentionHold}
 * @param recordCount for an MQTT client, this includes records that match none of its filters
 */
public record UnreadRecords(String holder, int streamId, long recordCount) {}
