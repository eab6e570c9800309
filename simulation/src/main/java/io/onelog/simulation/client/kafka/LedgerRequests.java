package io.onelog.simulation.client.kafka;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds the requests for the topic of {@link GroupLifecycleClient}. */
final class LedgerRequests {
  static final String TOPIC = "ledger";
  static final List<TopicPartition> PARTITIONS =
      List.of(new TopicPartition(TOPIC, 0), new TopicPartition(TOPIC, 1));

  private LedgerRequests() {}

  static CreateTopicsRequestData createTopicCreation() {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(TOPIC)
            .setNumPartitions(PARTITIONS.size())
            .setReplicationFactor((short) -1);
    topic
        .configs()
        .add(
            new CreateTopicsRequestData.CreatableTopicConfig()
                .setName("retention.ms")
                .setValue("1"));
    topic
        .configs()
        .add(
            new CreateTopicsRequestData.CreatableTopicConfig()
                .setName("mqtt.topic.template")
                .setValue(TOPIC + "/{key}"));
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request.topics().add(topic);
    return request;
  }

  static ProduceRequestData createProduce(TopicPartition partition, long producerId, int sequence) {
    var data =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE,
                    producerId,
                    (short) 0,
                    sequence,
                    new SimpleRecord(0, new byte[100])));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(2_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(data)));
    return request;
  }
}
