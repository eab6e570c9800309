package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.ClientState;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import java.util.Arrays;
import org.agrona.collections.Hashing;

/** Checks the epoch limit of each {@link SessionRequest.Connect}. */
public final class ConnectOrder {
  private static final int BUCKET_COUNT = 4096;

  private final SessionShardState state;
  private final EventLoop loop;
  private final TakeoverBarrier takeoverBarrier;
  private final ConnectTimes connectTimes;
  private final ConnectQueues queues = new ConnectQueues();

  /**
   * By hash of the client id, an upper bound on the epoch of its latest connection, once its
   * session has ended. A collision causes a conflict, and so one more round trip.
   */
  private final long[] maxEpochs = new long[BUCKET_COUNT];

  ConnectOrder(SessionShardState state, EventLoop loop, TakeoverBarrier takeoverBarrier) {
    this.takeoverBarrier = takeoverBarrier;
    this.state = state;
    this.loop = loop;
    connectTimes = new ConnectTimes(loop.getMonotonicNanos());
    Arrays.fill(maxEpochs, state.getLastConnectionEpoch());
  }

  void recordEndedSession(Session session) {
    int index = getBucketIndex(session.getClientId());
    maxEpochs[index] = Math.max(maxEpochs[index], session.getConnectionEpoch());
  }

  /**
   * Answers {@code request} and returns true if a connection of its client id conflicts with it.
   */
  boolean reportConflict(GatewayChannel channel, SessionRequest.Connect request) {
    String clientId = request.options().clientId();
    Session session = state.findSession(clientId);
    if (session != null && session.isOwnedBy(channel.getGatewayId(), request.connectionId())) {
      return false;
    }
    long latestEpoch =
        session == null ? maxEpochs[getBucketIndex(clientId)] : session.getConnectionEpoch();
    long nowNanos = loop.getMonotonicNanos();
    long arrivalNanos = channel.getClock().toLeaderNanos(request.arrivalNanos());
    boolean hasPredecessor =
        request.clientState() != ClientState.WAITING
            && queues.enqueueRequest(channel, request, arrivalNanos, nowNanos);
    boolean exceedsLimit = latestEpoch > 0 && latestEpoch >= request.epochLimit();
    boolean isConflict = hasPredecessor || exceedsLimit;
    boolean isOwnerPending = false;
    if (session != null && session.isConnected()) {
      isOwnerPending = !takeoverBarrier.checkOrPrepareTakeover(session, arrivalNanos);
      isConflict |= isOwnerPending || request.clientState() == ClientState.CLOSED;
    }
    if (isConflict) {
      long orderAgeNanos = nowNanos - connectTimes.getOrderNanos(clientId);
      channel.sendEvent(
          new SessionEvent.ConnectConflict(
              request.connectionId(), latestEpoch, session != null, orderAgeNanos, isOwnerPending));
    } else {
      connectTimes.recordConnect(request, arrivalNanos, nowNanos);
    }
    return isConflict;
  }

  public void handleAnnouncement(
      GatewayChannel channel, SessionRequest.AnnounceConnect announcement) {
    queues.handleAnnouncement(channel, announcement, loop.getMonotonicNanos());
  }

  /** Ends the wait of later CONNECTs for one that has been accepted or canceled. */
  void removeRequest(GatewayChannel channel, long connectionId, String clientId) {
    queues.removeRequest(channel, connectionId, clientId);
  }

  private static int getBucketIndex(String clientId) {
    return Hashing.hash(clientId.hashCode(), BUCKET_COUNT - 1);
  }
}
