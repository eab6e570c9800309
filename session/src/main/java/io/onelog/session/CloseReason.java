package io.onelog.session;

/** Why a connection lost its session, or did not get it. */
public enum CloseReason {
  /** A newer connection has the same client id. */
  TAKEN_OVER,

  /** Too many connects are waiting. The device should retry. */
  SERVER_BUSY,

  /**
   * The gateway was out of contact with the session shard for so long that the shard ended the
   * connection. The device should reconnect.
   */
  CONNECTION_LOST,

  /** The session shard has no memory for a new session, or for the growth of this one. */
  MEMORY_LIMIT,
  /** The client id has no password, or another one. */
  BAD_PASSWORD,

  /** An operator has revoked or deleted the device. */
  REVOKED,

  /** The client id's session or password belongs to another principal. */
  FOREIGN_CLIENT_ID,
  /** No rule allows the client id. */
  CLIENT_ID_NOT_AUTHORIZED,
  /** No rule allows the topic of the will. */
  WILL_NOT_AUTHORIZED,

  /** The connection holds messages that its principal may no longer receive, but must not drop. */
  ACCESS_CHANGED,

  /** An operator has ended the established connection. */
  ADMINISTRATIVE_ACTION,
  /** The shard of the retained will has no space for it. */
  RETAINED_QUOTA_EXCEEDED
}
