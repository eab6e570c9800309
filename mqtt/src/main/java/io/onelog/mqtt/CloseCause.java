package io.onelog.mqtt;

import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.session.CloseReason;
import io.onelog.session.EndReason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Why a connection ended. Each cause is a tag value of the counter of closed connections. */
enum CloseCause {
  CLIENT_DISCONNECT(null),
  SOCKET_CLOSED(null),
  /** The reason code is that of the violation. */
  PROTOCOL_VIOLATION(null),
  CONNECTION_LIMIT(null),
  CONNECT_TIMEOUT(null),
  WRITE_TIMEOUT(null),
  BUFFER_OVERLOAD(null),
  KEEP_ALIVE_TIMEOUT(ReasonCode.KEEP_ALIVE_TIMEOUT),
  CONNECT_OVERLOAD(ReasonCode.SERVER_BUSY),
  /** The session shard has no memory for the session, or for its growth. */
  SESSION_MEMORY_LIMIT(ReasonCode.QUOTA_EXCEEDED),
  /** A packet has waited too long for the cluster, or the gateway's lease has expired. */
  HOLD_TIMEOUT(ReasonCode.SERVER_BUSY),
  STREAM_DELETED(ReasonCode.SERVER_BUSY),
  /** A retained message was refused, and no negative acknowledgment can say so. */
  RETAINED_QUOTA_EXCEEDED(ReasonCode.QUOTA_EXCEEDED),
  SESSION_LOST(ReasonCode.SERVER_BUSY),
  /** A stream shard has seen a newer connection of the session, or the end of the session. */
  PUBLISH_FENCED(ReasonCode.SESSION_TAKEN_OVER),
  TAKEN_OVER(ReasonCode.SESSION_TAKEN_OVER),
  /** The gateway was paused or fenced before it sent CONNACK. */
  STALE_CONNECT(null),
  NO_CREDENTIALS(ReasonCode.NOT_AUTHORIZED),
  BAD_DEVICE_PASSWORD(ReasonCode.BAD_USER_NAME_OR_PASSWORD),
  BAD_USER_PASSWORD(ReasonCode.BAD_USER_NAME_OR_PASSWORD),
  BAD_TOKEN(ReasonCode.BAD_USER_NAME_OR_PASSWORD),
  /** The certificate names another client id, a node, or no user that accepts certificates. */
  BAD_CERTIFICATE(ReasonCode.NOT_AUTHORIZED),
  AUTHENTICATION_OVERLOAD(ReasonCode.SERVER_BUSY),
  /** Users or rules that may be outdated have refused a CONNECT. */
  STALE_RULES(ReasonCode.SERVER_BUSY),
  TOKEN_EXPIRED(ReasonCode.MAXIMUM_CONNECT_TIME),
  REVOKED(ReasonCode.NOT_AUTHORIZED),
  /** The device was revoked or deleted while its CONNECT was pending. A retry gets the verdict. */
  CREDENTIAL_CHANGED(null),
  /** The client id's session or password belongs to another principal. */
  FOREIGN_CLIENT_ID(ReasonCode.NOT_AUTHORIZED),
  CLIENT_ID_NOT_AUTHORIZED(ReasonCode.NOT_AUTHORIZED),
  WILL_NOT_AUTHORIZED(ReasonCode.NOT_AUTHORIZED),
  /** A publish was refused, and no negative acknowledgment can say so. */
  PUBLISH_NOT_AUTHORIZED(ReasonCode.NOT_AUTHORIZED),
  /** The user or the rules changed under an open connection. */
  ACCESS_CHANGED(ReasonCode.NOT_AUTHORIZED),
  ADMINISTRATIVE_ACTION(ReasonCode.ADMINISTRATIVE_ACTION),
  SHUTDOWN(ReasonCode.SERVER_SHUTTING_DOWN);

  private final @Nullable ReasonCode reasonCode;

  CloseCause(@Nullable ReasonCode reasonCode) {
    this.reasonCode = reasonCode;
  }

  static CloseCause fromSessionReason(CloseReason reason) {
    return switch (reason) {
      case ADMINISTRATIVE_ACTION -> ADMINISTRATIVE_ACTION;
      case TAKEN_OVER -> TAKEN_OVER;
      case RETAINED_QUOTA_EXCEEDED -> RETAINED_QUOTA_EXCEEDED;
      case MEMORY_LIMIT -> SESSION_MEMORY_LIMIT;
      case SERVER_BUSY -> CONNECT_OVERLOAD;
      case CONNECTION_LOST -> SESSION_LOST;
      case BAD_PASSWORD -> BAD_DEVICE_PASSWORD;
      case REVOKED -> REVOKED;
      case CLIENT_ID_NOT_AUTHORIZED -> CLIENT_ID_NOT_AUTHORIZED;
      case WILL_NOT_AUTHORIZED -> WILL_NOT_AUTHORIZED;
      case FOREIGN_CLIENT_ID -> FOREIGN_CLIENT_ID;
      case ACCESS_CHANGED -> ACCESS_CHANGED;
    };
  }

  /**
   * Returns what the session shard logs for a connection that the gateway ends without a
   * DISCONNECT.
   */
  EndReason toEndReason() {
    return switch (this) {
      case SOCKET_CLOSED -> EndReason.SOCKET_CLOSED;
      case KEEP_ALIVE_TIMEOUT -> EndReason.KEEP_ALIVE_TIMEOUT;
      case PROTOCOL_VIOLATION -> EndReason.PROTOCOL_VIOLATION;
      case REVOKED -> EndReason.REVOKED;
      case ACCESS_CHANGED -> EndReason.ACCESS_CHANGED;
      default -> EndReason.CLOSED_BY_GATEWAY;
    };
  }

  /**
   * Returns whether a newer user or rule could prevent this refusal. An unknown user's password
   * counts as a device's.
   */
  boolean dependsOnAccessControl() {
    return switch (this) {
      case BAD_DEVICE_PASSWORD,
          BAD_USER_PASSWORD,
          BAD_TOKEN,
          BAD_CERTIFICATE,
          CLIENT_ID_NOT_AUTHORIZED,
          WILL_NOT_AUTHORIZED ->
          true;
      default -> false;
    };
  }

  /** Returns whether a packet of the client ended the connection, so that no later one counts. */
  boolean isCausedByPacket() {
    return switch (this) {
      case CLIENT_DISCONNECT, PROTOCOL_VIOLATION, PUBLISH_NOT_AUTHORIZED, RETAINED_QUOTA_EXCEEDED ->
          true;
      default -> false;
    };
  }

  /** Returns whether an outage can end all of a gateway's connections at once with this cause. */
  boolean isCausedByOutage() {
    return this == HOLD_TIMEOUT || this == SESSION_LOST;
  }

  /** Returns how long the close may be delayed to search unread input for a DISCONNECT. */
  Duration getInputDiscardTimeout() {
    return switch (this) {
      case HOLD_TIMEOUT, PROTOCOL_VIOLATION -> Duration.ofSeconds(5);
      case TAKEN_OVER, SHUTDOWN -> Duration.ofMillis(500);
      default -> Duration.ZERO;
    };
  }

  /** Returns the reason to send to the client, or null to close without a packet. */
  @Nullable ReasonCode getReasonCode() {
    return reasonCode;
  }

  /**
   * Returns the reason for a negative CONNACK, or null for a transient cause. Some clients take
   * every negative CONNACK as final, and all of them reconnect after a close.
   */
  @Nullable ReasonCode getRefusalCode() {
    return reasonCode == ReasonCode.BAD_USER_NAME_OR_PASSWORD
            || reasonCode == ReasonCode.NOT_AUTHORIZED
            || reasonCode == ReasonCode.QUOTA_EXCEEDED
        ? reasonCode
        : null;
  }

  /** Returns whether the refusal is delayed, so that its time reveals no user name. */
  boolean isBadSecret() {
    return this == BAD_USER_PASSWORD || this == BAD_DEVICE_PASSWORD || this == BAD_TOKEN;
  }
}
