package io.onelog.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One generation of a consumer group. */
public record GroupMembership(
    int generation,
    String protocolType,
    @Nullable String protocolName,
    @Nullable String leaderMemberId,
    List<GroupMember> members) {

  /** The membership of a group that only stores offsets. */
  public static final GroupMembership EMPTY = new GroupMembership(0, "", null, null, List.of());

  public GroupMembership {
    members = List.copyOf(members);
  }
}
