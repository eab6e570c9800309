package io.onelog.simulation.client.kafka;

import io.onelog.simulation.history.TransactionEvent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds the requests for the topic of {@link TransactionEvent}. */
final class TransactionRequests {
  private TransactionRequests() {}

  /** One incarnation of a transactional producer. */
  record Identity(String transactionalId, long producerId, short epoch) {}

  static CreateTopicsRequestData createTopicCreation(boolean isCompacted) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(TransactionEvent.TOPIC)
            .setNumPartitions(TransactionEvent.PARTITION_COUNT)
            .setReplicationFactor((short) -1);
    new TreeMap<>(
            Map.of(
                "cleanup.policy",
                isCompacted ? "compact" : "delete",
                "retention.ms",
                "-1",
                "retention.bytes",
                "-1",
                "mqtt.topic.template",
                TransactionEvent.TOPIC + "/{key}"))
        .forEach(
            (name, value) ->
                topic
                    .configs()
                    .add(
                        new CreateTopicsRequestData.CreatableTopicConfig()
                            .setName(name)
                            .setValue(value)));
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request.topics().add(topic);
    return request;
  }

  static AddPartitionsToTxnRequestData createAddition(Identity producer, TopicPartition partition) {
    AddPartitionsToTxnRequestData request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(producer.transactionalId())
            .setV3AndBelowProducerId(producer.producerId())
            .setV3AndBelowProducerEpoch(producer.epoch());
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(partition.topic())
                .setPartitions(List.of(partition.partition())));
    return request;
  }

  static ProduceRequestData createProduce(
      Identity producer, TopicPartition partition, int sequence, SimpleRecord... records) {
    var data =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(
                MemoryRecords.withTransactionalRecords(
                    Compression.NONE, producer.producerId(), producer.epoch(), sequence, records));
    ProduceRequestData request =
        new ProduceRequestData()
            .setTransactionalId(producer.transactionalId())
            .setAcks((short) -1)
            .setTimeoutMs(2_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(List.of(data)));
    return request;
  }

  static EndTxnRequestData createEnd(Identity producer, boolean isCommit) {
    return new EndTxnRequestData()
        .setTransactionalId(producer.transactionalId())
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.epoch())
        .setCommitted(isCommit);
  }

  static FetchRequestData createFetch(TopicPartition partition, long offset, int maxBytes) {
    var query =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(maxBytes);
    return new FetchRequestData()
        .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
        .setMaxWaitMs(500)
        .setMinBytes(1)
        .setTopics(
            List.of(
                new FetchRequestData.FetchTopic()
                    .setTopic(partition.topic())
                    .setPartitions(List.of(query))));
  }
}
