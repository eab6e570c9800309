package io.onelog.kafka.group;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ConnectionMembership;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Finds the offsets of one OffsetCommit that are positions in a deleted topic. The request names
 * topics, so it would otherwise release unread records of a new topic with the same name.
 */
final class StalePositionCheck {
  private final ClusterView cluster;
  private final OffsetCommitRequestData body;
  private final Map<ShardId, CommittedOffset> offsets;

  /**
   * The offsets above 0 in a topic that was created again, without a leader epoch of that topic.
   */
  private final List<Map.Entry<ShardId, CommittedOffset>> unverifiedOffsets;

  private final Map<ShardId, Errors> errorsByShard = new HashMap<>();

  StalePositionCheck(
      ClusterView cluster, OffsetCommitRequestData body, Map<ShardId, CommittedOffset> offsets) {
    this.cluster = cluster;
    this.body = body;
    this.offsets = offsets;
    this.unverifiedOffsets = offsets.entrySet().stream().filter(this::isUnverified).toList();
  }

  /**
   * Refuses offsets with a deleted topic's epoch or beyond the log end. It may complete at once.
   */
  void checkLogs(LogEndQueries logEnds, Runnable onDone) {
    CompletionCounter completion = new CompletionCounter(onDone);
    for (Map.Entry<ShardId, CommittedOffset> entry : unverifiedOffsets) {
      ShardId shardId = entry.getKey();
      // Leader epochs start at 1, so a lower one identifies no stream.
      if (entry.getValue().leaderEpoch() > 0) {
        errorsByShard.put(shardId, Errors.OFFSET_OUT_OF_RANGE);
        continue;
      }
      completion.startOperation();
      logEnds.locateOffset(
          shardId,
          entry.getValue().offset(),
          outcome -> {
            errorsByShard.put(
                shardId,
                switch (outcome) {
                  case WITHIN_LOG -> Errors.NONE;
                  case BEYOND_END -> Errors.OFFSET_OUT_OF_RANGE;
                  case UNKNOWN -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
                });
            completion.completeOperation();
          });
    }
    completion.seal();
  }

  /**
   * Also refuses a current or former member's offsets that its assignment does not cover, and
   * returns what to store. A refused member gets offset 0 where its group has none, because {@code
   * auto.offset.reset} would skip the new topic's records.
   *
   * @param group must have accepted the sender in this task
   */
  Map<ShardId, CommittedOffset> selectOffsets(
      CoordinatedGroup group, ConnectionMembership membership) {
    List<Map.Entry<ShardId, CommittedOffset>> checkedOffsets =
        offsets.entrySet().stream().filter(this::isInRecreatedTopic).toList();
    if (checkedOffsets.isEmpty()) {
      return offsets;
    }
    Map<ShardId, CommittedOffset> selected = new TreeMap<>(offsets);
    GroupInfo saved = cluster.getClient().getGroups().getGroup(body.groupId());
    for (Map.Entry<ShardId, CommittedOffset> entry : checkedOffsets) {
      ShardId shardId = entry.getKey();
      boolean isStaleMember =
          body.generationIdOrMemberEpoch() >= 0
              && (getError(shardId) == Errors.OFFSET_OUT_OF_RANGE
                  || !group.mayBeAssigned(body.memberId(), shardId, !isUnverified(entry)));
      if (isStaleMember) {
        errorsByShard.put(shardId, group.refuseStalePosition());
      }
      CommittedOffset savedOffset = saved == null ? null : saved.offsets().get(shardId);
      boolean isStaleFormerMember =
          body.generationIdOrMemberEpoch() < 0
              && isUnverified(entry)
              && membership.mayPredateStream(
                  body.groupId(),
                  requireNonNull(cluster.getMetadata().getStream(shardId.streamId())),
                  savedOffset != null && savedOffset.offset() == 0);
      if (isStaleFormerMember) {
        errorsByShard.put(shardId, Errors.UNKNOWN_MEMBER_ID);
      }
      if ((isStaleMember || isStaleFormerMember) && savedOffset == null) {
        selected.put(shardId, new CommittedOffset(0, -1, "", entry.getValue().origin()));
      } else if (getError(shardId) != Errors.NONE) {
        selected.remove(shardId);
      }
    }
    return selected;
  }

  /** Returns why the offset of {@code shardId} was refused, or {@link Errors#NONE}. */
  Errors getError(ShardId shardId) {
    return errorsByShard.getOrDefault(shardId, Errors.NONE);
  }

  /** A consumer commits offset 0 with its old epoch after it has validated its position. */
  private boolean isInRecreatedTopic(Map.Entry<ShardId, CommittedOffset> entry) {
    StreamInfo stream = cluster.getMetadata().getStream(entry.getKey().streamId());
    return stream != null && stream.inheritedLeaderEpoch() > 0 && entry.getValue().offset() > 0;
  }

  private boolean isUnverified(Map.Entry<ShardId, CommittedOffset> entry) {
    StreamInfo stream = cluster.getMetadata().getStream(entry.getKey().streamId());
    return stream != null
        && isInRecreatedTopic(entry)
        && entry.getValue().leaderEpoch() <= stream.inheritedLeaderEpoch();
  }
}
