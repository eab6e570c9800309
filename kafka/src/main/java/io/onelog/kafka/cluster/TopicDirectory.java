package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/** Finds the streams and shards behind topics and partitions, in the metadata image of one loop. */
public sealed class TopicDirectory permits ClusterView {
  private final MetadataView readableView;
  private final Map<String, SiteView> siteViews = new HashMap<>();
  private ClusterMetadata siteViewImage = ClusterMetadata.EMPTY;

  public TopicDirectory(MetadataView readableView) {
    this.readableView = readableView;
  }

  public ClusterMetadata getMetadata() {
    return readableView.getMetadata();
  }

  @SuppressWarnings("ReferenceEquality") // Images are immutable.
  public SiteView getSiteView(String site) {
    if (siteViewImage != getMetadata()) {
      siteViewImage = getMetadata();
      siteViews.clear();
    }
    return siteViews.computeIfAbsent(site, _ -> new SiteView(siteViewImage, site));
  }

  /** Returns the view of the site of {@code request}, or null on the ordinary port. */
  public @Nullable SiteView findSiteView(KafkaRequest request) {
    String site = request.getClientState().getSite();
    return site == null ? null : getSiteView(site);
  }

  /** Returns {@code hint} as the client of {@code request} must see it. */
  public ShardAccess.@Nullable LeaderHint translateHint(
      KafkaRequest request, ShardId shardId, ShardAccess.@Nullable LeaderHint hint) {
    SiteView site = hint == null ? null : findSiteView(request);
    return hint == null || site == null ? hint : site.translateHint(shardId, hint);
  }

  /**
   * Returns the live leader of {@code shard}, else its sole survivor or {@link ShardInfo#NO_NODE}.
   */
  public int findLiveLeaderId(ShardInfo shard) {
    return getMetadata().isAlive(shard.leaderId()) ? shard.leaderId() : findSoleSurvivorId(shard);
  }

  /**
   * Returns the only live intact ISR member or, if there is none, the only live replica outside the
   * ISR. Otherwise it returns {@link ShardInfo#NO_NODE}.
   */
  int findSoleSurvivorId(ShardInfo shard) {
    ClusterMetadata metadata = getMetadata();
    List<Integer> survivorIds = metadata.listLiveInSyncReplicas(shard);
    if (survivorIds.isEmpty()) {
      survivorIds =
          shard.replicas().stream()
              .filter(id -> metadata.isAlive(id) && !shard.isr().contains(id))
              .toList();
    }
    return survivorIds.size() == 1 ? survivorIds.getFirst() : ShardInfo.NO_NODE;
  }

  public @Nullable StreamInfo findStream(String topicName) {
    return getMetadata().getStreamByName(topicName);
  }

  public @Nullable StreamInfo findStream(Uuid topicId) {
    return getMetadata()
        .getStreamByUuid(
            new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()));
  }

  /** A Fetch names its topics by id from version 13 on, and then leaves their names empty. */
  public @Nullable StreamInfo findStream(FetchRequestData.FetchTopic topic) {
    return topic.topic().isEmpty() ? findStream(topic.topicId()) : findStream(topic.topic());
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
