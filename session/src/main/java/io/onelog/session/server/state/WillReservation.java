package io.onelog.session.server.state;

import io.onelog.core.ShardId;

/**
 * Space that {@code shard} may hold for a retained will of {@code clientId}.
 *
 * @param isConfirmed false while the request for the space or for its release may be in flight
 */
public record WillReservation(long id, String clientId, ShardId shard, boolean isConfirmed) {
  public WillReservation withConfirmation(boolean newIsConfirmed) {
    return new WillReservation(id, clientId, shard, newIsConfirmed);
  }
}
