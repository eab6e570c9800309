package io.onelog.kafka.group;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.transaction.TransactionErrors;
import io.onelog.metadata.Command;
import io.onelog.metadata.GroupMember;
import io.onelog.security.AuditLog;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.ProducerEpoch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves TxnOffsetCommit. It checks the member, and the transaction's coordinator then has the
 * controller stage the offsets, so that they cannot arrive there after the transaction's end.
 */
final class TxnOffsetCommitHandler {
  private static final int FIRST_VERSION_THAT_ADDS_GROUP = 5;

  private final GroupCoordinator coordinator;
  private final OffsetCommitHandler parser;
  private final TransactionClient transactions;
  private final Environment environment;

  TxnOffsetCommitHandler(
      GroupCoordinator coordinator,
      OffsetCommitHandler parser,
      TransactionClient transactions,
      Environment environment) {
    this.coordinator = coordinator;
    this.parser = parser;
    this.transactions = transactions;
    this.environment = environment;
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        TxnOffsetCommitRequestData.class, 5, ApiKeys.TXN_OFFSET_COMMIT, this::handleCommit);
  }

  private void handleCommit(KafkaRequest request, TxnOffsetCommitRequestData body) {
    OffsetCommitRequestData commit = toOffsetCommit(body);
    OffsetCommitHandler.ParsedCommit parsed =
        parser.parseCommit(
            commit, request.getClientState().createCommitOrigin(body.generationIdOrMemberEpoch()));
    Consumer<Errors> responder =
        error ->
            request.respond(
                toResponse(
                    parsed
                        .responseFactory()
                        .apply(
                            error == Errors.STALE_MEMBER_EPOCH
                                ? Errors.ILLEGAL_GENERATION
                                : error)));
    Errors error = checkMember(commit);
    if (error != Errors.NONE || parsed.offsets().isEmpty()) {
      coordinator.confirmError(body.groupId(), error, responder);
      return;
    }
    CoordinatedGroup group = coordinator.loadGroup(body.groupId());
    List<String> rewinds = parser.describeRewinds(commit, parsed.offsets());
    transactions.submitOperation(
        new CoordinatorOperation.StageOffsets(
            body.transactionalId(),
            new ProducerEpoch(body.producerId(), body.producerEpoch()),
            body.groupId(),
            request.getVersion() >= FIRST_VERSION_THAT_ADDS_GROUP,
            namesMember(commit) ? group.getCommitGeneration(commit) : -1,
            parsed.offsets(),
            createFence(group, commit),
            findEarliestSendMs(request)),
        callback -> checkAbandoned(request, callback),
        result -> {
          logRewinds(request, body, rewinds, result);
          if (result.status() == CoordinatorResult.Status.STALE_GENERATION) {
            refuseStaleMember(group, commit, responder);
          } else {
            handleResult(request, result, responder);
          }
        });
  }

  /** Only the sender of a forwarded request sees the close of a connection that is not read. */
  private void checkAbandoned(KafkaRequest request, Consumer<Boolean> callback) {
    if (request.isForwarded()) {
      request.checkAbandoned(environment.loop(), callback);
    } else {
      request.checkClosed(environment.loop(), callback);
    }
  }

  /**
   * KafkaJS leaves the connection of a request open that it has given up. Only a request that it
   * still awaits is repeated after a retriable error, which then bounds its age.
   */
  private long findEarliestSendMs(KafkaRequest request) {
    if (request.getVersion() >= FIRST_VERSION_THAT_ADDS_GROUP
        || !environment.getVersionGate().isActive(ClusterVersion.V4)) {
      return 0;
    }
    long maxAgeNanos = environment.loop().getMonotonicNanos() - request.getEarliestSendNanos();
    return environment.loop().getClock().getElapsedMillis()
        - TimeUnit.NANOSECONDS.toMillis(maxAgeNanos);
  }

  /** The offsets may reach the controller seconds after {@link #checkMember}. */
  private Command.@Nullable MemberFence createFence(
      CoordinatedGroup group, OffsetCommitRequestData commit) {
    if (!namesMember(commit)
        || group.getState() == GroupState.EMPTY
        || !environment.getVersionGate().isActive(ClusterVersion.V4)) {
      return null;
    }
    // The subscription of a member in the consumer protocol includes its partitions.
    GroupMember saved =
        group instanceof ConsumerGroup
            ? coordinator.getSavedGroup(commit.groupId()).membership().findMember(commit.memberId())
            : null;
    return new Command.MemberFence(
        commit.memberId(), saved == null ? 0 : saved.computeSubscriptionChecksum());
  }

  private void refuseStaleMember(
      CoordinatedGroup group, OffsetCommitRequestData commit, Consumer<Errors> responder) {
    Errors error = checkMember(commit);
    if (error != Errors.NONE) {
      coordinator.confirmError(commit.groupId(), error, responder);
    } else {
      // A consumer group may change without affecting the member's partitions, so it should retry.
      responder.accept(
          group instanceof ConsumerGroup
              ? Errors.COORDINATOR_LOAD_IN_PROGRESS
              : Errors.ILLEGAL_GENERATION);
    }
  }

  /**
   * Only this request names the author. The transaction may end on another node, or by a timeout.
   */
  private static void logRewinds(
      KafkaRequest request,
      TxnOffsetCommitRequestData body,
      List<String> rewinds,
      CoordinatorResult result) {
    if (!rewinds.isEmpty()
        && (result.isOk() || result.status() == CoordinatorResult.Status.UNAVAILABLE)) {
      AuditLog.logChange(
          request.getPermissions().getPrincipal().name(),
          result.isOk() ? "applied" : "may have applied",
          "a rewind of group '%s': %s, if the transaction of '%s' commits"
              .formatted(body.groupId(), rewinds, body.transactionalId()));
    }
  }

  private void handleResult(
      KafkaRequest request, CoordinatorResult result, Consumer<Errors> responder) {
    if (result.status() == CoordinatorResult.Status.SUPERSEDED) {
      // An error would be retried on this connection. A live client retries on a new one.
      request.closeConnection(
          KafkaCloseReason.SUPERSEDED_COMMIT, "another connection has since sent greater offsets");
      return;
    }
    if (result.status() == CoordinatorResult.Status.UNAVAILABLE) {
      request.getClientState().replaceConnectionId(environment.loop().getRandom().nextLong());
    }
    responder.accept(
        TransactionErrors.toError(result, ApiKeys.TXN_OFFSET_COMMIT, request.getVersion()));
  }

  /** As in Kafka, a producer need not name a member, and a rebalance does not refuse its commit. */
  private Errors checkMember(OffsetCommitRequestData commit) {
    if (!GroupCoordinator.isValidGroupId(commit.groupId())) {
      return Errors.INVALID_GROUP_ID;
    }
    Errors error = coordinator.checkWritable(commit.groupId());
    if (error == Errors.NONE && namesMember(commit)) {
      error = coordinator.loadGroup(commit.groupId()).checkCommit(commit);
    }
    return error == Errors.REBALANCE_IN_PROGRESS ? Errors.NONE : error;
  }

  private static boolean namesMember(OffsetCommitRequestData commit) {
    return commit.generationIdOrMemberEpoch() >= 0
        || !commit.memberId().isEmpty()
        || commit.groupInstanceId() != null;
  }

  private static OffsetCommitRequestData toOffsetCommit(TxnOffsetCommitRequestData body) {
    OffsetCommitRequestData commit =
        new OffsetCommitRequestData()
            .setGroupId(body.groupId())
            .setGenerationIdOrMemberEpoch(body.generationIdOrMemberEpoch())
            .setMemberId(body.memberId())
            .setGroupInstanceId(body.groupInstanceId());
    for (var topic : body.topics()) {
      OffsetCommitRequestTopic copy = new OffsetCommitRequestTopic().setName(topic.name());
      commit.topics().add(copy);
      for (var partition : topic.partitions()) {
        copy.partitions()
            .add(
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setCommittedOffset(partition.committedOffset())
                    .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
                    .setCommittedMetadata(partition.committedMetadata()));
      }
    }
    return commit;
  }

  private static TxnOffsetCommitResponseData toResponse(OffsetCommitResponseData committed) {
    TxnOffsetCommitResponseData response = new TxnOffsetCommitResponseData();
    for (var topic : committed.topics()) {
      TxnOffsetCommitResponseTopic copy = new TxnOffsetCommitResponseTopic().setName(topic.name());
      response.topics().add(copy);
      for (var partition : topic.partitions()) {
        copy.partitions()
            .add(
                new TxnOffsetCommitResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(partition.errorCode()));
      }
    }
    return response;
  }
}
