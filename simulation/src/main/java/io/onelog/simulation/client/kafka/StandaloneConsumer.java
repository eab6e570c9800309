package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.ClientContext;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** A consumer without a group that reads from the log's start, as {@code kcat -C} does. */
public final class StandaloneConsumer {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final Fetcher fetcher;

  public StandaloneConsumer(ClientContext context, Collection<TopicPartition> partitions) {
    this(context, partitions, REQUEST_TIMEOUT);
  }

  public StandaloneConsumer(
      ClientContext context, Collection<TopicPartition> partitions, Duration requestTimeout) {
    fetcher = new Fetcher(context, new Brokers(context, requestTimeout), context::recordEvent);
    Map<TopicPartition, Long> positions = new LinkedHashMap<>();
    partitions.forEach(partition -> positions.put(partition, Fetcher.LOG_START));
    fetcher.assignPartitions(positions);
  }

  /** Returns whether any Fetch response has had a high watermark. */
  public boolean hasSeenEndOfLog() {
    return fetcher.hasSeenEndOfLog();
  }

  /** Returns the next offset of each partition whose start has been found. */
  public Map<TopicPartition, Long> getPositions() {
    return fetcher.getPositions();
  }
}
