package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.security.AuditLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves Metadata and DescribeCluster from the local image. */
public final class MetadataHandler {
  private static final byte BROKER_ENDPOINT_TYPE = 1;
  private static final int FIRST_VERSION_WITH_NULL_NAMES = 12;

  private final ClusterView cluster;
  private final ShardLoops<ShardResolver> shards;
  private final ShardLoops<ElectionWaiters> electionWaiters;
  private final EventLoop loop;
  private final TopicDefaults defaults;

  public MetadataHandler(
      ClusterView cluster,
      ShardLoops<ShardResolver> shards,
      EventLoop loop,
      TopicDefaults defaults) {
    this.defaults = defaults;
    this.cluster = cluster;
    this.shards = shards;
    this.loop = loop;
    this.electionWaiters =
        shards.mapComponents(
            resolver ->
                new ElectionWaiters(resolver.getEnvironment().loop(), resolver::isElectionPending));
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(MetadataRequestData.class, 12, ApiKeys.METADATA, this::handleMetadata);
    registry.register(
        DescribeClusterRequestData.class, 1, ApiKeys.DESCRIBE_CLUSTER, this::handleDescribeCluster);
  }

  private void handleMetadata(KafkaRequest request, MetadataRequestData body) {

    CompletionCounter completion =
        new CompletionCounter(
            () ->
                new ShardTasks<>(electionWaiters)
                    .addTaskForEachLoop(ElectionWaiters::runAfterElections)
                    .runTasks(loop, () -> sendMetadata(request, body)));
    if (defaults.autoCreate()
        && body.allowAutoTopicCreation()
        && body.topics() != null
        && !cluster.isIsolated()) {
      for (MetadataRequestTopic topic : body.topics()) {
        String name = topic.name();
        if (name != null && StreamInfo.isValidName(name) && cluster.findStream(name) == null) {
          completion.startOperation();
          Command create =
              new Command.CreateStream(
                  name, defaults.shardCount(), defaults.createConfig(name), false);
          cluster
              .getClient()
              .submit(
                  create,
                  result -> {
                    if (result.isOk()) {
                      AuditLog.logChange(
                          request.getPermissions().getPrincipal().name(),
                          "applied",
                          "the automatic creation of topic " + name);
                    }
                    completion.completeOperation();
                  });
        }
      }
    }
    completion.seal();
  }

  private void sendMetadata(KafkaRequest request, MetadataRequestData body) {

    List<Broker> brokers = cluster.getBrokers(request);
    // An isolated node forwards nothing.
    SiteView site = cluster.isIsolated() ? null : cluster.findSiteView(request);
    // Any broker forwards administrative requests, so each names itself unless it is isolated.
    int controllerId = cluster.isIsolated() ? cluster.pickOtherBrokerId() : cluster.getNodeId();
    MetadataResponseData response =
        new MetadataResponseData()
            .setClusterId(cluster.getMetadata().getClusterId())
            .setControllerId(site == null ? controllerId : site.selectNodeId(controllerId, 0));
    for (Broker broker : brokers) {
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.id())
                  .setHost(broker.host())
                  .setPort(broker.port())
                  .setRack(broker.rack()));
    }
    // A stopped node leads no majority, and librdkafka may wait minutes for a leader that is down.
    int candidateId = cluster.isStopped(controllerId) ? cluster.getNodeId() : controllerId;
    int aliasId =
        request
            .getClientState()
            .resolveRedirect(cluster.getNodeId(), candidateId, loop.getMonotonicNanos());

    Map<Integer, StreamInfo> streamsById = new LinkedHashMap<>();
    if (body.topics() == null || (request.getVersion() == 0 && body.topics().isEmpty())) {
      cluster.getMetadata().getStreams().stream()
          .filter(stream -> !stream.isInternal())
          .forEach(stream -> streamsById.put(stream.id(), stream));
    } else {
      // Unknown ids have equal names, for which a resize takes cubic time.
      response.setTopics(new MetadataResponseTopicCollection(body.topics().size() + 1));
      for (MetadataRequestTopic topic : body.topics()) {
        boolean isById = topic.name() == null || !topic.topicId().equals(Uuid.ZERO_UUID);
        StreamInfo stream =
            isById ? cluster.findStream(topic.topicId()) : cluster.findStream(topic.name());
        if (stream != null) {
          streamsById.put(stream.id(), stream);
        } else if (!isById || !"".equals(topic.name())) {
          // Java clients ask by id with an empty name, and take an omitted id for unknown. The
          // consumer
          // would adopt an empty name in the response as the topic's, and fails on a null one.
          response.topics().add(describeUnknownTopic(topic, isById, request.getVersion()));
        }
      }
    }
    ShardTasks<ShardResolver> tasks = new ShardTasks<>(shards);
    streamsById
        .values()
        .forEach(stream -> response.topics().add(describeTopic(stream, aliasId, site, tasks)));
    tasks.runTasks(loop, () -> request.respond(response));
  }

  private MetadataResponseTopic describeUnknownTopic(
      MetadataRequestTopic topic, boolean isById, short version) {
    Errors unknown = isById ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    if (!isById && !StreamInfo.isValidName(topic.name())) {
      unknown = Errors.INVALID_TOPIC_EXCEPTION;
    }
    boolean needsName = topic.name() == null && version < FIRST_VERSION_WITH_NULL_NAMES;
    return new MetadataResponseTopic()
        .setName(needsName ? "" : topic.name())
        .setTopicId(topic.topicId())
        .setErrorCode((cluster.mayLackStream() ? Errors.LEADER_NOT_AVAILABLE : unknown).code());
  }

  /**
   * Describes {@code stream}. Its leaders are set by {@code tasks}, with {@code aliasId} in place
   * of this node, or with the nodes that stand in for them in {@code site}.
   */
  private MetadataResponseTopic describeTopic(
      StreamInfo stream, int aliasId, @Nullable SiteView site, ShardTasks<ShardResolver> tasks) {
    int nodeId = cluster.getNodeId();
    ClusterMetadata metadata = cluster.getMetadata();
    MetadataResponseTopic topic =
        new MetadataResponseTopic()
            .setName(stream.name())
            .setIsInternal(stream.holdsEvents())
            .setTopicId(ClusterView.getTopicId(stream));
    for (int index = 0; index < stream.getShardCount(); index++) {
      ShardInfo shard = stream.shards().get(index);
      MetadataResponsePartition partition =
          new MetadataResponsePartition()
              .setPartitionIndex(index)
              .setLeaderEpoch(shard.leaderEpoch())
              .setReplicaNodes(shard.replicas())
              .setIsrNodes(metadata.listLiveInSyncReplicas(shard))
              .setOfflineReplicas(
                  shard.replicas().stream().filter(id -> !metadata.isAlive(id)).toList());
      topic.partitions().add(partition);
      ShardId shardId = new ShardId(stream.id(), index);
      tasks.addTask(
          shardId,
          (resolver, onDone) -> {
            int leaderId = resolver.getAdvertisedLeaderId(shardId, shard);
            int advertisedId = leaderId == nodeId ? aliasId : leaderId;
            if (site != null) {
              advertisedId = site.selectLeaderId(shardId, shard, leaderId);
            }
            Errors error =
                advertisedId == ShardInfo.NO_NODE ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE;
            partition.setErrorCode(error.code()).setLeaderId(advertisedId);
            onDone.run();
          });
    }
    return topic;
  }

  private void handleDescribeCluster(KafkaRequest request, DescribeClusterRequestData body) {
    DescribeClusterResponseData response = new DescribeClusterResponseData();
    if (body.endpointType() != BROKER_ENDPOINT_TYPE) {
      request.respond(
          response
              .setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
              .setErrorMessage("Onelog has broker endpoints only; use bootstrap.servers"));
      return;
    }
    for (Broker broker : cluster.getBrokers(request)) {
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(broker.id())
                  .setHost(broker.host())
                  .setPort(broker.port())
                  .setRack(broker.rack()));
    }
    request.respond(
        response
            .setClusterId(cluster.getMetadata().getClusterId())
            .setControllerId(cluster.getNodeId()));
  }
}
