package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.FollowsRemoved;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer group. The arrays are opaque to the controller and must not be modified.
 *
 * @param instanceId the id of a static member
 * @param subscription the member's metadata for the group's protocol
 * @param protocolNames every classic protocol that the member supports, in its order of preference
 * @param userName null if the member did not authenticate
 * @param sessionDeadlineMs the elapsed time at which a silent member expires, if other members wait
 *     for it. Otherwise {@link #NO_DEADLINE}.
 */
public record GroupMember(
    String memberId,
    @Nullable String instanceId,
    String clientId,
    String clientHost,
    int sessionTimeoutMs,
    int rebalanceTimeoutMs,
    byte[] subscription,
    byte[] assignment,
    @FollowsRemoved(type = int.class, firstVersion = 5, lastVersion = 5) @AddedIn(formatVersion = 5)
        List<String> protocolNames,
    @AddedIn(formatVersion = 5) @Nullable String userName,
    @AddedIn(formatVersion = 6) long sessionDeadlineMs) {
  public static final long NO_DEADLINE = 0;

  public GroupMember(
      String memberId,
      @Nullable String instanceId,
      String clientId,
      String clientHost,
      int sessionTimeoutMs,
      int rebalanceTimeoutMs,
      byte[] subscription,
      byte[] assignment) {
    this(
        memberId,
        instanceId,
        clientId,
        clientHost,
        sessionTimeoutMs,
        rebalanceTimeoutMs,
        subscription,
        assignment,
        List.of(),
        null,
        NO_DEADLINE);
  }

  public int computeSubscriptionChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(subscription);
    return (int) checksum.getValue();
  }
}
