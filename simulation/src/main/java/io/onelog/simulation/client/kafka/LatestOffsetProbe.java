package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import java.time.Duration;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Asks for latest offsets. It keeps its metadata until it fails, and so also asks deposed leaders.
 */
public final class LatestOffsetProbe implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final ClientContext context;
  private final Brokers brokers;
  private final OffsetQueries queries;

  public LatestOffsetProbe(ClientContext context) {
    this.context = context;
    this.brokers = new Brokers(context, REQUEST_TIMEOUT);
    this.queries = new OffsetQueries(brokers);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    TopicPartition partition =
        Draws.drawElement(context.getRandom(), context.shape().getPartitions());
    Brokers.Leader leader = brokers.findLeader(partition);
    if (leader != null) {
      long knownEndOffset = context.history().getEndOffset(partition);
      queries.listOffset(
          partition,
          leader,
          OffsetQueries.LATEST,
          offset ->
              context.recordEvent(new Event.LatestOffsetListed(partition, offset, knownEndOffset)),
          () -> context.coverage().increment("kafka.latest_offset_refused"));
    }
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }
}
