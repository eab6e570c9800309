package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import java.util.Collection;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Finds the streams and shards behind topics and partitions, in the metadata image of one loop. */
public sealed class TopicDirectory permits ClusterView {
  private final MetadataView readableView;

  public TopicDirectory(MetadataView readableView) {
    this.readableView = readableView;
  }

  public ClusterMetadata getMetadata() {
    return readableView.getMetadata();
  }

  public @Nullable StreamInfo findStream(String topicName) {
    return getMetadata().getStreamByName(topicName);
  }

  public @Nullable StreamInfo findStream(Uuid topicId) {
    return getMetadata()
        .getStreamByUuid(
            new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()));
  }

  /** Returns the shard behind a partition, or null if it does not exist. */
  public @Nullable ShardId findShardId(String topicName, int partitionIndex) {
    StreamInfo stream = findStream(topicName);
    return stream == null || partitionIndex < 0 || partitionIndex >= stream.getShardCount()
        ? null
        : new ShardId(stream.id(), partitionIndex);
  }

  /**
   * Returns whether any of {@code shardIds} belongs to a deleted stream. A stale image resolves a
   * topic name to such a stream, and the controller skips its shards without an error. The image
   * that accompanies the command's result includes the deletion.
   */
  public boolean containsDeletedShard(Collection<ShardId> shardIds) {
    ClusterMetadata metadata = getMetadata();
    return shardIds.stream().anyMatch(shardId -> metadata.isStreamDeleted(shardId.streamId()));
  }
}
