package io.onelog.kafka.group;

import static io.onelog.metadata.ControllerSizes.measureString;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A member of a group, with its JoinGroup or SyncGroup request if one awaits a response. */
final class Member {
  private static final byte[] NO_BYTES = {};

  /** A member with its table entries and a pending request. */
  private static final int MEMBER_BYTES = 384;

  private static final int PROTOCOL_BYTES = 64;

  private final String id;
  private final @Nullable String instanceId;
  private final String clientId;
  private final String clientHost;

  /**
   * The metadata of each supported protocol, in the member's order of preference. Only one
   * protocol's is saved, so the others' is null until a loaded member rejoins.
   */
  private final Map<String, byte @Nullable []> subscriptions = new LinkedHashMap<>();

  private @Nullable String userName;
  private int sessionTimeoutMs;
  private int rebalanceTimeoutMs;
  private byte[] assignment = NO_BYTES;

  private final MemberSession session;

  /** One session timeout after the last takeover. */
  private long takeoverDeadlineNanos = Long.MAX_VALUE;

  private @Nullable Consumer<JoinGroupResponseData> pendingJoin;
  private @Nullable Consumer<SyncGroupResponseData> pendingSync;

  Member(
      String id,
      @Nullable String instanceId,
      String clientId,
      String clientHost,
      MemberSession session) {
    this.session = session;
    this.id = id;
    this.instanceId = instanceId;
    this.clientId = clientId;
    this.clientHost = clientHost;
  }

  static Member fromSaved(GroupMember saved, GroupMembership membership, EventLoop loop) {
    Member member =
        new Member(
            saved.memberId(),
            saved.instanceId(),
            saved.clientId(),
            saved.clientHost(),
            new MemberSession(loop, saved.sessionDeadlineMs()));
    List<String> names = saved.protocolNames();
    String selectedName = membership.protocolName();
    names.forEach(name -> member.subscriptions.put(name, null));
    member.subscriptions.put(
        selectedName != null && (names.isEmpty() || names.contains(selectedName))
            ? selectedName
            : names.getFirst(),
        saved.subscription());
    member.userName = saved.userName();
    member.sessionTimeoutMs = saved.sessionTimeoutMs();
    member.rebalanceTimeoutMs = saved.rebalanceTimeoutMs();
    member.assignment = saved.assignment();
    return member;
  }

  GroupMember toSaved(@Nullable String protocolName) {
    return new GroupMember(
        id,
        instanceId,
        clientId,
        clientHost,
        sessionTimeoutMs,
        rebalanceTimeoutMs,
        getSubscription(protocolName),
        assignment,
        List.copyOf(subscriptions.keySet()),
        userName,
        session.getSavedDeadlineMs());
  }

  long measureBytes() {
    long sizeBytes =
        MEMBER_BYTES
            + measureString(id)
            + measureString(instanceId)
            + measureString(clientId)
            + assignment.length;
    for (Map.Entry<String, byte @Nullable []> protocol : subscriptions.entrySet()) {
      sizeBytes +=
          PROTOCOL_BYTES
              + measureString(protocol.getKey())
              + requireNonNullElse(protocol.getValue(), NO_BYTES).length;
    }
    return sizeBytes;
  }

  String getId() {
    return id;
  }

  @Nullable String getInstanceId() {
    return instanceId;
  }

  int getRebalanceTimeoutMs() {
    return rebalanceTimeoutMs;
  }

  Set<String> getProtocolNames() {
    return subscriptions.keySet();
  }

  /** Returns the first known metadata if that of {@code protocolName} is unknown. */
  byte[] getSubscription(@Nullable String protocolName) {
    byte[] subscription = subscriptions.get(protocolName);
    return subscription != null
        ? subscription
        : subscriptions.values().stream().filter(Objects::nonNull).findFirst().orElse(NO_BYTES);
  }

  byte[] getAssignment() {
    return assignment;
  }

  void setAssignment(byte @Nullable [] newAssignment) {
    assignment = requireNonNullElse(newAssignment, NO_BYTES);
  }

  /**
   * Adopts the timeouts and protocols of {@code attempt}. Returns whether the protocols changed.
   */
  boolean applyJoin(JoinAttempt attempt) {
    JoinGroupRequestData join = attempt.body();
    userName = attempt.userName();
    sessionTimeoutMs = join.sessionTimeoutMs();
    rebalanceTimeoutMs =
        join.rebalanceTimeoutMs() < 0 ? sessionTimeoutMs : join.rebalanceTimeoutMs();
    boolean changed = join.protocols().size() != subscriptions.size();
    for (JoinGroupRequestProtocol protocol : join.protocols()) {
      changed |= !Arrays.equals(protocol.metadata(), subscriptions.get(protocol.name()));
    }
    subscriptions.clear();
    join.protocols().forEach(protocol -> subscriptions.put(protocol.name(), protocol.metadata()));
    return changed;
  }

  MemberSession getSession() {
    return session;
  }

  void renewSession() {
    session.renewTimeout(Duration.ofMillis(sessionTimeoutMs));
  }

  /**
   * A client may need a whole session timeout to give up on a silent coordinator, so it gets two.
   */
  void restartSession(long nowNanos) {
    Duration timeout = Duration.ofMillis(sessionTimeoutMs);
    takeoverDeadlineNanos = nowNanos + timeout.toNanos();
    session.restartTimeout(timeout.multipliedBy(2));
  }

  /** Limits an unconfirmed id to one timeout if {@code joiner} may be the same client. */
  void limitSessionIfSameClient(Member joiner) {
    if (clientId.equals(joiner.clientId) && clientHost.equals(joiner.clientHost)) {
      session.limitIfUnconfirmed(takeoverDeadlineNanos);
    }
  }

  /** A member that waits for a response cannot send heartbeats, so its session does not expire. */
  boolean isExpired() {
    return pendingJoin == null && pendingSync == null && session.isExpired();
  }

  boolean isAwaitingJoin() {
    return pendingJoin != null;
  }

  boolean isAwaitingSync() {
    return pendingSync != null;
  }

  /** Holds a JoinGroup request. An earlier one, which the client has abandoned, is failed. */
  void awaitJoin(Consumer<JoinGroupResponseData> callback) {
    failJoin(Errors.REBALANCE_IN_PROGRESS);
    pendingJoin = callback;
  }

  /** Holds a SyncGroup request. An earlier one, which the client has abandoned, is failed. */
  void awaitSync(Consumer<SyncGroupResponseData> callback) {
    failSync(Errors.REBALANCE_IN_PROGRESS);
    pendingSync = callback;
  }

  void completeJoin(JoinGroupResponseData response) {
    Consumer<JoinGroupResponseData> callback = pendingJoin;
    pendingJoin = null;
    if (callback != null) {
      callback.accept(response.setMemberId(id));
    }
  }

  void completeSync(SyncGroupResponseData response) {
    Consumer<SyncGroupResponseData> callback = pendingSync;
    pendingSync = null;
    if (callback != null) {
      callback.accept(response);
    }
  }

  void failSync(Errors error) {
    completeSync(new SyncGroupResponseData().setErrorCode(error.code()));
  }

  void failRequests(Errors error) {
    failJoin(error);
    failSync(error);
  }

  private void failJoin(Errors error) {
    completeJoin(new JoinGroupResponseData().setErrorCode(error.code()));
  }
}
