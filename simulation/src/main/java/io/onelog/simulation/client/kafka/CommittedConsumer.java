package io.onelog.simulation.client.kafka;

import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.TransactionEvent;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Follows one partition with {@code read_committed}, filters aborted batches as the Java consumer
 * does, and sometimes starts again at an earlier offset.
 */
public final class CommittedConsumer implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final ClientContext context;
  private final Brokers brokers;
  private final TopicPartition partition;
  private final int maxBytes;
  private long position;
  private boolean shouldRewind;
  private boolean isStarted;
  private int preferredNodeId = ShardInfo.NO_NODE;

  public CommittedConsumer(ClientContext context, int partitionIndex) {
    this.context = context;
    brokers = new Brokers(context, REQUEST_TIMEOUT);
    partition = new TopicPartition(TransactionEvent.TOPIC, partitionIndex);
    maxBytes = Draws.drawValue(context.getRandom(), 500, 1 << 20, 1 << 20);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    shouldRewind |= Draws.drawChance(context.getRandom(), 30);
    if (!isStarted) {
      isStarted = true;
      sendFetch();
    }
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public void checkConnection() {
    context.process().execute(this::generateLoad);
  }

  /** The checker waits for the end of the partition. */
  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void sendFetch() {
    Brokers.Leader leader = brokers.findLeader(partition);
    if (leader == null) {
      retryFetch();
      return;
    }
    if (shouldRewind) {
      shouldRewind = false;
      position = context.getRandom().nextLong(position + 1);
    }
    var query =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(position)
            .setPartitionMaxBytes(maxBytes);
    brokers.sendRequest(
        preferredNodeId == ShardInfo.NO_NODE ? leader.nodeId() : preferredNodeId,
        new FetchRequestData()
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
            .setRackId(context.location().getClientRack())
            .setMaxWaitMs(500)
            .setMinBytes(1)
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(partition.topic())
                        .setPartitions(List.of(query)))),
        12,
        FetchResponseData.class,
        response -> handleResult(response.responses().getFirst().partitions().getFirst()),
        this::retryFetch);
  }

  private void handleResult(FetchResponseData.PartitionData result) {
    if (result.errorCode() != Errors.NONE.code()) {
      brokers.requireRetriable(Errors.forCode(result.errorCode()), partition);
      retryFetch();
      return;
    }
    if (result.preferredReadReplica() != ShardInfo.NO_NODE) {
      preferredNodeId = result.preferredReadReplica();
    } else {
      consumeRecords(result);
    }
    if (result.highWatermark() >= 0) {
      context.recordEvent(
          new TransactionEvent.EndsReported(
              partition.partition(), result.lastStableOffset(), result.highWatermark()));
    }
    context.scheduleWithin(Duration.ofMillis(20), this::sendFetch);
  }

  private void consumeRecords(FetchResponseData.PartitionData result) {
    Queue<AbortedTransaction> listed =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    listed.addAll(result.abortedTransactions());
    Set<Long> abortedProducerIds = new HashSet<>();
    Map<Long, String> values = new TreeMap<>();
    long startOffset = position;
    for (RecordBatch batch : ((MemoryRecords) result.records()).batches()) {
      batch.ensureValid();
      while (!listed.isEmpty() && listed.element().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(listed.remove().producerId());
      }
      for (Record record : batch) {
        if (batch.isControlBatch()) {
          EndTransactionMarker marker = EndTransactionMarker.deserialize(record);
          if (marker.controlType() == ControlRecordType.ABORT) {
            abortedProducerIds.remove(batch.producerId());
          }
          if (marker.coordinatorEpoch() < 0) {
            context.recordEvent(
                new TransactionEvent.OrphanAborted(partition.partition(), record.offset()));
          }
        } else if (record.offset() >= startOffset
            && !(batch.isTransactional() && abortedProducerIds.contains(batch.producerId()))) {
          values.put(record.offset(), Utils.utf8(record.value()));
        }
      }
      position = Math.max(position, batch.nextOffset());
    }
    context.recordEvent(
        new TransactionEvent.RangeRead(
            context.name(), partition.partition(), startOffset, position, values));
  }

  private void retryFetch() {
    preferredNodeId = ShardInfo.NO_NODE;
    brokers.refreshMetadata();
    brokers.scheduleRetry(this::sendFetch);
  }
}
