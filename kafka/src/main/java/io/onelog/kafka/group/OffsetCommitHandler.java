package io.onelog.kafka.group;

import static java.util.Objects.requireNonNullElse;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.AbandonedRequestCheck;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommitOrigin;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupOrder;
import io.onelog.metadata.StreamInfo;
import io.onelog.security.AuditLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves OffsetCommit. The response follows the controller's commit. */
final class OffsetCommitHandler {
  private final GroupCoordinator coordinator;
  private final GroupConfig config;
  private final ClusterView cluster;

  private final ErrorCounter errors;
  private final EventLoop loop;
  private final VersionGate versionGate;

  OffsetCommitHandler(
      GroupCoordinator coordinator,
      GroupConfig config,
      ClusterView cluster,
      ErrorCounter errors,
      Environment environment) {
    this.coordinator = coordinator;
    this.config = config;
    this.cluster = cluster;

    this.errors = errors;
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        OffsetCommitRequestData.class,
        9,
        ApiKeys.OFFSET_COMMIT,
        (request, body) -> handleCommit(request, body, createOrigin(request, body)));
  }

  /**
   * The valid offsets of a request.
   *
   * @param responseFactory gives their partitions an error, beside those of the invalid ones
   */
  record ParsedCommit(
      Map<ShardId, CommittedOffset> offsets,
      Function<Errors, OffsetCommitResponseData> responseFactory) {}

  private void handleCommit(
      KafkaRequest request, OffsetCommitRequestData body, CommitOrigin origin) {
    ParsedCommit commit = parseCommit(body, origin);
    commitOffsets(
        request,
        body,
        body.generationIdOrMemberEpoch() < 0 && versionGate.isActive(ClusterVersion.V4)
            ? translateReset(body.groupId(), commit.offsets())
            : commit.offsets(),
        error -> request.respond(commit.responseFactory().apply(error)));
  }

  ParsedCommit parseCommit(OffsetCommitRequestData body, CommitOrigin origin) {
    OffsetCommitResponseData response = new OffsetCommitResponseData();
    Map<ShardId, CommittedOffset> offsets = new TreeMap<>();
    List<OffsetCommitResponsePartition> validPartitions = new ArrayList<>();
    for (OffsetCommitRequestTopic topic : body.topics()) {
      OffsetCommitResponseTopic topicResult = new OffsetCommitResponseTopic().setName(topic.name());
      response.topics().add(topicResult);
      for (OffsetCommitRequestPartition partition : topic.partitions()) {
        OffsetCommitResponsePartition result =
            new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        ShardId shardId = cluster.findShardId(topic.name(), partition.partitionIndex());
        String metadata = requireNonNullElse(partition.committedMetadata(), "");
        if (shardId == null) {
          result.setErrorCode(
              errors.recordError(
                  cluster.mayLackStream()
                      ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                      : Errors.UNKNOWN_TOPIC_OR_PARTITION));
        } else if (metadata.length() > config.maxOffsetMetadataLength()) {
          result.setErrorCode(errors.recordError(Errors.OFFSET_METADATA_TOO_LARGE));
        } else {
          validPartitions.add(result);
          offsets.put(
              shardId,
              new CommittedOffset(
                  translateOffset(body.groupId(), shardId, partition.committedOffset()),
                  partition.committedLeaderEpoch(),
                  metadata,
                  origin));
        }
      }
    }
    return new ParsedCommit(
        offsets,
        error -> {
          validPartitions.forEach(result -> result.setErrorCode(errors.recordError(error)));
          return response;
        });
  }

  /** See {@link GroupOrder#translateCommittedOffset}. */
  private long translateOffset(String groupId, ShardId shardId, long offset) {
    StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
    return stream == null
        ? offset
        : GroupOrder.translateCommittedOffset(
            cluster.getClient().getGroups(), stream, shardId.index(), groupId, offset);
  }

  /** See {@link GroupOrder#translateResetOffset}. */
  private Map<ShardId, CommittedOffset> translateReset(
      String groupId, Map<ShardId, CommittedOffset> offsets) {
    Map<ShardId, CommittedOffset> translated = new TreeMap<>(offsets);
    translated.replaceAll(
        (shardId, requested) -> {
          StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
          long offset =
              stream == null
                  ? requested.offset()
                  : GroupOrder.translateResetOffset(
                      cluster.getClient().getGroups(), stream, shardId.index(), groupId, offsets);
          return requested.withOffset(offset);
        });
    return translated;
  }

  /**
   * From outside the group, a late commit and an administrator's rewind are the same request. Only
   * the former is followed by the close of its connection.
   */
  private void handleSupersededCommit(
      KafkaRequest request, OffsetCommitRequestData body, String detail) {
    if (body.generationIdOrMemberEpoch() >= 0) {
      // An error would be retried on this connection. A live client retries on a new one.
      request.closeConnection(KafkaCloseReason.SUPERSEDED_COMMIT, detail);
      return;
    }
    long refusedAtVersion = cluster.getClient().getReceivedVersion();
    Consumer<Boolean> completer =
        isAbandoned -> {
          if (isAbandoned) {
            request.closeConnection(KafkaCloseReason.SUPERSEDED_COMMIT, detail);
          } else {
            request.getClientState().setAcceptedAtVersion(refusedAtVersion);
            CommitOrigin origin = createOrigin(request, body);
            handleCommit(
                request,
                body,
                new CommitOrigin(origin.connectionId(), origin.memberEpoch(), Long.MAX_VALUE));
          }
        };
    loop.schedule(
        AbandonedRequestCheck.CLOSE_TIMEOUT, () -> request.checkAbandoned(loop, completer));
  }

  private static CommitOrigin createOrigin(KafkaRequest request, OffsetCommitRequestData body) {
    return request.getClientState().createCommitOrigin(body.generationIdOrMemberEpoch());
  }

  private void commitOffsets(
      KafkaRequest request,
      OffsetCommitRequestData body,
      Map<ShardId, CommittedOffset> offsets,
      Consumer<Errors> callback) {
    Errors error = coordinator.checkCommit(body);
    if (error == Errors.NONE) {
      error = coordinator.loadGroup(body.groupId()).checkCommit(body);
    }
    if (error != Errors.NONE) {
      coordinator.confirmError(body.groupId(), error, callback);
      return;
    }

    CoordinatedGroup group = coordinator.loadGroup(body.groupId());

    if (offsets.isEmpty()) {
      callback.accept(Errors.NONE);
      return;
    }
    List<String> rewinds = describeRewinds(body, offsets);
    boolean recordsCreator =
        cluster.getMetadata().getMembership().upgrade().isActive(ClusterVersion.V6);
    cluster
        .getClient()
        .submit(
            new Command.CommitOffsets(
                body.groupId(),
                group.getCommitGeneration(body),
                offsets,
                recordsCreator ? request.getUserName() : null),
            result -> {
              if (!rewinds.isEmpty()
                  && (result.isOk() || result.status() == CommandResult.Status.TIMEOUT)) {
                AuditLog.logChange(
                    request.getPermissions().getPrincipal().name(),
                    result.isOk() ? "applied" : "may have applied",
                    "a rewind of group '" + body.groupId() + "': " + rewinds);
              }
              if (result.status() == CommandResult.Status.SUPERSEDED) {
                handleSupersededCommit(request, body, result.message());
              } else if (result.isOk() && cluster.containsDeletedShard(offsets.keySet())) {
                // Those offsets are not stored. The client's retry resolves the topic names again.
                callback.accept(selectRetriableError(body));
              } else {
                callback.accept(toError(result, body, group));
              }
            });
  }

  /** Describes the {@code offsets} that are below the stored ones. Others would flood the log. */
  List<String> describeRewinds(
      OffsetCommitRequestData body, Map<ShardId, CommittedOffset> offsets) {
    GroupInfo saved = cluster.getClient().getGroups().getGroup(body.groupId());
    if (saved == null) {
      return List.of();
    }
    List<String> rewinds = new ArrayList<>();
    offsets.forEach(
        (shardId, requested) -> {
          CommittedOffset stored = saved.offsets().get(shardId);
          StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
          if (stored != null && stream != null && requested.offset() < stored.offset()) {
            rewinds.add(
                "%s-%d from %d to %d"
                    .formatted(
                        stream.name(), shardId.index(), stored.offset(), requested.offset()));
          }
        });
    return rewinds;
  }

  private Errors toError(
      CommandResult result, OffsetCommitRequestData body, CoordinatedGroup group) {
    return switch (result.status()) {
      case OK -> Errors.NONE;
      // The epoch of a consumer group may rise without affecting the member, which should retry.
      case CONFLICT ->
          group instanceof ClassicGroup
              ? Errors.ILLEGAL_GENERATION
              : Errors.COORDINATOR_LOAD_IN_PROGRESS;
      case INVALID_NAME -> Errors.INVALID_GROUP_ID;
      case LIMIT_EXCEEDED -> Errors.INVALID_COMMIT_OFFSET_SIZE;
      default -> selectRetriableError(body);
    };
  }

  /**
   * Makes the client retry on the same connection while this node coordinates the group. The other
   * errors start a FindCoordinator, which may go to an unresponsive node and suspend the member's
   * heartbeats for longer than its session timeout.
   */
  private Errors selectRetriableError(OffsetCommitRequestData body) {
    Errors error = coordinator.checkCommit(body);
    return error == Errors.NONE ? Errors.COORDINATOR_LOAD_IN_PROGRESS : error;
  }
}
