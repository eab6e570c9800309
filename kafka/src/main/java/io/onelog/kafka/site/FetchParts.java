package io.onelog.kafka.site;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Divides a Fetch, and assembles its response from the results of its parts. */
final class FetchParts {
  /** The errors of the local replica that the leader may not have. */
  private static final Set<Errors> LOCAL_ERRORS =
      Set.of(
          Errors.NOT_LEADER_OR_FOLLOWER, Errors.OFFSET_NOT_AVAILABLE, Errors.KAFKA_STORAGE_ERROR);

  private record PartitionKey(String topicName, Uuid topicId, int index) {}

  private final Map<PartitionKey, PartitionData> results = new HashMap<>();
  private final FetchResponseData merged = new FetchResponseData();

  static FetchRequestData copyPartitions(
      FetchRequestData body, BiPredicate<FetchTopic, FetchPartition> filter) {
    FetchRequestData copy = body.duplicate().setRackId("");
    RequestSplitter.retainPartitions(copy.topics(), FetchTopic::partitions, filter);
    return copy;
  }

  static boolean hasPartition(
      FetchRequestData body, BiPredicate<FetchTopic, FetchPartition> condition) {
    return body.topics().stream()
        .anyMatch(
            topic -> topic.partitions().stream().anyMatch(query -> condition.test(topic, query)));
  }

  static int countPartitions(FetchRequestData body) {
    return body.topics().stream().mapToInt(topic -> topic.partitions().size()).sum();
  }

  /**
   * Divides {@code maxBytes} among the parts of {@code whole} in proportion to their partitions.
   */
  static int computeShareBytes(FetchRequestData part, FetchRequestData whole, int maxBytes) {
    return (int) ((long) maxBytes * countPartitions(part) / countPartitions(whole));
  }

  static FetchResponseData createRefusal(FetchRequestData body) {
    return new FetchParts().createResponse(body, 0);
  }

  static boolean hasLocalError(FetchResponseData response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(FetchParts::isLocalError);
  }

  private static boolean isLocalError(PartitionData result) {
    return LOCAL_ERRORS.contains(Errors.forCode(result.errorCode()));
  }

  boolean hasLocalError(FetchTopic topic, FetchPartition query) {
    PartitionData result = results.get(createKey(topic, query));
    return result != null && isLocalError(result);
  }

  void addLocalResults(FetchResponseData response) {
    addResults(response);
    response.nodeEndpoints().forEach(node -> merged.nodeEndpoints().add(node.duplicate()));
  }

  /**
   * The hints of other nodes name the actual leaders, which would lead clients out of their site.
   */
  void addForwardedResults(FetchResponseData response) {
    response
        .responses()
        .forEach(
            topic ->
                topic
                    .partitions()
                    .forEach(
                        result ->
                            result.setCurrentLeader(new FetchResponseData.LeaderIdAndEpoch())));
    addResults(response);
  }

  private void addResults(FetchResponseData response) {
    Map<PartitionKey, PartitionData> firstResults = new HashMap<>();
    for (FetchableTopicResponse topic : response.responses()) {
      for (PartitionData result : topic.partitions()) {
        firstResults.putIfAbsent(
            new PartitionKey(topic.topic(), topic.topicId(), result.partitionIndex()), result);
      }
    }
    results.putAll(firstResults);
  }

  /** Follows the order of {@code body}. Only the first batch may exceed a limit. */
  FetchResponseData createResponse(FetchRequestData body, int maxBytes) {
    long sizeBytes = 0;
    for (FetchTopic topic : body.topics()) {
      FetchableTopicResponse topicResult =
          new FetchableTopicResponse().setTopic(topic.topic()).setTopicId(topic.topicId());
      merged.responses().add(topicResult);
      for (FetchPartition query : topic.partitions()) {
        // Of a repeated partition, only the first occurrence is answered.
        PartitionData result = results.remove(createKey(topic, query));
        if (result == null) {
          result =
              new PartitionData()
                  .setPartitionIndex(query.partition())
                  .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                  .setHighWatermark(-1)
                  .setRecords(MemoryRecords.EMPTY);
        } else if (sizeBytes > 0
            && result.records().sizeInBytes()
                > Math.min(maxBytes - sizeBytes, query.partitionMaxBytes())) {
          result.setRecords(MemoryRecords.EMPTY);
        }
        sizeBytes += result.records().sizeInBytes();
        topicResult.partitions().add(result);
      }
    }
    return merged;
  }

  private static PartitionKey createKey(FetchTopic topic, FetchPartition query) {
    return new PartitionKey(topic.topic(), topic.topicId(), query.partition());
  }
}
