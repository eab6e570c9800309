package io.onelog.simulation.client.kafka;

import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connections, and its view of the partition leaders. */
final class Brokers {
  private static final Logger LOG = LoggerFactory.getLogger(Brokers.class);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(200);
  private static final int METADATA_VERSION = 12;

  /** The leader of a partition, which may be {@link ShardInfo#NO_NODE}. */
  record Leader(int nodeId, int epoch) {}

  private final ClientContext context;
  private final Duration requestTimeout;
  private final Map<Integer, BrokerConnection> connections = new TreeMap<>();
  private final Map<TopicPartition, Leader> leaders = new HashMap<>();
  private final Map<String, Uuid> topicIds = new TreeMap<>();
  private boolean isRefreshing;

  Brokers(ClientContext context, Duration requestTimeout) {
    this.context = context;
    this.requestTimeout = requestTimeout;
  }

  /** Returns the known leader, or null after asking for fresh metadata. */
  @Nullable Leader findLeader(TopicPartition partition) {
    Leader leader = leaders.get(partition);
    if (leader == null || leader.nodeId() == ShardInfo.NO_NODE) {
      refreshMetadata();
      return null;
    }
    return leader;
  }

  /** Returns 0 until metadata has named {@code topic}. */
  int countPartitions(String topic) {
    return (int) leaders.keySet().stream().filter(key -> key.topic().equals(topic)).count();
  }

  /** Returns the ids of the clients' topics by name, or nothing until metadata has named them. */
  Map<String, Uuid> getTopicIds() {
    return topicIds;
  }

  /** Returns a broker for a request that any may answer, preferably a connected one. */
  int drawBroker() {
    connections.values().removeIf(BrokerConnection::isClosed);
    // With its default timeout the client stands for the Java client, which always prefers one.
    boolean reusesConnection =
        !connections.isEmpty()
            && (requestTimeout.equals(Producer.DEFAULT_REQUEST_TIMEOUT)
                || context.getRandom().nextBoolean());
    return reusesConnection
        ? Draws.drawElement(context.getRandom(), List.copyOf(connections.keySet()))
        : context.drawNodeId(NodeRole.STORAGE);
  }

  /** Later calls exactly one of the callbacks. */
  <T extends ApiMessage> void sendRequest(
      int nodeId,
      ApiMessage request,
      int version,
      Class<T> responseType,
      Consumer<T> onResponse,
      Runnable onFailure) {
    BrokerConnection connection = connections.get(nodeId);
    if (connection != null && connection.getPort() != context.location().getPort()) {
      // The client has been configured with its site port.
      context.process().execute(connection::close);
      connection = null;
    }
    if (connection == null || connection.isClosed()) {
      connection = new BrokerConnection(context, nodeId);
      connections.put(nodeId, connection);
    }
    LOG.trace("To node {}: {}", nodeId, request);
    connection.sendRequest(
        request,
        version,
        requestTimeout,
        response -> {
          LOG.trace("From node {}: {}", nodeId, response);
          onResponse.accept(responseType.cast(response));
        },
        onFailure);
  }

  /** Reports {@code error} as a violation unless a client is meant to retry it. */
  void requireRetriable(Errors error, Object subject) {
    if (!(error.exception() instanceof RetriableException)) {
      context.reportInvalidResponse("got the final error " + error + " for " + subject);
    }
  }

  void scheduleRetry(Runnable task) {
    context.scheduleWithin(MAX_BACKOFF, task);
  }

  void closeConnections() {
    List.copyOf(connections.values()).forEach(BrokerConnection::close);
  }

  void refreshMetadata() {
    if (!isRefreshing) {
      isRefreshing = true;
      sendRequest(
          drawBroker(),
          new MetadataRequestData().setTopics(null),
          METADATA_VERSION,
          MetadataResponseData.class,
          response -> {
            isRefreshing = false;
            applyMetadata(response);
          },
          () -> isRefreshing = false);
    }
  }

  /** As in the Java client, an answer with an older leader epoch is ignored. */
  void applyMetadata(MetadataResponseData response) {
    for (var topic : response.topics()) {
      if (ClusterShape.TOPICS.contains(topic.name())) {
        topicIds.put(topic.name(), topic.topicId());
      }
      for (var partition : topic.partitions()) {
        leaders.merge(
            new TopicPartition(topic.name(), partition.partitionIndex()),
            new Leader(partition.leaderId(), partition.leaderEpoch()),
            (known, received) -> received.epoch() >= known.epoch() ? received : known);
      }
    }
  }
}
