package io.onelog.metadata;

import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.User;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Upper estimates of the heap that one copy of the controller's records takes. The voters admit
 * commands by them, so a changed value needs a new format version of the entries.
 */
public final class ControllerSizes {
  /** A {@link ShardInfo} with its lists of nodes. */
  public static final int SHARD_BYTES = 176;

  /** A {@link StreamInfo} with its settings and its entries in an image's indexes. */
  private static final int STREAM_BYTES = 512;

  private static final int GROUP_BYTES = 640;
  private static final int MEMBER_BYTES = 96;
  private static final int SET_ENTRY_BYTES = 40;
  private static final int STRING_BYTES = 48;

  /** A user with a credential for each SCRAM mechanism. */
  private static final int USER_BYTES = 768;

  private static final int RULE_BYTES = 64;

  /** The release, index entry and lag sample of one stream of a group. */
  private static final int GROUP_STREAM_BYTES = 160;

  /** A map entry with its key and its {@link CommittedOffset} or {@link StagedOffsets}. */
  private static final int STAGED_OFFSET_BYTES = 144;

  private ControllerSizes() {}

  public static long measureString(@Nullable String text) {
    return text == null || text.isEmpty()
        ? 0
        : STRING_BYTES + (long) Character.BYTES * text.length();
  }

  public static long measureStream(String name, StreamConfig config, int shardCount) {
    return STREAM_BYTES
        + measureString(name)
        + measureString(config.template().beforeKey())
        + measureString(config.template().afterKey())
        + (long) SHARD_BYTES * shardCount;
  }

  public static long measureStream(StreamInfo stream) {
    return measureStream(stream.name(), stream.config(), stream.getShardCount());
  }

  /**
   * Counts an offset for every shard of the group's streams, so that committing one adds nothing.
   */
  public static GroupSize measureGroup(GroupInfo group, ClusterMetadata metadata) {
    String creatorName = group.protection().creatorName();
    long offsetBytes =
        measureEmptyGroup(group.groupId()) + (creatorName == null ? 0 : measureString(creatorName));
    for (StreamInfo stream : group.listStreams(metadata)) {
      offsetBytes +=
          GROUP_STREAM_BYTES + (long) OffsetTable.MAX_OFFSET_BYTES * stream.getShardCount();
    }
    return new GroupSize(
        offsetBytes,
        measureMembers(group.membership(), group.protection()),
        group.getOffsetTable().computeMetadataBytes()
            + measureStagedOffsets(group.stagedOffsets()));
  }

  public static long measureStagedOffsets(Map<String, StagedOffsets> stagedById) {
    long sizeBytes = 0;
    for (Map.Entry<String, StagedOffsets> entry : stagedById.entrySet()) {
      sizeBytes += STAGED_OFFSET_BYTES + measureString(entry.getKey());
      for (CommittedOffset offset : entry.getValue().offsets().values()) {
        sizeBytes += STAGED_OFFSET_BYTES + measureString(offset.metadata());
      }
    }
    return sizeBytes;
  }

  public static long measureEmptyGroup(String groupId) {
    return GROUP_BYTES + measureString(groupId);
  }

  /** Measures the members and the subscribed names. A null argument counts as empty. */
  public static long measureMembers(
      @Nullable GroupMembership membership, @Nullable GroupProtection protection) {
    long sizeBytes = membership == null ? 0 : measureMembership(membership);
    return protection == null
        ? sizeBytes
        : sizeBytes
            + measureNames(protection.subscribedStreamNames())
            + measureNames(protection.deletionTimesMsByName().keySet());
  }

  private static long measureNames(Set<String> names) {
    return names.stream().mapToLong(name -> SET_ENTRY_BYTES + measureString(name)).sum();
  }

  public static long measureAccessControl(AccessControl access) {
    long sizeBytes = 0;
    for (User user : access.users().values()) {
      sizeBytes +=
          USER_BYTES
              + 2 * measureString(user.name())
              + user.roles().stream().mapToLong(ControllerSizes::measureString).sum();
    }
    for (AccessRule rule : access.rules()) {
      sizeBytes +=
          RULE_BYTES
              + measureString(rule.subject().name())
              + measureString(rule.name())
              + measureString(rule.key());
    }
    return sizeBytes;
  }

  private static long measureMembership(GroupMembership membership) {
    long sizeBytes =
        measureString(membership.protocolType())
            + measureString(membership.protocolName())
            + measureString(membership.leaderMemberId());
    for (GroupMember member : membership.members()) {
      sizeBytes +=
          MEMBER_BYTES
              + measureString(member.memberId())
              + measureString(member.instanceId())
              + measureString(member.clientId())
              + measureString(member.clientHost())
              + measureString(member.userName())
              + member.protocolNames().stream().mapToLong(ControllerSizes::measureString).sum()
              + member.subscription().length
              + member.assignment().length;
    }
    return sizeBytes;
  }
}
