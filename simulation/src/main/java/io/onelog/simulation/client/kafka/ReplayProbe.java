package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.Records;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Fetches from random past offsets, and looks up random past times. */
public final class ReplayProbe implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);
  private static final int FETCH_VERSION = 12;

  private final ClientContext context;
  private final Brokers brokers;
  private boolean isBusy;

  public ReplayProbe(ClientContext context) {
    this.context = context;
    this.brokers = new Brokers(context, REQUEST_TIMEOUT);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    TopicPartition partition =
        Draws.drawElement(context.getRandom(), context.shape().getPartitions());
    long endOffset = context.history().getEndOffset(partition);
    Brokers.Leader leader = isBusy || endOffset == 0 ? null : brokers.findLeader(partition);
    if (leader == null) {
      return;
    }
    isBusy = true;
    Map.Entry<Long, SimulatedMessage> record =
        context.history().getLog(partition).ceilingEntry(context.getRandom().nextLong(endOffset));
    SimulatedMessage message = record.getValue();
    long timestamp =
        SimulatedHost.toTrueTimeMillis(message.getSentNanos())
            + message.getOrigin().getClockErrorMillis();
    new OffsetQueries(brokers)
        .listOffset(
            partition,
            leader,
            timestamp,
            offset -> {
              context.recordEvent(
                  new Event.OffsetListedByTime(
                      partition, timestamp, offset < 0 ? endOffset : offset, offset >= 0));
              sendFetch(partition, leader, record.getKey());
            },
            () -> sendFetch(partition, leader, record.getKey()));
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void sendFetch(TopicPartition partition, Brokers.Leader leader, long offset) {
    var topic = new FetchRequestData.FetchTopic().setTopic(partition.topic());
    topic
        .partitions()
        .add(
            new FetchRequestData.FetchPartition()
                .setPartition(partition.partition())
                .setCurrentLeaderEpoch(leader.epoch())
                .setFetchOffset(offset)
                .setPartitionMaxBytes(Draws.drawValue(context.getRandom(), 500, 1 << 20)));
    brokers.sendRequest(
        leader.nodeId(),
        new FetchRequestData().setMaxWaitMs(500).setMinBytes(1).setTopics(List.of(topic)),
        FETCH_VERSION,
        FetchResponseData.class,
        response -> {
          isBusy = false;
          recordResult(partition, offset, response.responses().getFirst().partitions().getFirst());
        },
        () -> {
          isBusy = false;
          brokers.refreshMetadata();
        });
  }

  private void recordResult(
      TopicPartition partition, long offset, FetchResponseData.PartitionData result) {
    Errors error = Errors.forCode(result.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      context.recordEvent(new Event.Replayed(partition, offset, offset + 1, List.of()));
    } else if (error != Errors.NONE) {
      brokers.requireRetriable(error, "a replay");
      brokers.refreshMetadata();
    } else if (result.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
      List<Long> offsets =
          Records.readRecords(context.history(), context.name(), partition, records).stream()
              .map(Records.Item::offset)
              .toList();
      long endOffset = records.lastBatch().orElseThrow().nextOffset();
      context.recordEvent(new Event.Replayed(partition, offset, endOffset, offsets));
    }
  }
}
