package io.onelog.server.api;

import io.onelog.session.Subscription;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.state.SessionDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/sessions/CLIENT_ID}.
 *
 * @param principal who made the latest connection
 * @param gatewayNode the node that holds the connection, if it is in contact with the session
 * @param connectedAtMs when the latest connection began
 * @param disconnectedAtMs null while connected
 * @param pendingCount the unacknowledged messages in the inbox, of which {@code pending} lists one
 *     page, the oldest first
 * @param expiredCount the messages that have left the inbox because they expired
 * @param backlog where further messages wait in the log because the inbox was full
 */
public record SessionView(
    String clientId,
    boolean isConnected,
    String principal,
    SessionAdministration.CredentialState credential,
    @Nullable Integer gatewayNode,
    long connectedAtMs,
    @Nullable Long disconnectedAtMs,
    long expirySeconds,
    @Nullable String willTopic,
    int sessionShard,
    List<Subscription> subscriptions,
    int pendingCount,
    List<PendingMessage> pending,
    int expiredCount,
    List<BacklogStart> backlog) {
  /**
   * A message that the device has not acknowledged.
   *
   * @param record null if the caller may not read the stream, or the record cannot be read
   */
  public record PendingMessage(
      String stream,
      int shard,
      long offset,
      int qos,
      SessionDescription.DeliveryState state,
      @Nullable RecordView record) {}

  /** The first record of a shard that has not been matched against the subscriptions. */
  public record BacklogStart(String stream, int shard, long offset) {}
}
