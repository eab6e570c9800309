package io.onelog.session.state;

/**
 * The retained messages of one stream shard that a subscription has yet to get.
 *
 * @param afterTopic the last topic examined, or the empty string
 * @param endOffset where the subscription started; later messages reach it through the log
 */
public record RetainedScan(String filter, String afterTopic, long endOffset) {}
