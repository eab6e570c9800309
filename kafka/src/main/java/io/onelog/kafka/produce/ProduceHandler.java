package io.onelog.kafka.produce;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardTasks;
import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.protocol.AbandonedRequestCheck;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.ErrorMessages;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordError;
import io.onelog.stream.server.shard.ProduceResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Serves Produce. A response follows the commit of every batch, with {@code acks=1} too. */
final class ProduceHandler {
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 10;
  private static final int FIRST_VERSION_WITH_ABORTABLE_ERROR = 11;
  private static final int FIRST_VERSION_ADDING_PARTITIONS = 12;
  private static final int MAX_RECORD_ERRORS_PER_RESPONSE = 1_000;
  private static final Duration QUORUM_CHECK_INTERVAL = Duration.ofMillis(500);

  /** Replaces a {@code timeout_ms} of 0 or less, within which nothing could commit. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoop loop;
  private final ProduceContext context;
  private final VersionGate versionGate;
  private final SiteAffinity affinity;
  private final ErrorCounter errors;
  private final Counter receivedBytes;

  ProduceHandler(
      Environment environment, ProduceContext context, SiteAffinity affinity, ErrorCounter errors) {
    this.affinity = affinity;
    this.loop = environment.loop();
    this.context = context;
    this.versionGate = environment.getVersionGate();
    this.errors = errors;
    this.receivedBytes = environment.metrics().counter("onelog.kafka.produce.bytes");
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        ProduceRequestData.class,
        FIRST_VERSION_ADDING_PARTITIONS,
        ApiKeys.PRODUCE,
        (request, body) -> new Operation(request, body.acks()).start(body));
  }

  /** One request. Each partition's result reads {@code REQUEST_TIMED_OUT} until it is known. */
  private final class Operation {
    private final KafkaRequest request;
    private final short acks;

    private final ProduceResponseData response = new ProduceResponseData();
    private final CompletionCounter completion = new CompletionCounter(this::finish);
    private final List<PartitionWrite> writes = new ArrayList<>();
    private @Nullable Cancellable timer;
    private int recordErrorCount;
    private boolean isCheckingQuorums;

    Operation(KafkaRequest request, short acks) {
      this.request = request;
      this.acks = acks;
    }

    void start(ProduceRequestData body) {
      // Without a response, a refusal would lose the batches.
      boolean isMisdirected = acks != 0 && affinity.isMisdirected(request);
      TransactionalWrite transaction = describeTransaction(body);
      for (TopicProduceData topic : body.topicData()) {
        TopicProduceResponse topicResult = new TopicProduceResponse().setName(topic.name());
        response.responses().add(topicResult);
        for (PartitionProduceData partition : topic.partitionData()) {
          PartitionProduceResponse result =
              new PartitionProduceResponse()
                  .setIndex(partition.index())
                  .setErrorCode(Errors.REQUEST_TIMED_OUT.code())
                  .setBaseOffset(ProduceResult.NO_OFFSET);
          topicResult.partitionResponses().add(result);
          ShardId shardId = context.directory().findShardId(topic.name(), partition.index());
          if (acks < -1 || acks > 1) {
            result.setErrorCode(Errors.INVALID_REQUIRED_ACKS.code());
          } else if (transaction != null && !versionGate.isActive(V3)) {
            result
                .setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code())
                .setErrorMessage("transactions need cluster version 3; finalize the upgrade");
          } else if (shardId == null) {
            result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
          } else if (isMisdirected) {
            result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
          } else if (partition.records() instanceof MemoryRecords records) {
            receivedBytes.increment(records.sizeInBytes());
            writes.add(new PartitionWrite(shardId, records.buffer(), result));
          } else {
            result.setErrorCode(Errors.INVALID_RECORD.code()).setErrorMessage("records is null");
          }
        }
      }
      Duration timeout =
          body.timeoutMs() > 0 ? Duration.ofMillis(body.timeoutMs()) : DEFAULT_TIMEOUT;
      long deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
      // Without a response, a producer could not resend the batches that a timeout has skipped.
      if (acks != 0) {
        checkProgress(deadlineNanos);
      }
      Runnable onForwarded =
          () -> {
            completion.seal();
            if (acks == 0) {
              checkProgress(deadlineNanos);
            }
          };
      PendingBatches batches =
          new PendingBatches(
              context, request, acks != 0, transaction, writes, completion, onForwarded);
      AbandonedRequestCheck check = request.getClientState().getAbandonedRequestCheck();
      boolean isUnfenced =
          transaction == null
              ? check.followsSilence() && hasOldUnsequencedBatch()
              : !transaction.addsShard();
      if (isUnfenced && acks != 0) {
        check.admitUnfencedProduce(request, batches::processBatches, completion::runAction);
      } else {
        batches.processBatches();
      }
    }

    private @Nullable TransactionalWrite describeTransaction(ProduceRequestData body) {
      if (body.transactionalId() == null) {
        return null;
      }
      boolean addsShard = request.getVersion() >= FIRST_VERSION_ADDING_PARTITIONS;
      AbandonedRequestCheck check = request.getClientState().getAbandonedRequestCheck();
      return new TransactionalWrite(
          body.transactionalId(),
          addsShard,
          !addsShard && versionGate.isActive(V6) ? check.getSilence() : null);
    }

    /** Returns whether a batch lacks a sequence, and no record shows the request to be recent. */
    private boolean hasOldUnsequencedBatch() {
      boolean lacksSequence = false;
      long maxTimestamp = RecordBatch.NO_TIMESTAMP;
      for (PartitionWrite write : writes) {
        RecordBatch header = write.findHeader();
        if (header != null) {
          lacksSequence |= header.getProducerId() == RecordBatch.NO_PRODUCER_ID;
          maxTimestamp = Math.max(maxTimestamp, header.getMaxTimestamp());
        }
      }
      return lacksSequence
          && !AbandonedRequestCheck.isRecent(maxTimestamp, loop.getClock().getTimeMillis());
    }

    /**
     * Ends the request at its deadline, or once a shard has lost its quorum, so that the client
     * need not wait for its own timeout before it looks for a new leader.
     */
    private void checkProgress(long deadlineNanos) {
      if (completion.isDone()) {
        return;
      }
      long delayNanos =
          Math.clamp(deadlineNanos - loop.getMonotonicNanos(), 0, QUORUM_CHECK_INTERVAL.toNanos());
      timer =
          loop.schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                if (loop.getMonotonicNanos() >= deadlineNanos) {
                  completion.runAction();
                } else {
                  checkQuorums();
                }
                checkProgress(deadlineNanos);
              });
    }

    private void checkQuorums() {
      if (isCheckingQuorums) {
        return;
      }
      isCheckingQuorums = true;
      ShardTasks<ShardWriter> tasks = new ShardTasks<>(context.writers());
      for (PartitionWrite write : writes) {
        tasks.addTask(
            write.getShardId(),
            (writer, onDone) -> {
              if (writer.dispatcher().lacksQuorum(write.getShardId())) {
                loop.execute(completion::runAction);
              }
              onDone.run();
            });
      }
      tasks.runTasks(loop, () -> isCheckingQuorums = false);
    }

    private void describeOutcome(PartitionWrite write) {
      PartitionWrite.Outcome outcome = write.getOutcome();
      if (outcome != null) {
        ProduceResult result = outcome.result();
        ProduceError error =
            result.error() == ProduceError.TRANSACTION_ABORTABLE
                    && request.getVersion() < FIRST_VERSION_WITH_ABORTABLE_ERROR
                ? ProduceError.INVALID_TXN_STATE
                : result.error();
        write
            .getResponse()
            .setErrorCode(error.getCode())
            .setBaseOffset(result.baseOffset())
            .setLogAppendTimeMs(result.appendTimeMillis())
            .setErrorMessage(ErrorMessages.truncateMessage(result.errorMessage()));
        addRecordErrors(result.recordErrors(), write.getResponse());
        addLeaderHint(
            context.directory().translateHint(request, write.getShardId(), outcome.leaderHint()),
            write.getResponse());
      }
    }

    private void addRecordErrors(List<RecordError> recordErrors, PartitionProduceResponse result) {
      for (RecordError error : recordErrors) {
        if (recordErrorCount++ < MAX_RECORD_ERRORS_PER_RESPONSE) {
          result
              .recordErrors()
              .add(
                  new BatchIndexAndErrorMessage()
                      .setBatchIndex(error.index())
                      .setBatchIndexErrorMessage(ErrorMessages.truncateMessage(error.message())));
        }
      }
    }

    private void addLeaderHint(
        ShardAccess.@Nullable LeaderHint hint, PartitionProduceResponse result) {
      if (hint == null || request.getVersion() < FIRST_VERSION_WITH_LEADER_HINT) {
        return;
      }
      Broker leader = hint.leader();
      result.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(hint.leaderEpoch());
      if (response.nodeEndpoints().find(leader.id()) == null) {
        response
            .nodeEndpoints()
            .add(
                new NodeEndpoint()
                    .setNodeId(leader.id())
                    .setHost(leader.host())
                    .setPort(leader.port())
                    .setRack(leader.rack()));
      }
    }

    private void finish() {
      if (timer != null) {
        timer.cancel();
      }
      // A completed request is no longer charged for its queued batches.
      writes.forEach(PartitionWrite::releaseBytes);
      writes.forEach(this::describeOutcome);
      Errors lastError = Errors.NONE;
      for (TopicProduceResponse topic : response.responses()) {
        for (PartitionProduceResponse result : topic.partitionResponses()) {
          if (result.errorCode() != Errors.NONE.code()) {
            lastError = Errors.forCode(result.errorCode());
            errors.recordError(lastError);
          }
        }
      }
      if (acks != 0) {
        request.respond(response);
      } else if (lastError == Errors.NONE) {
        request.complete();
      } else {
        request.closeConnection(
            KafkaCloseReason.FAILED_UNACKNOWLEDGED_PRODUCE, "acks=0, error=" + lastError);
      }
    }
  }
}
