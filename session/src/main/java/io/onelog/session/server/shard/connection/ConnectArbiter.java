package io.onelog.session.server.shard.connection;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.ClientState;
import io.onelog.session.CloseReason;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a {@link SessionRequest.Connect} may take its session. One that exceeds its epoch
 * limit is answered with a conflict, because only its gateway can raise the limit. One that must
 * wait for the session's connection or for an earlier CONNECT is held, and answered once.
 */
public final class ConnectArbiter {
  private static final int BUCKET_COUNT = 4096;

  /** How long a closed client's request waits for the end of an established connection. */
  private static final long MAX_BLOCKED_NANOS = Duration.ofSeconds(1).toNanos();

  private enum Verdict {
    ADMIT,
    /** The client id has had a connection at or above the epoch limit. */
    CONFLICT,
    /** The request waits for the reservation of its will. */
    SUSPENDED,
    /** The session's connection has yet to get its answer, or to allow the takeover. */
    AWAIT_OWNER,
    /** An earlier CONNECT goes first, or a closed client must not displace a connection. */
    BLOCKED
  }

  private static final class HeldConnect {
    final GatewayChannel channel;
    final SessionRequest.Connect request;
    final long arrivalNanos;

    /**
     * Whether the gateway must send the request again in its turn. A large will is not kept, and a
     * client that does not wait for CONNACK must not take the session for a stalled gateway.
     */
    final boolean needsRepetition;

    long blockedSinceNanos;

    /** Whether it waits for {@link #resumeConnects}, and has not yet asked for a takeover. */
    boolean isSuspended;

    boolean isResumed;

    HeldConnect(
        GatewayChannel channel, SessionRequest.Connect request, long arrivalNanos, long nowNanos) {
      this.channel = channel;
      this.arrivalNanos = arrivalNanos;
      needsRepetition =
          request.clientState() != ClientState.WAITING || !DeferredRequests.isSmall(request);
      this.request = needsRepetition ? request.withoutWill() : request;
      blockedSinceNanos = nowNanos;
    }

    boolean isFrom(GatewayChannel sender, long connectionId) {
      return channel.equals(sender) && request.connectionId() == connectionId;
    }
  }

  private final SessionShardState state;
  private final EventLoop loop;
  private final Counter staleConnects;
  private final BiConsumer<GatewayChannel, SessionRequest> requestHandler;
  private final TakeoverBarrier takeoverBarrier;
  private final ConnectTimes connectTimes;
  private final ConnectQueues queues = new ConnectQueues();

  /** In arrival order. The gateways' connect windows bound their number. */
  private final Map<String, List<HeldConnect>> heldByClientId = new LinkedHashMap<>();

  private final SequencedSet<String> clientIdsToCheck = new LinkedHashSet<>();
  private final BudgetedJob checkJob;

  /**
   * By hash of the client id, an upper bound on the epoch of its latest connection, once its
   * session has ended. A collision causes a conflict, and so one more round trip.
   */
  private final long[] maxEpochs = new long[BUCKET_COUNT];

  private ObjLongConsumer<String> interruptionListener = (_, _) -> {};

  /** A held request returns to {@code requestHandler} in its turn. */
  public ConnectArbiter(
      SessionShardContext context,
      SessionShardState state,
      AttachmentTable attachments,
      BiConsumer<GatewayChannel, SessionRequest> requestHandler) {
    this.state = state;
    this.requestHandler = requestHandler;
    loop = context.loop();
    staleConnects = context.metrics().staleConnects;
    takeoverBarrier = new TakeoverBarrier(context, attachments);
    connectTimes = new ConnectTimes(loop.getMonotonicNanos());
    checkJob = new BudgetedJob(loop, this::checkNextClient);
    Arrays.fill(maxEpochs, state.getLastConnectionEpoch());
  }

  /**
   * {@code listener} gets the client id and the age in milliseconds of each suspended request that
   * leaves this arbiter undecided, so that its gateway or its client has to repeat it.
   */
  void setInterruptionListener(ObjLongConsumer<String> listener) {
    interruptionListener = listener;
  }

  /** Returns whether {@code request} may take its session now. Otherwise it is answered or held. */
  public boolean admitConnect(GatewayChannel channel, SessionRequest.Connect request) {
    long nowNanos = loop.getMonotonicNanos();
    long arrivalNanos = channel.getClock().toLeaderNanos(request.arrivalNanos());
    Verdict verdict = judgeRequest(channel, request, arrivalNanos, nowNanos, false);
    switch (verdict) {
      case ADMIT -> connectTimes.recordConnect(request, arrivalNanos, nowNanos);
      case CONFLICT -> sendConflict(channel, request);
      case SUSPENDED, AWAIT_OWNER, BLOCKED -> {
        channel.reportHeldConnect(request.connectionId(), false);
        holdConnect(new HeldConnect(channel, request, arrivalNanos, nowNanos));
      }
    }
    return verdict == Verdict.ADMIT;
  }

  /**
   * Holds {@code request} until {@link #resumeConnects}. It keeps its turn among CONNECTs whose
   * clients do not wait.
   */
  void suspendConnect(GatewayChannel channel, SessionRequest.Connect request) {
    long nowNanos = loop.getMonotonicNanos();
    HeldConnect held =
        new HeldConnect(
            channel, request, channel.getClock().toLeaderNanos(request.arrivalNanos()), nowNanos);
    held.isSuspended = true;
    channel.reportHeldConnect(request.connectionId(), true);
    checkHeldConnect(held);
  }

  /** Has the suspended requests of {@code clientId} handled again. */
  void resumeConnects(String clientId) {
    heldByClientId.getOrDefault(clientId, List.of()).forEach(held -> held.isResumed = true);
    requestCheck(clientId);
  }

  boolean hasHeldConnect(String clientId) {
    return !heldByClientId.getOrDefault(clientId, List.of()).isEmpty();
  }

  /** Returns the age of the oldest held request of {@code clientId}, or 0 if there is none. */
  long getHeldAgeMs(String clientId) {
    List<HeldConnect> held = heldByClientId.getOrDefault(clientId, List.of());
    return held.isEmpty() ? 0 : getAgeMs(held.getFirst());
  }

  public void handleAnnouncement(
      GatewayChannel channel, SessionRequest.AnnounceConnect announcement) {
    queues.handleAnnouncement(channel, announcement, loop.getMonotonicNanos());
  }

  /** Takes the answer of the gateway of {@code owner} to {@link SessionEvent.PrepareTakeover}. */
  public void handleTakeoverAnswer(Attachment owner, boolean isAllowed) {
    takeoverBarrier.handleAnswer(owner, isAllowed);
    requestCheck(owner.session.getClientId());
  }

  /** Checks every held request, for timeouts and for changes of channels and metadata. */
  public void onTick() {
    heldByClientId.keySet().forEach(this::requestCheck);
  }

  /** Checks the held requests of {@code clientId} after the current task. */
  void requestCheck(String clientId) {
    if (heldByClientId.containsKey(clientId)) {
      clientIdsToCheck.add(clientId);
      checkJob.scheduleSteps();
    }
  }

  /** As {@link #removeRequest}, for a request whose connection has ended without an answer. */
  void cancelRequest(GatewayChannel channel, long connectionId, String clientId) {
    heldByClientId.getOrDefault(clientId, List.of()).stream()
        .filter(held -> held.isFrom(channel, connectionId))
        .findFirst()
        .ifPresent(this::reportInterruption);
    removeRequest(channel, connectionId, clientId);
  }

  /** Ends the wait of later CONNECTs for one that has been accepted or canceled. */
  void removeRequest(GatewayChannel channel, long connectionId, String clientId) {
    queues.removeRequest(channel, connectionId, clientId);
    List<HeldConnect> held = heldByClientId.get(clientId);
    if (held != null) {
      held.removeIf(each -> each.isFrom(channel, connectionId));
      requestCheck(clientId);
    }
  }

  void recordEndedSession(Session session) {
    int index = getBucketIndex(session.getClientId());
    maxEpochs[index] = Math.max(maxEpochs[index], session.getConnectionEpoch());
  }

  private Verdict judgeRequest(
      GatewayChannel channel,
      SessionRequest.Connect request,
      long arrivalNanos,
      long nowNanos,
      boolean isSuspended) {
    String clientId = request.options().clientId();
    Session session = state.findSession(clientId);
    if (session != null && session.isOwnedBy(channel.getGatewayId(), request.connectionId())) {
      return Verdict.ADMIT;
    }
    boolean isBlocked =
        request.clientState() != ClientState.WAITING
            && queues.enqueueRequest(channel, request, arrivalNanos, nowNanos);
    long latestEpoch = getLatestEpoch(clientId, session);
    if (latestEpoch > 0 && latestEpoch >= request.epochLimit()) {
      return Verdict.CONFLICT;
    }
    if (isSuspended) {
      return Verdict.SUSPENDED;
    }
    if (session != null && session.isConnected()) {
      if (!takeoverBarrier.checkOrPrepareTakeover(session, arrivalNanos)) {
        return Verdict.AWAIT_OWNER;
      }
      isBlocked |= request.clientState() == ClientState.CLOSED;
    }
    return isBlocked ? Verdict.BLOCKED : Verdict.ADMIT;
  }

  private void holdConnect(HeldConnect connect) {
    List<HeldConnect> held =
        heldByClientId.computeIfAbsent(
            connect.request.options().clientId(), _ -> new ArrayList<>(1));
    held.add(connect);
    held.sort(Comparator.comparingLong(each -> each.arrivalNanos));
  }

  private boolean checkNextClient() {
    if (clientIdsToCheck.isEmpty()) {
      return false;
    }
    for (HeldConnect connect :
        requireNonNull(heldByClientId.remove(clientIdsToCheck.removeFirst()))) {
      loop.getWorkBudget().charge(1);
      // The gateway replays the request on its next channel.
      if (connect.channel.isOpen()) {
        checkHeldConnect(connect);
      } else {
        reportInterruption(connect);
      }
    }
    return true;
  }

  private void checkHeldConnect(HeldConnect held) {
    GatewayChannel channel = held.channel;
    SessionRequest.Connect request = held.request;
    long nowNanos = loop.getMonotonicNanos();
    Verdict verdict =
        held.isSuspended && held.isResumed
            ? Verdict.ADMIT
            : judgeRequest(channel, request, held.arrivalNanos, nowNanos, held.isSuspended);
    switch (verdict) {
      case ADMIT -> {
        if (held.needsRepetition) {
          reportInterruption(held);
          channel.sendEvent(new SessionEvent.RepeatRequest(request.connectionId()));
        } else {
          requestHandler.accept(channel, request);
        }
      }
      case CONFLICT -> sendConflict(channel, request);
      case SUSPENDED, AWAIT_OWNER -> {
        held.blockedSinceNanos = nowNanos;
        holdConnect(held);
      }
      case BLOCKED -> {
        if (request.clientState() == ClientState.CLOSED
            && nowNanos - held.blockedSinceNanos > MAX_BLOCKED_NANOS) {
          staleConnects.increment();
          removeRequest(channel, request.connectionId(), request.options().clientId());
          channel.sendEvent(
              new SessionEvent.Closed(request.connectionId(), CloseReason.SERVER_BUSY));
        } else {
          holdConnect(held);
        }
      }
    }
  }

  private void reportInterruption(HeldConnect held) {
    if (held.isSuspended) {
      interruptionListener.accept(held.request.options().clientId(), getAgeMs(held));
    }
  }

  private long getAgeMs(HeldConnect held) {
    return Math.max(0, Duration.ofNanos(loop.getMonotonicNanos() - held.arrivalNanos).toMillis());
  }

  private void sendConflict(GatewayChannel channel, SessionRequest.Connect request) {
    String clientId = request.options().clientId();
    Session session = state.findSession(clientId);
    long orderAgeNanos = loop.getMonotonicNanos() - connectTimes.getOrderNanos(clientId);
    channel.sendEvent(
        new SessionEvent.ConnectConflict(
            request.connectionId(),
            getLatestEpoch(clientId, session),
            session != null,
            orderAgeNanos));
  }

  private long getLatestEpoch(String clientId, @Nullable Session session) {
    return session == null ? maxEpochs[getBucketIndex(clientId)] : session.getConnectionEpoch();
  }

  private static int getBucketIndex(String clientId) {
    return Hashing.hash(clientId.hashCode(), BUCKET_COUNT - 1);
  }
}
