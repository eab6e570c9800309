package io.onelog.session.server.shard.connection;

/** What a leader knows, in memory only, about a connection on one channel. */
enum AttachmentPhase {
  /** The Connect is logged, and its answer has not been sent. */
  ACCEPTED,
  /** The gateway has the answer, and deliveries may follow. */
  ESTABLISHED,
  /** The gateway has not reacted to the request to prepare a takeover. */
  TAKEOVER_REQUESTED,
  /** The gateway has reported that the takeover must wait for its input. */
  TAKEOVER_DELAYED,
  /** The connection has ended, or has attached to another channel. */
  DETACHED;

  boolean canPrecede(AttachmentPhase next) {
    return switch (next) {
      case ACCEPTED -> false;
      case ESTABLISHED -> this != ESTABLISHED && this != DETACHED;
      case TAKEOVER_REQUESTED -> this == ESTABLISHED;
      case TAKEOVER_DELAYED -> this == TAKEOVER_REQUESTED;
      case DETACHED -> this != DETACHED;
    };
  }
}
