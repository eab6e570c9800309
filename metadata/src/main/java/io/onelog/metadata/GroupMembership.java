package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.FollowsRemoved;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a consumer group.
 *
 * @param isRebalancing whether the members of a classic group must join again
 * @param awaitsAssignment whether they have joined this generation, whose assignment the leader has
 *     yet to send
 */
public record GroupMembership(
    int generation,
    String protocolType,
    @Nullable String protocolName,
    @Nullable String leaderMemberId,
    List<GroupMember> members,
    @FollowsRemoved(type = int.class, firstVersion = 4, lastVersion = 5) @AddedIn(formatVersion = 5)
        boolean isRebalancing,
    @AddedIn(formatVersion = 6) boolean awaitsAssignment) {

  /** The membership of a group that only stores offsets. */
  public static final GroupMembership EMPTY = new GroupMembership(0, "", null, null, List.of());

  public GroupMembership {
    members = List.copyOf(members);
  }

  public GroupMembership(
      int generation,
      String protocolType,
      @Nullable String protocolName,
      @Nullable String leaderMemberId,
      List<GroupMember> members) {
    this(generation, protocolType, protocolName, leaderMemberId, members, false, false);
  }

  public @Nullable GroupMember findMember(String memberId) {
    return members.stream()
        .filter(member -> member.memberId().equals(memberId))
        .findFirst()
        .orElse(null);
  }
}
