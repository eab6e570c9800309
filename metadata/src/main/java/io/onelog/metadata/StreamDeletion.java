package io.onelog.metadata;

/**
 * A recently deleted stream, for the catch-all shards that have never seen it.
 *
 * @param number the value of {@link ClusterMetadata#getDeletedStreamCount} after the deletion
 */
public record StreamDeletion(int number, int streamId, TopicTemplate template) {}
