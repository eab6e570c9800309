package io.onelog.simulation.client.kafka;

import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;

/** ListOffsets and OffsetForLeaderEpoch for one partition. A failure refreshes the metadata. */
final class OffsetQueries {
  static final long LATEST = -1;
  static final long EARLIEST = -2;

  private static final int LIST_OFFSETS_VERSION = 6;
  private static final int LEADER_EPOCH_VERSION = 4;

  private final Brokers brokers;

  OffsetQueries(Brokers brokers) {
    this.brokers = brokers;
  }

  /** Later calls exactly one of the callbacks. */
  void listOffset(
      TopicPartition partition,
      Brokers.Leader leader,
      long timestamp,
      Consumer<Long> onOffset,
      Runnable onFailure) {
    var topic = new ListOffsetsRequestData.ListOffsetsTopic().setName(partition.topic());
    topic
        .partitions()
        .add(
            new ListOffsetsRequestData.ListOffsetsPartition()
                .setPartitionIndex(partition.partition())
                .setCurrentLeaderEpoch(leader.epoch())
                .setTimestamp(timestamp));
    brokers.sendRequest(
        leader.nodeId(),
        new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic)),
        LIST_OFFSETS_VERSION,
        ListOffsetsResponseData.class,
        response -> {
          var result = response.topics().getFirst().partitions().getFirst();
          completeQuery(Errors.forCode(result.errorCode()), result.offset(), onOffset, onFailure);
        },
        () -> completeQuery(Errors.NETWORK_EXCEPTION, 0, onOffset, onFailure));
  }

  /** Asks where {@code epoch} ends, and later calls exactly one of the callbacks. */
  void findEpochEnd(
      TopicPartition partition,
      Brokers.Leader leader,
      int epoch,
      Consumer<Long> onOffset,
      Runnable onFailure) {
    var topic =
        new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic().setTopic(partition.topic());
    topic
        .partitions()
        .add(
            new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                .setPartition(partition.partition())
                .setCurrentLeaderEpoch(leader.epoch())
                .setLeaderEpoch(epoch));
    OffsetForLeaderEpochRequestData request =
        new OffsetForLeaderEpochRequestData().setReplicaId(-1);
    request.topics().add(topic);
    brokers.sendRequest(
        leader.nodeId(),
        request,
        LEADER_EPOCH_VERSION,
        OffsetForLeaderEpochResponseData.class,
        response -> {
          var result = response.topics().iterator().next().partitions().getFirst();
          completeQuery(
              Errors.forCode(result.errorCode()), result.endOffset(), onOffset, onFailure);
        },
        () -> completeQuery(Errors.NETWORK_EXCEPTION, 0, onOffset, onFailure));
  }

  private void completeQuery(
      Errors error, long offset, Consumer<Long> onOffset, Runnable onFailure) {
    if (error == Errors.NONE) {
      onOffset.accept(offset);
    } else {
      brokers.requireRetriable(error, "an offset query");
      brokers.refreshMetadata();
      onFailure.run();
    }
  }
}
