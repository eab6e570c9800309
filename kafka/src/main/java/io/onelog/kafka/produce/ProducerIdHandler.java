package io.onelog.kafka.produce;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestHandler;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves InitProducerId from blocks that the controller reserves, so an id never repeats. As in
 * Kafka, a producer without transactions gets a new id each time and raises its epoch by itself.
 */
public final class ProducerIdHandler {
  /**
   * Below the idle time after which a shard may forget a producer. A new id thus exceeds all
   * forgotten ones, so every shard requires it to start at sequence 0.
   */
  private static final Duration MAX_BLOCK_AGE = Duration.ofMinutes(1);

  private record Allocation(KafkaRequest request, LongConsumer onId, Consumer<Errors> onError) {}

  private final EventLoop loop;
  private final ProduceConfig config;
  private final ClusterView cluster;
  private final ErrorCounter errors;

  /** Holds at most one request per connection. */
  private final Set<Allocation> waitingAllocations = new LinkedHashSet<>();

  private long nextId;
  private long endId;
  private long allocatedAtNanos;
  private boolean allocating;

  public ProducerIdHandler(
      ProduceConfig config, ClusterView cluster, ErrorCounter errors, EventLoop loop) {
    this.loop = loop;
    this.config = config;
    this.cluster = cluster;
    this.errors = errors;
  }

  /** {@code transactionalHandler} gets the requests that have a transactional id. */
  public void registerApis(
      ApiRegistry registry, RequestHandler<InitProducerIdRequestData> transactionalHandler) {
    registry.register(
        InitProducerIdRequestData.class,
        5,
        ApiKeys.INIT_PRODUCER_ID,
        (request, body) -> {
          if (body.transactionalId() == null) {
            allocateId(
                request,
                id -> request.respond(new InitProducerIdResponseData().setProducerId(id)),
                error -> refuse(request, error));
          } else {
            transactionalHandler.handleRequest(request, body);
          }
        });
  }

  /** Calls one of the callbacks, unless the connection of {@code request} closes first. */
  public void allocateId(KafkaRequest request, LongConsumer onId, Consumer<Errors> onError) {
    allocateId(new Allocation(request, onId, onError));
  }

  private void allocateId(Allocation allocation) {
    boolean isBlockRecent = loop.getMonotonicNanos() - allocatedAtNanos < MAX_BLOCK_AGE.toNanos();
    if ((nextId < endId && isBlockRecent) || cluster.isIsolated()) {
      assignIdFromBlock(allocation);
    } else {
      waitingAllocations.add(allocation);
      allocation.request().setCloseListener(() -> waitingAllocations.remove(allocation));
      if (!allocating) {
        allocating = true;
        Command allocate = new Command.AllocateProducerIds(config.producerIdBlockSize());
        cluster.getClient().submit(allocate, this::completeAllocation);
      }
    }
  }

  private void completeAllocation(CommandResult result) {
    allocating = false;
    List<Allocation> allocations = List.copyOf(waitingAllocations);
    waitingAllocations.clear();
    if (result.isOk()) {
      nextId = result.value();
      endId = nextId + config.producerIdBlockSize();
      allocatedAtNanos = loop.getMonotonicNanos();
      allocations.forEach(this::allocateId);
    } else {
      allocations.forEach(this::assignIdFromBlock);
    }
  }

  private void assignIdFromBlock(Allocation allocation) {
    if (nextId < endId) {
      allocation.onId().accept(nextId++);
    } else {
      allocation.onError().accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  private void refuse(KafkaRequest request, Errors error) {
    request.respond(
        new InitProducerIdResponseData()
            .setErrorCode(errors.recordError(error))
            .setProducerEpoch((short) -1));
  }
}
