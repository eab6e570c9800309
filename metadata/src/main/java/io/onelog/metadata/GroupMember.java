package io.onelog.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer group. The arrays are opaque to the controller and must not be modified.
 *
 * @param instanceId the id of a static member
 * @param subscription the member's metadata for the group's protocol
 */
public record GroupMember(
    String memberId,
    @Nullable String instanceId,
    String clientId,
    String clientHost,
    int sessionTimeoutMs,
    int rebalanceTimeoutMs,
    byte[] subscription,
    byte[] assignment) {}
