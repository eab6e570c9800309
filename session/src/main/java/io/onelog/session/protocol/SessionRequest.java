package io.onelog.session.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.session.ClientState;
import io.onelog.session.ConnectOptions;
import io.onelog.session.EndReason;
import io.onelog.session.InFlightLimits;
import io.onelog.session.Subscription;
import java.time.Duration;
import java.util.List;

/** What a gateway tells a session shard about one connection. Every request may be repeated. */
public sealed interface SessionRequest {
  /** Returns the gateway's number for the connection, which the gateway never reuses. */
  long connectionId();

  /**
   * Asks for a session. Answered by {@link SessionEvent.Connected}, {@link SessionEvent.Closed} or
   * {@link SessionEvent.ConnectConflict}.
   *
   * @param epochLimit the request has no effect if the client id has had a connection at or above
   *     this epoch
   * @param clientState the state after the gateway had learned {@code epochLimit}, never {@link
   *     ClientState#UNDETERMINED}. The request of a closed client displaces no connection.
   * @param arrivalNanos the earliest possible arrival of the CONNECT, in the gateway's monotonic
   *     time
   */
  @TypeId(1)
  record Connect(
      long connectionId,
      ConnectOptions options,
      long epochLimit,
      ClientState clientState,
      long arrivalNanos)
      implements SessionRequest {
    /** Within this, a client that does not wait for CONNACK has no order between gateways. */
    public static final long UNORDERED_WINDOW_NANOS = Duration.ofMillis(250).toNanos();

    public Connect withoutWill() {
      return new Connect(
          connectionId, options.withoutWill(), epochLimit, clientState, arrivalNanos);
    }
  }

  /**
   * Continues an established connection on a new channel. It replaces the acknowledgments that the
   * previous channel may have lost: every entry below {@code nextSequence} is complete unless it is
   * among the ascending {@code inFlightSequences} or {@code withheldSequences}.
   */
  @TypeId(2)
  record Attach(
      long connectionId,
      String clientId,
      InFlightLimits limits,
      long nextSequence,
      long[] inFlightSequences,
      long[] withheldSequences,
      @Since(V3) List<DeliveryFailure> failures)
      implements SessionRequest {}

  /**
   * Ends a connection, established or not. Answered by {@link SessionEvent.Closed}.
   *
   * @param endedAtNanos in the gateway's monotonic time
   * @param position the final position of the connection
   */
  @TypeId(3)
  record Disconnect(
      long connectionId,
      String clientId,
      boolean publishWill,
      long expirySeconds,
      long endedAtNanos,
      EndReason reason,
      DeliveryPosition position)
      implements SessionRequest {}

  /**
   * Answered by {@link SessionEvent.Subscribed}. {@code callNumber} rises with each SUBSCRIBE and
   * UNSUBSCRIBE, from 1.
   */
  @TypeId(4)
  record Subscribe(long connectionId, long callNumber, List<Subscription> subscriptions)
      implements SessionRequest {}

  /** Answered by {@link SessionEvent.Unsubscribed}. */
  @TypeId(5)
  record Unsubscribe(long connectionId, long callNumber, List<String> filters)
      implements SessionRequest {}

  /** Answered by {@link SessionEvent.ShardOpened}. */
  @TypeId(6)
  record UseShard(long connectionId, ShardId shard) implements SessionRequest {}

  /** See {@link io.onelog.session.SessionHandle#reopenShards}. It is not answered. */
  @TypeId(50)
  record ReopenShards(long connectionId) implements SessionRequest {}

  /**
   * Reports a PUBREC, or only awaits the commit if {@code sequence} is complete. Answered by {@link
   * SessionEvent.Release}.
   */
  @TypeId(7)
  record MarkReceived(long connectionId, long sequence) implements SessionRequest {}

  /** Answers {@link SessionEvent.ReleasePacketIds}. It is not repeated on another channel. */
  @Since(V5)
  @TypeId(2828)
  record ConfirmPacketIds(long connectionId, long endSequence) implements SessionRequest {}

  /** Reports the end of a delivery. */
  @TypeId(8)
  record Complete(long connectionId, long sequence) implements SessionRequest {}

  /** Precedes the report on a delivery that expired in transit. It is not replayed. */
  @TypeId(1050)
  record CountExpiredDelivery(long connectionId) implements SessionRequest {}

  /**
   * Precedes the {@link Complete} or {@link MarkReceived} of a delivery. Answered by {@link
   * SessionEvent.ForgetFailure}.
   */
  @Since(V3)
  @TypeId(1750)
  record ReportFailure(long connectionId, DeliveryFailure failure) implements SessionRequest {}

  /** Pauses or resumes deliveries. */
  @TypeId(9)
  record SetWritable(long connectionId, boolean writable) implements SessionRequest {}

  /**
   * Reports whether the publishes of an ending connection are committed. Unless they are, it
   * precedes {@link Disconnect}. It also answers a takeover and {@link SessionEvent.QueryDrain}.
   */
  @TypeId(40)
  record Drain(long connectionId, String clientId, boolean isComplete) implements SessionRequest {}

  /**
   * Follows the {@link Attach} of a connection whose publishes are held. Answered by {@link
   * SessionEvent.ResumePublishes}.
   */
  @TypeId(41)
  record AwaitPredecessors(long connectionId) implements SessionRequest {}

  /**
   * Answers {@link SessionEvent.PrepareTakeover} once no received packet needs the session.
   * Deliveries continue until the takeover, so {@code position} is not final.
   */
  @TypeId(44)
  record AllowTakeover(long connectionId, DeliveryPosition position) implements SessionRequest {}

  /** Precedes an {@link AllowTakeover} that has to wait, and shows that the gateway runs. */
  @TypeId(45)
  record DelayTakeover(long connectionId) implements SessionRequest {}

  /**
   * Concerns all connections of the channel, and follows their replay. Answered by {@link
   * SessionEvent.OwnershipConfirmed}.
   */
  @TypeId(42)
  record ConfirmOwnership() implements SessionRequest {
    @Override
    public long connectionId() {
      return 0;
    }
  }

  /**
   * Continues all established connections that have no {@link Attach} on this channel, which is the
   * gateway's first to a new leader. Answered by {@link SessionEvent.IdleContinued}.
   *
   * @param digest their {@link ConnectionDigest}
   */
  @Since(V3)
  @TypeId(2200)
  record ContinueIdle(long digest) implements SessionRequest {
    @Override
    public long connectionId() {
      return 0;
    }
  }

  /**
   * Starts or cancels {@link io.onelog.session.SessionClient#announceConnect}. It has no answer.
   *
   * @param turnStartNanos in the gateway's monotonic time
   */
  @TypeId(43)
  record AnnounceConnect(long clientKey, long turnStartNanos, boolean isCanceled)
      implements SessionRequest {
    @Override
    public long connectionId() {
      return 0;
    }
  }

  /**
   * Connects wait in the gateway, so the deadlines that followed their arrival must wait too. It is
   * repeated with each heartbeat, and has no answer.
   *
   * @param oldestArrivalNanos in the gateway's monotonic time, or {@link #NONE}
   */
  @Since(V4)
  @TypeId(2800)
  record ReportWaitingConnects(long oldestArrivalNanos) implements SessionRequest {
    public static final long NONE = Long.MAX_VALUE;

    @Override
    public long connectionId() {
      return 0;
    }
  }
}
