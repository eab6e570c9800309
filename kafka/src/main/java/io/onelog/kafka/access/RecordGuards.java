package io.onelog.kafka.access;

import static io.onelog.kafka.access.Guards.isStreamAllowed;
import static io.onelog.kafka.access.Guards.removeDenied;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;

import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.Resource;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Guards the APIs that write, read and delete records. */
final class RecordGuards {
  private static final int FIRST_FETCH_VERSION_WITH_TOPIC_IDS = 13;

  private final Guards guards;
  private final TopicDirectory directory;
  private final QuotaTracker quotas;

  RecordGuards(Guards guards, TopicDirectory directory, QuotaTracker quotas) {
    this.guards = guards;
    this.directory = directory;
    this.quotas = quotas;
  }

  void registerGuards(ApiRegistry registry) {
    registry.setThrottle(quotas);
    registry.registerGuard(ProduceRequestData.class, this::guardProduce);
    registry.registerGuard(InitProducerIdRequestData.class, this::guardInitProducerId);
    registry.registerGuard(FetchRequestData.class, this::guardFetch);
    registry.registerGuard(ListOffsetsRequestData.class, this::guardListOffsets);
    registry.registerGuard(OffsetForLeaderEpochRequestData.class, this::guardLeaderEpoch);
    registry.registerGuard(DeleteRecordsRequestData.class, this::guardDeleteRecords);
  }

  private void guardProduce(KafkaRequest request, ProduceRequestData body) {
    // KafkaJS sends such a request once it has confused two brokers, and would take any response
    // for the acknowledgment of its records. The check precedes the removal of denied topics.
    if (body.topicData().stream().allMatch(topic -> topic.partitionData().isEmpty())) {
      request.closeConnection(KafkaCloseReason.EMPTY_PRODUCE, "the request has no partition");
      return;
    }
    if (request.isAnonymous()) {
      return;
    }
    boolean isIdAllowed =
        body.transactionalId() == null
            || Guards.isTransactionAllowed(request, WRITE, body.transactionalId());
    List<TopicProduceData> denied =
        removeDenied(
            body.topicData(),
            topic -> isIdAllowed && isStreamAllowed(request, WRITE, topic.name()));
    if (body.acks() == 0 && !denied.isEmpty()) {
      request.closeConnection(
          KafkaCloseReason.FAILED_UNACKNOWLEDGED_PRODUCE,
          "acks=0, error=" + Errors.forCode(guards.denyTopic(request)));
      return;
    }
    int throttleTimeMs = quotas.chargeBytes(request, ApiKeys.PRODUCE, request.getFrameBytes());
    request.editResponse(
        ProduceResponseData.class,
        response -> {
          response.setThrottleTimeMs(throttleTimeMs);
          denied.forEach(
              topic -> response.responses().add(denyProduce(request, topic, isIdAllowed)));
        });
  }

  private TopicProduceResponse denyProduce(
      KafkaRequest request, TopicProduceData topic, boolean isIdAllowed) {
    TopicProduceResponse result = new TopicProduceResponse().setName(topic.name());
    for (var partition : topic.partitionData()) {
      result
          .partitionResponses()
          .add(
              new PartitionProduceResponse()
                  .setIndex(partition.index())
                  .setBaseOffset(-1)
                  .setErrorCode(
                      isIdAllowed ? guards.denyTopic(request) : guards.denyTransaction(request)));
    }
    return result;
  }

  private void guardInitProducerId(KafkaRequest request, InitProducerIdRequestData body) {
    String id = body.transactionalId();
    if (id == null
        ? !request.getPermissions().isAllowedOnAny(WRITE, Resource.STREAM)
        : !Guards.isTransactionAllowed(request, WRITE, id)) {
      request.respond(
          new InitProducerIdResponseData()
              .setErrorCode(
                  id == null ? guards.denyCluster(request) : guards.denyTransaction(request))
              .setProducerEpoch((short) -1));
    }
  }

  private void guardFetch(KafkaRequest request, FetchRequestData body) {
    if (request.isAnonymous()) {
      return;
    }
    List<FetchTopic> denied =
        removeDenied(body.topics(), topic -> canFetch(request, topic.topic(), topic.topicId()));
    if (!denied.isEmpty()) {
      body.setMaxWaitMs(0);
    }
    long bytesPerSecond = QuotaTracker.getQuota(request.getPermissions(), ApiKeys.FETCH.id);
    if (bytesPerSecond > 0) {
      body.setMaxBytes((int) Math.min(body.maxBytes(), bytesPerSecond));
      body.setMinBytes(Math.min(body.minBytes(), body.maxBytes()));
    }
    request.editResponse(FetchResponseData.class, response -> editFetch(request, response, denied));
  }

  private void editFetch(
      KafkaRequest request, FetchResponseData response, List<FetchTopic> denied) {
    long sizeBytes = 0;
    for (FetchableTopicResponse topic : response.responses()) {
      // The rule may have been removed while the fetch waited for records.
      if (!canFetch(request, topic.topic(), topic.topicId())) {
        topic.partitions().replaceAll(partition -> denyFetch(request, partition.partitionIndex()));
      }
      for (PartitionData partition : topic.partitions()) {
        sizeBytes += partition.records().sizeInBytes();
      }
    }
    for (FetchTopic topic : denied) {
      response
          .responses()
          .add(
              new FetchableTopicResponse()
                  .setTopic(topic.topic())
                  .setTopicId(topic.topicId())
                  .setPartitions(
                      topic.partitions().stream()
                          .map(query -> denyFetch(request, query.partition()))
                          .toList()));
    }
    response.setThrottleTimeMs(quotas.chargeBytes(request, ApiKeys.FETCH, sizeBytes));
  }

  /** The handler looks an unknown id up in the same image, and reports it. */
  private boolean canFetch(KafkaRequest request, String name, Uuid topicId) {
    if (request.getVersion() < FIRST_FETCH_VERSION_WITH_TOPIC_IDS) {
      return isStreamAllowed(request, READ, name);
    }
    StreamInfo stream = directory.findStream(topicId);
    return stream == null || isStreamAllowed(request, READ, stream.name());
  }

  private PartitionData denyFetch(KafkaRequest request, int partitionIndex) {
    return new PartitionData()
        .setPartitionIndex(partitionIndex)
        .setErrorCode(guards.denyTopic(request))
        .setHighWatermark(-1)
        .setRecords(MemoryRecords.EMPTY);
  }

  private void guardListOffsets(KafkaRequest request, ListOffsetsRequestData body) {
    var denied =
        removeDenied(body.topics(), topic -> isStreamAllowed(request, DESCRIBE, topic.name()));
    request.editResponse(
        ListOffsetsResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new ListOffsetsTopicResponse().setName(topic.name());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new ListOffsetsPartitionResponse()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(guards.denyTopic(request)));
            }
            response.topics().add(result);
          }
        });
  }

  private void guardLeaderEpoch(KafkaRequest request, OffsetForLeaderEpochRequestData body) {
    var denied =
        removeDenied(body.topics(), topic -> isStreamAllowed(request, DESCRIBE, topic.topic()));
    request.editResponse(
        OffsetForLeaderEpochResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new EpochEndOffset()
                          .setPartition(partition.partition())
                          .setErrorCode(guards.denyTopic(request)));
            }
            response.topics().add(result);
          }
        });
  }

  private void guardDeleteRecords(KafkaRequest request, DeleteRecordsRequestData body) {
    var denied =
        removeDenied(body.topics(), topic -> isStreamAllowed(request, MANAGE, topic.name()));
    request.editResponse(
        DeleteRecordsResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new DeleteRecordsTopicResult().setName(topic.name());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new DeleteRecordsPartitionResult()
                          .setPartitionIndex(partition.partitionIndex())
                          .setLowWatermark(-1)
                          .setErrorCode(guards.denyTopic(request)));
            }
            response.topics().add(result);
          }
        });
  }
}
