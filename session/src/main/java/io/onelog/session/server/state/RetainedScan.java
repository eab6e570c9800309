package io.onelog.session.server.state;

/**
 * The retained messages of one stream shard that a subscription has yet to get.
 *
 * @param afterTopic a {@link io.onelog.session.server.protocol.ScanPosition}, which is empty at
 *     first
 * @param endOffset where the subscription started; later messages reach it through the log
 */
public record RetainedScan(String filter, String afterTopic, long endOffset) {}
