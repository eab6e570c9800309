package io.onelog.kafka.admin;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.load.ReplicaSample;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirPartitionResult;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirTopicResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves DescribeLogDirs and AlterReplicaLogDirs. A node has one log directory. */
record LogDirectoryHandler(ClusterView cluster, LocalNode node, ErrorCounter errors) {
  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeLogDirsRequestData.class,
        5,
        ApiKeys.DESCRIBE_LOG_DIRS,
        (request, body) ->
            node.measureStorage(usage -> request.respond(describeDirectory(body, usage))));
    registry.register(
        AlterReplicaLogDirsRequestData.class,
        2,
        ApiKeys.ALTER_REPLICA_LOG_DIRS,
        (request, body) -> request.respond(confirmDirectories(body)));
  }

  private DescribeLogDirsResponseData describeDirectory(
      DescribeLogDirsRequestData body, LocalNode.StorageUsage usage) {
    Set<ShardId> requestedIds = new HashSet<>();
    if (body.topics() != null) {
      for (var topic : body.topics()) {
        topic
            .partitions()
            .forEach(index -> requestedIds.add(cluster.findShardId(topic.topic(), index)));
      }
    }
    Map<String, DescribeLogDirsTopic> topics = new TreeMap<>();
    for (ReplicaSample replica : usage.replicas()) {
      StreamInfo stream = cluster.getMetadata().getStream(replica.shardId().streamId());
      if (stream != null
          && !stream.isInternal()
          && (body.topics() == null || requestedIds.contains(replica.shardId()))) {
        topics
            .computeIfAbsent(stream.name(), name -> new DescribeLogDirsTopic().setName(name))
            .partitions()
            .add(
                new DescribeLogDirsPartition()
                    .setPartitionIndex(replica.shardId().index())
                    .setPartitionSize(replica.sizeBytes()));
      }
    }
    for (DescribeLogDirsTopic topic : topics.values()) {
      topic.partitions().sort(Comparator.comparingInt(DescribeLogDirsPartition::partitionIndex));
    }
    return new DescribeLogDirsResponseData()
        .setResults(
            List.of(
                new DescribeLogDirsResult()
                    .setLogDir(node.getDataDirectory())
                    .setTopics(List.copyOf(topics.values()))
                    .setTotalBytes(usage.totalBytes())
                    .setUsableBytes(usage.usableBytes())
                    .setIsCordoned(
                        cluster.getMetadata().getMembership().isDraining(cluster.getNodeId()))));
  }

  /** The plans of kafka-reassign-partitions name the directories that DescribeLogDirs reports. */
  private AlterReplicaLogDirsResponseData confirmDirectories(AlterReplicaLogDirsRequestData body) {
    AlterReplicaLogDirsResponseData response = new AlterReplicaLogDirsResponseData();
    for (var directory : body.dirs()) {
      for (var topic : directory.topics()) {
        var result = new AlterReplicaLogDirTopicResult().setTopicName(topic.name());
        response.results().add(result);
        for (int index : topic.partitions()) {
          Errors error = checkDirectory(directory.path(), cluster.findShardId(topic.name(), index));
          result
              .partitions()
              .add(
                  new AlterReplicaLogDirPartitionResult()
                      .setPartitionIndex(index)
                      .setErrorCode(errors.recordError(error)));
        }
      }
    }
    return response;
  }

  private Errors checkDirectory(String path, @Nullable ShardId shardId) {
    if (!path.equals(node.getDataDirectory())) {
      return Errors.LOG_DIR_NOT_FOUND;
    }
    ShardInfo shard = shardId == null ? null : cluster.getMetadata().getShard(shardId);
    return shard != null && shard.replicas().contains(cluster.getNodeId())
        ? Errors.NONE
        : Errors.REPLICA_NOT_AVAILABLE;
  }
}
