package io.onelog.kafka.site;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;

/** Divides requests among the leaders or coordinators of their items, and joins the responses. */
final class RequestSplitter {
  /** Each part of a Fetch waits for the others, so none may poll for long. */
  static final int MAX_PARTIAL_FETCH_WAIT_MS = 50;

  private final ClusterView cluster;
  private final ToIntFunction<String> coordinatorFinder;

  RequestSplitter(ClusterView cluster, ToIntFunction<String> coordinatorFinder) {
    this.cluster = cluster;
    this.coordinatorFinder = coordinatorFinder;
  }

  /** Returns the error with which a node refuses {@code body} that another node must serve. */
  static Errors getMisdirectionError(ApiMessage body) {
    return switch (ApiKeys.forId(body.apiKey())) {
      case FETCH,
          LIST_OFFSETS,
          OFFSET_FOR_LEADER_EPOCH,
          DELETE_RECORDS,
          DESCRIBE_PRODUCERS,
          WRITE_TXN_MARKERS ->
          Errors.NOT_LEADER_OR_FOLLOWER;
      default -> Errors.NOT_COORDINATOR;
    };
  }

  /**
   * Returns the parts by node id, with {@link ShardInfo#NO_NODE} for items that no node serves at
   * present. The result is empty if any node can serve {@code body}.
   */
  Map<Integer, ApiMessage> splitRequest(ApiMessage body) {
    String groupId = findGroupId(body);
    if (groupId != null) {
      return Map.of(coordinatorFinder.applyAsInt(groupId), body);
    }
    Set<Integer> nodeIds = new TreeSet<>();
    copyItems(
        body,
        nodeId -> {
          nodeIds.add(nodeId);
          return true;
        });
    Map<Integer, ApiMessage> parts = new TreeMap<>();
    for (int nodeId : nodeIds) {
      ApiMessage part = copyItems(body, itemNodeId -> itemNodeId == nodeId);
      if (part instanceof FetchRequestData fetch && nodeIds.size() > 1) {
        fetch
            .setMaxBytes(
                FetchParts.computeShareBytes(fetch, (FetchRequestData) body, fetch.maxBytes()))
            .setMaxWaitMs(Math.min(fetch.maxWaitMs(), MAX_PARTIAL_FETCH_WAIT_MS));
      }
      parts.put(nodeId, part);
    }
    return parts;
  }

  private static @Nullable String findGroupId(ApiMessage body) {
    return switch (body) {
      case JoinGroupRequestData data -> data.groupId();
      case SyncGroupRequestData data -> data.groupId();
      case HeartbeatRequestData data -> data.groupId();
      case LeaveGroupRequestData data -> data.groupId();
      case ConsumerGroupHeartbeatRequestData data -> data.groupId();
      case OffsetCommitRequestData data -> data.groupId();
      case TxnOffsetCommitRequestData data -> data.groupId();
      case OffsetDeleteRequestData data -> data.groupId();
      default -> null;
    };
  }

  /** Returns {@code body} with only the partitions or groups whose nodes {@code filter} accepts. */
  private ApiMessage copyItems(ApiMessage body, IntPredicate filter) {
    Predicate<String> isOtherGroup = groupId -> !filter.test(coordinatorFinder.applyAsInt(groupId));
    return switch (body) {
      case FetchRequestData data ->
          FetchParts.copyPartitions(
              data,
              (topic, query) ->
                  filter.test(findLeaderId(cluster.findStream(topic), query.partition())));
      case ListOffsetsRequestData data -> {
        ListOffsetsRequestData copy = data.duplicate();
        retainPartitions(
            copy.topics(),
            topic -> topic.partitions(),
            (topic, query) ->
                filter.test(
                    findLeaderId(cluster.findStream(topic.name()), query.partitionIndex())));
        yield copy;
      }
      case OffsetForLeaderEpochRequestData data -> {
        OffsetForLeaderEpochRequestData copy = data.duplicate();
        retainPartitions(
            copy.topics(),
            topic -> topic.partitions(),
            (topic, query) ->
                filter.test(findLeaderId(cluster.findStream(topic.topic()), query.partition())));
        yield copy;
      }
      case DeleteRecordsRequestData data -> {
        DeleteRecordsRequestData copy = data.duplicate();
        retainPartitions(
            copy.topics(),
            topic -> topic.partitions(),
            (topic, query) ->
                filter.test(
                    findLeaderId(cluster.findStream(topic.name()), query.partitionIndex())));
        yield copy;
      }
      case DescribeProducersRequestData data -> {
        DescribeProducersRequestData copy = data.duplicate();
        retainPartitions(
            copy.topics(),
            topic -> topic.partitionIndexes(),
            (topic, index) -> filter.test(findLeaderId(cluster.findStream(topic.name()), index)));
        yield copy;
      }
      case WriteTxnMarkersRequestData data -> {
        WriteTxnMarkersRequestData copy = data.duplicate();
        for (var marker : copy.markers()) {
          retainPartitions(
              marker.topics(),
              topic -> topic.partitionIndexes(),
              (topic, index) -> filter.test(findLeaderId(cluster.findStream(topic.name()), index)));
        }
        copy.markers().removeIf(marker -> marker.topics().isEmpty());
        yield copy;
      }
      case DescribeGroupsRequestData data -> {
        DescribeGroupsRequestData copy = data.duplicate();
        copy.groups().removeIf(isOtherGroup);
        yield copy;
      }
      case ConsumerGroupDescribeRequestData data -> {
        ConsumerGroupDescribeRequestData copy = data.duplicate();
        copy.groupIds().removeIf(isOtherGroup);
        yield copy;
      }
      case DeleteGroupsRequestData data -> {
        DeleteGroupsRequestData copy = data.duplicate();
        copy.groupsNames().removeIf(isOtherGroup);
        yield copy;
      }
      default -> body;
    };
  }

  /** This node supplies the error for an unknown partition. */
  private int findLeaderId(@Nullable StreamInfo stream, int partitionIndex) {
    ShardInfo shard = stream == null ? null : stream.getShard(partitionIndex);
    return shard == null ? cluster.getNodeId() : cluster.findLiveLeaderId(shard);
  }

  static <T, P> void retainPartitions(
      Collection<T> topics, Function<T, Collection<P>> getPartitions, BiPredicate<T, P> filter) {
    topics.forEach(
        topic -> getPartitions.apply(topic).removeIf(partition -> !filter.test(topic, partition)));
    topics.removeIf(topic -> getPartitions.apply(topic).isEmpty());
  }

  /** Adds the items of {@code source} to {@code target}, a response of the same API. */
  static void mergeResponse(ApiMessage target, ApiMessage source) {
    switch (target) {
      case FetchResponseData data ->
          data.responses().addAll(((FetchResponseData) source).responses());
      case ListOffsetsResponseData data ->
          mergeTopics(
              data.topics(),
              ((ListOffsetsResponseData) source).topics(),
              topic -> topic.name(),
              topic -> topic.duplicate(),
              (topic, other) -> topic.partitions().addAll(other.partitions()));
      case OffsetForLeaderEpochResponseData data ->
          mergeTopics(
              data.topics(),
              ((OffsetForLeaderEpochResponseData) source).topics(),
              topic -> topic.topic(),
              topic -> topic.duplicate(),
              (topic, other) -> topic.partitions().addAll(other.partitions()));
      case DeleteRecordsResponseData data ->
          mergeTopics(
              data.topics(),
              ((DeleteRecordsResponseData) source).topics(),
              topic -> topic.name(),
              topic -> topic.duplicate(),
              (topic, other) ->
                  other.partitions().forEach(result -> topic.partitions().add(result.duplicate())));
      case DescribeProducersResponseData data ->
          mergeTopics(
              data.topics(),
              ((DescribeProducersResponseData) source).topics(),
              topic -> topic.name(),
              topic -> topic.duplicate(),
              (topic, other) -> topic.partitions().addAll(other.partitions()));
      case WriteTxnMarkersResponseData data ->
          data.markers().addAll(((WriteTxnMarkersResponseData) source).markers());
      case DescribeGroupsResponseData data ->
          data.groups().addAll(((DescribeGroupsResponseData) source).groups());
      case ConsumerGroupDescribeResponseData data ->
          data.groups().addAll(((ConsumerGroupDescribeResponseData) source).groups());
      case DeleteGroupsResponseData data ->
          ((DeleteGroupsResponseData) source)
              .results()
              .forEach(result -> data.results().add(result.duplicate()));
      default ->
          throw new IllegalArgumentException("apiKey=" + target.apiKey() + " is never split");
    }
  }

  /** An element of one of the codec's hash tables must be copied to join another. */
  private static <T> void mergeTopics(
      Collection<T> target,
      Collection<T> source,
      Function<T, String> getName,
      UnaryOperator<T> copier,
      BiConsumer<T, T> partitionAdder) {
    Map<String, T> topicsByName = new HashMap<>();
    target.forEach(topic -> topicsByName.put(getName.apply(topic), topic));
    for (T topic : source) {
      T existing = topicsByName.get(getName.apply(topic));
      if (existing == null) {
        target.add(copier.apply(topic));
      } else {
        partitionAdder.accept(existing, topic);
      }
    }
  }

  /** Returns a response with {@link #getMisdirectionError} for each item of {@code body}. */
  static ApiMessage createRefusal(ApiMessage body, short version) {
    if (body instanceof FetchRequestData fetch) {
      return FetchParts.createRefusal(fetch);
    }
    AbstractRequest parsed =
        AbstractRequest.parseRequest(
                ApiKeys.forId(body.apiKey()),
                version,
                MessageUtil.toByteBufferAccessor(body, version))
            .request;
    // Decoding gives it the mutable lists that merging and the guards need.
    ApiMessage response = ApiKeys.forId(body.apiKey()).messageType.newResponse();
    response.read(
        MessageUtil.toByteBufferAccessor(
            parsed.getErrorResponse(0, getMisdirectionError(body).exception()).data(), version),
        version);
    return response;
  }
}
