package io.onelog.session.server.shard.connection;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.security.device.Sha256;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Will;
import io.onelog.session.protocol.ClientKeys;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.DueWill;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.WillReservation;
import io.onelog.session.server.state.WillReservationTable;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reserves space for a retained will in its stream shard before its CONNECT is accepted, and
 * releases it when the will is gone. A reservation is committed as unconfirmed before either
 * request is sent, so a new leader releases or repeats it. See
 * journal/2084-wills-reserve-retained-space.md.
 */
public final class WillReserver {
  enum Status {
    /** The will has its space, or needs none. */
    RESERVED,
    /** The outcome is announced through {@link ConnectArbiter#resumeConnects}. */
    PENDING,
    QUOTA_EXCEEDED,
    /** Too many requests wait for the will's shard. */
    BUSY
  }

  private final SessionShardContext context;
  private final SessionShardState state;
  private final WillReservationTable table;
  private final OperationLog log;
  private final FenceClient fences;
  private final Predecessors predecessors;
  private final ConnectArbiter arbiter;
  private final Publication publication = new Publication();
  private final LongHashSet inFlightIds = new LongHashSet();

  /** The refusals that their CONNECT has yet to take. */
  private final LongHashSet refusedIds = new LongHashSet();

  public WillReserver(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      FenceClient fences,
      Predecessors predecessors,
      ConnectArbiter arbiter) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.fences = fences;
    this.predecessors = predecessors;
    this.arbiter = arbiter;
    table = state.getWillReservations();
    table.markAllClientsChanged();
  }

  /** Starts the reservation that {@code options} needs, unless it exists. */
  Status reserveWill(ConnectOptions options) {
    Will will = options.will();
    WillReservation reservation =
        will == null ? null : createReservation(options.clientId(), will.message());
    if (will == null
        || reservation == null
        || table.getReservations(options.clientId()).contains(reservation.withConfirmation(true))) {
      return Status.RESERVED;
    }
    if (refusedIds.remove(reservation.id())) {
      return Status.QUOTA_EXCEEDED;
    }
    if (!fences.getPublishClient().hasCapacity(reservation.shard())) {
      return Status.BUSY;
    }
    if (inFlightIds.add(reservation.id())) {
      log.appendOperation(new SessionOperation.PutWillReservation(reservation));
      log.runAfterCommit(() -> sendReservation(reservation, will.message()));
    }
    return Status.PENDING;
  }

  /**
   * Releases the unneeded reservations of one client id, and returns false if none is to be
   * checked.
   */
  public boolean checkNextClient() {
    String clientId = table.pollChangedClientId();
    if (clientId == null) {
      return false;
    }
    if (arbiter.hasHeldConnect(clientId)) {
      scheduleCheck(clientId);
      return true;
    }
    Session session = state.findSession(clientId);
    List<WillReservation> needed =
        Stream.concat(
                Stream.ofNullable(session == null ? null : session.getWill()).map(Will::message),
                predecessors.listWills(clientId).stream()
                    .filter(
                        due ->
                            state
                                .getEndedConnections()
                                .getDueWills()
                                .containsKey(due.connectionEpoch()))
                    .map(DueWill::message))
            .flatMap(message -> Stream.ofNullable(createReservation(clientId, message)))
            .toList();
    for (WillReservation reservation : table.getReservations(clientId)) {
      WillReservation unconfirmed = reservation.withConfirmation(false);
      if (!needed.contains(unconfirmed) && inFlightIds.add(reservation.id())) {
        log.appendOperation(new SessionOperation.PutWillReservation(unconfirmed));
        log.runAfterDeferredCommit(
            () ->
                fences.releaseWill(
                    reservation.shard(),
                    reservation.id(),
                    () -> completeRequest(reservation, false)));
      }
    }
    return true;
  }

  private void sendReservation(WillReservation reservation, MqttMessage message) {
    if (!reservation
        .shard()
        .equals(fences.getPublishClient().resolve(publication.setMessage(message)))) {
      // The topic has moved. An earlier leader may have made the reservation.
      fences.releaseWill(
          reservation.shard(), reservation.id(), () -> completeRequest(reservation, false));
      return;
    }
    publication.setSender(ClientKeys.computeClientKey(reservation.clientId()), 0, 0);
    fences.reserveWill(
        reservation.shard(),
        reservation.id(),
        publication,
        isReserved -> {
          if (isReserved) {
            scheduleCheck(reservation.clientId());
          } else if (arbiter.hasHeldConnect(reservation.clientId())) {
            refusedIds.add(reservation.id());
            runAfterRequestTimeout(() -> refusedIds.remove(reservation.id()));
          }
          completeRequest(reservation, isReserved);
        });
  }

  private void completeRequest(WillReservation reservation, boolean isReserved) {
    inFlightIds.remove(reservation.id());
    log.appendOperation(
        isReserved
            ? new SessionOperation.PutWillReservation(reservation.withConfirmation(true))
            : new SessionOperation.RemoveWillReservation(reservation.clientId(), reservation.id()));
    arbiter.resumeConnects(reservation.clientId());
  }

  /** The CONNECT that has caused a reservation may never be accepted. */
  private void scheduleCheck(String clientId) {
    runAfterRequestTimeout(() -> table.markClientChanged(clientId));
  }

  private void runAfterRequestTimeout(Runnable action) {
    context.loop().schedule(context.config().timeouts().requestTimeout(), action);
  }

  /**
   * Returns the unconfirmed reservation of a will, or null if it needs none. Wills of equal topic
   * and size share one.
   */
  private @Nullable WillReservation createReservation(String clientId, MqttMessage message) {
    ShardId shard =
        message.retain() && message.payload().length > 0
            ? fences.getPublishClient().resolve(publication.setMessage(message))
            : null;
    if (shard == null) {
      return null;
    }
    byte[] identity =
        new WireWriter()
            .writeString(clientId)
            .writeString(message.topic())
            .writeLong(MessageSizes.estimateBytes(message))
            .writeLong(shard.toLong())
            .toByteArray();
    return new WillReservation(
        ByteBuffer.wrap(Sha256.hash(identity)).getLong() >>> 1, clientId, shard, false);
  }
}
