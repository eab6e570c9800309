package io.onelog.session.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.CloseReason;
import io.onelog.session.Delivery;
import io.onelog.session.SessionInfo;
import io.onelog.session.SubscribeResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a session shard tells a gateway about one connection. It reflects committed state only. */
public sealed interface SessionEvent {
  /** Returns the {@link SessionRequest#connectionId} of the connection. */
  long connectionId();

  /**
   * The connection has got its session. If {@code arePublishesHeld}, {@link ResumePublishes}
   * follows.
   */
  @TypeId(1)
  record Connected(
      long connectionId,
      SessionInfo session,
      boolean hasNoLocalSubscription,
      boolean arePublishesHeld)
      implements SessionEvent {}

  /**
   * The connect waits for an earlier connection of its client id or for a will, so the rest of its
   * round trip indicates no congestion.
   *
   * @param awaitsStream whether the wait lasts as long as a will's stream shard is unavailable
   */
  @Since(V4)
  @TypeId(2470)
  record ConnectHeld(long connectionId, boolean awaitsStream) implements SessionEvent {}

  /** The connection does not own a session, and never will. */
  @TypeId(2)
  record Closed(long connectionId, CloseReason reason) implements SessionEvent {}

  /**
   * The inbox entry at {@code sequence}. A connection gets its entries in ascending order, except
   * those after a {@link Withhold}.
   *
   * @param needsPromptCompletion whether further deliveries may soon wait for a {@link
   *     SessionRequest.Complete} of this connection
   * @param deadline null if the message has no expiry
   * @param releasesPacketId whether a PUBREL precedes the PUBLISH, because the device may hold the
   *     packet id from a delivery that the log has lost
   */
  @TypeId(3)
  record Deliver(
      long connectionId,
      long sequence,
      Delivery delivery,
      boolean needsPromptCompletion,
      @Nullable DeliveryDeadline deadline,
      @Since(V4) boolean releasesPacketId)
      implements SessionEvent {
    /**
     * Returns the result of {@link DeliveryDeadline#applyToDelivery} by the clocks of {@code loop}.
     */
    public @Nullable Delivery applyDeadline(EventLoop loop) {
      return deadline == null
          ? delivery
          : deadline.applyToDelivery(
              delivery, loop.getClock().getDeliveryReference(), loop.getMonotonicNanos());
    }
  }

  /**
   * The entry at {@code sequence} is passed over and may follow later. Unless {@code isWithheld},
   * it has since been dropped.
   */
  @TypeId(60)
  record Withhold(long connectionId, long sequence, boolean isWithheld) implements SessionEvent {}

  /**
   * Asks for a PUBREL of the packet ids of {@code sequences}, which no connection has been sent.
   * {@link SessionRequest.ConfirmPacketIds} returns {@code endSequence} after their PUBCOMPs.
   */
  @Since(V5)
  @TypeId(2827)
  record ReleasePacketIds(long connectionId, long[] sequences, long endSequence)
      implements SessionEvent {}

  /** The leader has dropped an entry, and has yet to commit that. {@link ForgetFailure} follows. */
  @Since(V3)
  @TypeId(1750)
  record KeepFailure(long connectionId, DeliveryFailure failure) implements SessionEvent {}

  /** The {@link DeliveryFailure} of the entry at {@code sequence} is committed. */
  @Since(V3)
  @TypeId(1751)
  record ForgetFailure(long connectionId, long sequence) implements SessionEvent {}

  /** The PUBREC of the entry at {@code sequence} is committed. */
  @TypeId(4)
  record Release(long connectionId, long sequence) implements SessionEvent {}

  /** The outcome of {@link SessionRequest.Subscribe}. */
  @TypeId(5)
  record Subscribed(
      long connectionId, List<SubscribeResult> results, boolean hasNoLocalSubscription)
      implements SessionEvent {}

  /** The outcome of {@link SessionRequest.Unsubscribe}. */
  @TypeId(6)
  record Unsubscribed(long connectionId, List<Boolean> existed, boolean hasNoLocalSubscription)
      implements SessionEvent {}

  /** The outcome of {@link SessionRequest.UseShard}. */
  @TypeId(7)
  record ShardOpened(long connectionId) implements SessionEvent {}

  /**
   * The {@link SessionRequest.Connect} had no effect, because of the client id's connection {@code
   * connectionEpoch}. Unless the client id {@code hasSession}, that epoch is only an upper bound.
   * The gateway repeats or cancels the request.
   *
   * @param orderAgeNanos no connection of the client id supersedes a CONNECT of at most this age
   */
  @TypeId(8)
  record ConnectConflict(
      long connectionId, long connectionEpoch, boolean hasSession, long orderAgeNanos)
      implements SessionEvent {}

  /**
   * A newer CONNECT is waiting for the session. Answered by {@link SessionRequest.AllowTakeover},
   * unless the connection ends.
   */
  @TypeId(42)
  record PrepareTakeover(long connectionId) implements SessionEvent {}

  /**
   * The connection has a logged drain, whose end an earlier channel may have lost. Unless the
   * gateway has ended the connection, it was taken over. Answered by {@link SessionRequest.Drain}.
   */
  @TypeId(1000)
  record QueryDrain(long connectionId, String clientId) implements SessionEvent {}

  /** A new leader needs the connection's {@link SessionRequest.Attach}, unless it has been sent. */
  @Since(V3)
  @TypeId(1600)
  record RequestAttach(long connectionId) implements SessionEvent {}

  /**
   * If {@code isAccepted}, the idle connections are exactly the gateway's unattached ones in the
   * log, and each needs an {@link SessionRequest.Attach} only on demand. Otherwise all need one.
   */
  @Since(V3)
  @TypeId(2200)
  record IdleContinued(boolean isAccepted) implements SessionEvent {
    @Override
    public long connectionId() {
      return 0;
    }
  }

  /**
   * This leader, and so every later one, knows the streams below {@code nextStreamId}. It precedes
   * every other event of a channel, and follows each creation.
   */
  @Since(V4)
  @TypeId(2370)
  record StreamsKnown(int nextStreamId) implements SessionEvent {
    @Override
    public long connectionId() {
      return 0;
    }
  }

  /** In a channel's first batch: the shard has ended all of the gateway's connections. */
  @Since(V4)
  @TypeId(2801)
  record ConnectionsEnded() implements SessionEvent {
    @Override
    public long connectionId() {
      return 0;
    }
  }

  /** The shard did not keep the unanswered connect or call while it was not writable. */
  @TypeId(43)
  record RepeatRequest(long connectionId) implements SessionEvent {}

  /**
   * The earlier connections of the client id have no publish left to wait for, and no will other
   * than those on {@code dueWillTopics}. Unless that is empty, another such event follows.
   */
  @TypeId(40)
  record ResumePublishes(long connectionId, List<String> dueWillTopics) implements SessionEvent {}

  /**
   * Every connection of the channel that has had no {@link Closed} owned its session at {@code
   * epoch}.
   */
  @TypeId(41)
  record OwnershipConfirmed(long epoch) implements SessionEvent {
    @Override
    public long connectionId() {
      return 0;
    }
  }
}
