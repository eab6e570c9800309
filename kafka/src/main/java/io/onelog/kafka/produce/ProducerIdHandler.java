package io.onelog.kafka.produce;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  private final EventLoop loop;
  private final ProduceConfig config;
  private final ClusterView cluster;
  private final ErrorCounter errors;

  /** Holds at most one request per connection. */
  private final Set<KafkaRequest> waitingRequests = new LinkedHashSet<>();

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

  public void registerApis(ApiRegistry registry) {
    registry.register(
        InitProducerIdRequestData.class, 4, ApiKeys.INIT_PRODUCER_ID, this::handleInitProducerId);
  }

  private void handleInitProducerId(KafkaRequest request, InitProducerIdRequestData body) {
    if (body.transactionalId() == null) {
      assignId(request);
    } else {
      refuse(request, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }
  }

  private void assignId(KafkaRequest request) {
    boolean isBlockRecent = loop.getMonotonicNanos() - allocatedAtNanos < MAX_BLOCK_AGE.toNanos();
    if ((nextId < endId && isBlockRecent) || cluster.isIsolated()) {
      assignIdFromBlock(request);
    } else {
      waitingRequests.add(request);
      request.setCloseListener(() -> waitingRequests.remove(request));
      if (!allocating) {
        allocating = true;
        Command allocate = new Command.AllocateProducerIds(config.producerIdBlockSize());
        cluster.getClient().submit(allocate, this::completeAllocation);
      }
    }
  }

  private void completeAllocation(CommandResult result) {
    allocating = false;
    List<KafkaRequest> requests = List.copyOf(waitingRequests);
    waitingRequests.clear();
    if (result.isOk()) {
      nextId = result.value();
      endId = nextId + config.producerIdBlockSize();
      allocatedAtNanos = loop.getMonotonicNanos();
      requests.forEach(this::assignId);
    } else {
      requests.forEach(this::assignIdFromBlock);
    }
  }

  private void assignIdFromBlock(KafkaRequest request) {
    if (nextId < endId) {
      request.respond(new InitProducerIdResponseData().setProducerId(nextId++));
    } else {
      refuse(request, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  private void refuse(KafkaRequest request, Errors error) {
    request.respond(
        new InitProducerIdResponseData()
            .setErrorCode(errors.recordError(error))
            .setProducerEpoch((short) -1));
  }
}
