package io.onelog.session.server.state;

/**
 * The retained messages of one stream shard that a subscription has yet to get.
 *
 * @param afterTopic a {@link io.onelog.session.server.protocol.ScanPosition}, which is empty at
 *     first
 * @param endOffset where the subscription started; later messages reach it through the log
 * @param shardCount that of the stream when the subscription started, or 0 if it had never grown. A
 *     parent keeps the messages that it has handed off, for earlier subscriptions only.
 */
public record RetainedScan(String filter, String afterTopic, long endOffset, int shardCount) {
  public RetainedScan(String filter, String afterTopic, long endOffset) {
    this(filter, afterTopic, endOffset, 0);
  }
}
