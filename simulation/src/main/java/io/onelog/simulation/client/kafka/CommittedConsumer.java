package io.onelog.simulation.client.kafka;

import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.TransactionEvent;
import java.time.Duration;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Follows one partition with {@code read_committed}, and sometimes starts again at an earlier
 * offset.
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
    brokers.sendRequest(
        preferredNodeId == ShardInfo.NO_NODE ? leader.nodeId() : preferredNodeId,
        TransactionRequests.createFetch(partition, position, maxBytes)
            .setRackId(context.location().getClientRack()),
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
    CommittedPage page = CommittedPage.filterRecords(result, position);
    for (long offset : page.orphanMarkerOffsets()) {
      context.recordEvent(new TransactionEvent.OrphanAborted(partition.partition(), offset));
    }
    context.recordEvent(
        new TransactionEvent.RangeRead(
            context.name(),
            partition.partition(),
            position,
            page.nextOffset(),
            page.valuesByOffset()));
    position = page.nextOffset();
  }

  private void retryFetch() {
    preferredNodeId = ShardInfo.NO_NODE;
    brokers.refreshMetadata();
    brokers.scheduleRetry(this::sendFetch);
  }
}
