package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.SimulatedMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** An idempotent producer of commands. Like librdkafka, it need not use a key's own shard. */
public final class Producer implements Client {
  /** The {@code request.timeout.ms} of stock clients. */
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private static final int INIT_PRODUCER_ID_VERSION = 4;
  private static final int MAX_BACKLOG_SIZE = 20;

  private final ClientContext context;
  private final Brokers brokers;
  private final List<String> keys;

  /** By partition index; empty until the producer has its id. */
  private final List<PartitionWriter> writers = new ArrayList<>();

  public Producer(ClientContext context, List<String> keys, Duration requestTimeout) {
    this.context = context;
    this.keys = keys;
    this.brokers = new Brokers(context, requestTimeout);
    requestProducerId();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  /** Writes one or two commands. */
  @Override
  public void generateLoad() {
    RandomGenerator random = context.getRandom();
    int index = random.nextInt(context.shape().shardCount());
    if (!writers.isEmpty() && writers.get(index).getBacklogSize() < MAX_BACKLOG_SIZE) {
      TopicPartition partition = new TopicPartition(ClusterShape.COMMANDS, index);
      Supplier<SimulatedMessage> factory =
          () ->
              context.createMessage(
                  new SimulatedMessage.Origin(
                      context.name(), partition, Draws.drawElement(random, keys), 2, false));
      writers.get(index).write(Stream.generate(factory).limit(random.nextInt(1, 3)).toList());
    }
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return findPendingWork(sinceNanos, _ -> true);
  }

  /** As {@link #findPendingWork(long)}, for the partitions that pass {@code filter}. */
  public @Nullable String findPendingWork(long sinceNanos, Predicate<TopicPartition> filter) {
    return writers.isEmpty()
        ? "has no producer id"
        : IntStream.range(0, writers.size())
            .filter(index -> filter.test(new TopicPartition(ClusterShape.COMMANDS, index)))
            .mapToObj(index -> writers.get(index).findPendingWork(sinceNanos))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private void requestProducerId() {
    brokers.sendRequest(
        brokers.drawBroker(),
        new InitProducerIdRequestData().setTransactionalId(null),
        INIT_PRODUCER_ID_VERSION,
        InitProducerIdResponseData.class,
        this::onProducerId,
        () -> brokers.scheduleRetry(this::requestProducerId));
  }

  private void onProducerId(InitProducerIdResponseData response) {
    Errors error = Errors.forCode(response.errorCode());
    if (error != Errors.NONE) {
      brokers.requireRetriable(error, "InitProducerId");
      brokers.scheduleRetry(this::requestProducerId);
      return;
    }
    for (int index = 0; index < context.shape().shardCount(); index++) {
      writers.add(
          new PartitionWriter(
              context,
              brokers,
              new TopicPartition(ClusterShape.COMMANDS, index),
              response.producerId()));
    }
  }
}
