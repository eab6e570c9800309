package io.onelog.session.client;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Delivery;
import io.onelog.session.SessionListener;
import io.onelog.session.protocol.DeliveryFailure;
import io.onelog.session.protocol.DeliveryPosition;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.protocol.PacketIds;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries of one connection: its position in the session's inbox, and the step of each open
 * exchange. It is created at the first delivery, so a device that only publishes has none.
 *
 * <pre>
 * QoS 1:  Deliver -> PUBACK -> complete
 * QoS 2:  Deliver -> PUBREC -> RELEASE -> PUBCOMP -> complete
 * </pre>
 *
 * A QoS 2 resend that cannot be sent starts at RELEASE, and one whose PUBREC is committed at
 * PUBCOMP.
 *
 * <p>Later deliveries wait for the commit of a QoS 2 delivery that exceeds the packet size. If a
 * crash lost that drop, a connection with a higher limit would get the message after them.
 */
final class OutboundDeliveries {
  /** What an exchange is waiting for. */
  private enum Step {
    PUBACK,
    PUBREC,
    /** The session shard's commit of the PUBREC. */
    RELEASE,
    /** As {@link #RELEASE}, for a PUBLISH that no connection has written. No PUBREL follows. */
    DROP,
    PUBCOMP
  }

  private record Exchange(long sequence, Step step) {}

  /** A {@link SessionEvent.ReleasePacketIds} whose {@code packetIds} still lack their PUBCOMP. */
  private record PendingRelease(IntHashSet packetIds, long endSequence) {}

  private static final long[] NO_SEQUENCES = {};
  private static final long NO_SEQUENCE = -1;

  private final ClientChannel channel;
  private final long connectionId;

  /** The sequence after the last one that the leader has passed to this connection. */
  private long nextSequence;

  /** Null while no exchange is open, as on most connections. */
  private @Nullable Int2ObjectHashMap<Exchange> exchangesByPacketId;

  /** Null until an entry is withheld. */
  private @Nullable NavigableSet<Long> withheldSequences;

  /** By sequence. Null instead of empty. */
  private @Nullable Long2ObjectHashMap<DeliveryFailure> failures;

  /** The oversized QoS 2 delivery whose drop has yet to be committed. */
  private long droppedSequence = NO_SEQUENCE;

  /** The events that have arrived meanwhile. Null instead of empty. */
  private @Nullable Queue<SessionEvent> deferredEvents;

  private @Nullable PendingRelease pendingRelease;

  /** The QoS 0 delivery that the listener is being given, and may still discard. */
  private long qos0Sequence = NO_SEQUENCE;

  /** From the latest {@link SessionEvent.Deliver}. */
  private boolean needsPromptCompletion = true;

  OutboundDeliveries(ClientChannel channel, long connectionId) {
    this.channel = channel;
    this.connectionId = connectionId;
  }

  DeliveryPosition getPosition() {
    return new DeliveryPosition(nextSequence, listSequences(step -> step == Step.PUBREC));
  }

  boolean isIdle() {
    return exchangesByPacketId == null
        && withheldSequences == null
        && failures == null
        && pendingRelease == null;
  }

  boolean hasOpenExchange() {
    return exchangesByPacketId != null;
  }

  /** Sends the position and the unanswered PUBRECs on a new channel. */
  void replayPosition(ConnectOptions options) {
    deferredEvents = null;
    pendingRelease = null;
    if (failures != null) {
      // The leader decides again on the entries that it has yet to pass.
      failures.keySet().removeIf(this::isUnsent);
    }
    channel.sendRequest(
        new SessionRequest.Attach(
            connectionId,
            options.clientId(),
            options.limits(),
            nextSequence,
            listSequences(_ -> true),
            withheldSequences == null
                ? NO_SEQUENCES
                : withheldSequences.stream().mapToLong(Long::longValue).toArray(),
            failures == null ? List.of() : List.copyOf(failures.values())));
    for (long sequence : listSequences(step -> step == Step.RELEASE || step == Step.DROP)) {
      channel.sendRequest(new SessionRequest.MarkReceived(connectionId, sequence));
    }
  }

  /**
   * Returns whether {@code event}, which concerns an inbox entry, must wait for a drop's commit.
   */
  boolean tryDeferEvent(SessionEvent event) {
    if (droppedSequence == NO_SEQUENCE
        || (event instanceof SessionEvent.Release release && !isUnsent(release.sequence()))) {
      return false;
    }
    if (deferredEvents == null) {
      deferredEvents = new ArrayDeque<>();
    }
    return deferredEvents.add(event);
  }

  /** Returns the next deferred event that is due, or null. */
  @Nullable SessionEvent pollDeferredEvent() {
    if (droppedSequence != NO_SEQUENCE || deferredEvents == null) {
      return null;
    }
    SessionEvent event = deferredEvents.remove();
    deferredEvents = deferredEvents.isEmpty() ? null : deferredEvents;
    return event;
  }

  /**
   * Passes {@code deliver} to {@code receiver}, unless it has expired by the clock of {@code loop}.
   */
  void handleDeliver(SessionEvent.Deliver deliver, EventLoop loop, SessionListener receiver) {
    long sequence = deliver.sequence();
    advancePast(sequence);
    needsPromptCompletion = deliver.needsPromptCompletion();
    if (needsPromptCompletion) {
      channel.expediteRequests();
    }
    int qos = deliver.delivery().qos();
    if (deliver.releasesPacketId()) {
      // Its PUBCOMP precedes the PUBREC, and so matches no exchange.
      receiver.onRelease(deliver.delivery().packetId());
    }
    Delivery delivery = deliver.applyDeadline(loop);
    if (delivery == null) {
      channel.countExpiredDelivery();
      channel.sendDeferredRequest(new SessionRequest.CountExpiredDelivery(connectionId));
      abandonDelivery(sequence, deliver.delivery(), DeliveryResult.EXPIRED);
      return;
    }
    if (qos == 0) {
      qos0Sequence = sequence;
    } else {
      setStep(sequence, qos == 1 ? Step.PUBACK : Step.PUBREC);
    }
    receiver.onDeliver(delivery);
    completeQos0Delivery();
  }

  private void completeQos0Delivery() {
    if (qos0Sequence != NO_SEQUENCE) {
      sendCompletion(qos0Sequence);
      qos0Sequence = NO_SEQUENCE;
    }
  }

  void handleRelease(long sequence, SessionListener receiver) {
    int packetId = PacketIds.toPacketId(sequence);
    if (sequence == droppedSequence) {
      droppedSequence = NO_SEQUENCE;
      endExchange(packetId, Step.DROP);
    }
    if (isUnsent(sequence)) {
      // The exchange is from an earlier connection, so this one starts at PUBREL.
      advancePast(sequence);
      needsPromptCompletion = true;
    } else if (findExchange(packetId, Step.RELEASE) == null) {
      return;
    }
    setStep(sequence, Step.PUBCOMP);
    receiver.onRelease(packetId);
  }

  void releasePacketIds(SessionEvent.ReleasePacketIds release, SessionListener receiver) {
    IntHashSet packetIds = new IntHashSet();
    for (long sequence : release.sequences()) {
      packetIds.add(PacketIds.toPacketId(sequence));
    }
    pendingRelease = new PendingRelease(packetIds, release.endSequence());
    for (long sequence : release.sequences()) {
      receiver.onRelease(PacketIds.toPacketId(sequence));
    }
  }

  void handleWithhold(SessionEvent.Withhold withhold) {
    if (withheldSequences == null) {
      withheldSequences = new TreeSet<>();
    }
    if (withhold.isWithheld()) {
      withheldSequences.add(withhold.sequence());
    } else {
      withheldSequences.remove(withhold.sequence());
    }
  }

  void handlePubAck(int packetId) {
    endExchange(packetId, Step.PUBACK);
  }

  void handlePubRec(int packetId) {
    Exchange exchange = findExchange(packetId, Step.PUBREC);
    if (exchange != null) {
      requestRelease(exchange.sequence(), Step.RELEASE);
    }
  }

  void handleRejection(int packetId, int qos, int reasonCode) {
    Exchange exchange = removeExchange(packetId, qos == 1 ? Step.PUBACK : Step.PUBREC);
    if (exchange != null) {
      reportFailure(new DeliveryFailure(exchange.sequence(), DeliveryResult.REJECTED, reasonCode));
      sendCompletion(exchange.sequence());
    }
  }

  void handlePubComp(int packetId) {
    endExchange(packetId, Step.PUBCOMP);
    PendingRelease release = pendingRelease;
    if (release != null && release.packetIds().remove(packetId) && release.packetIds().isEmpty()) {
      pendingRelease = null;
      channel.sendRequest(new SessionRequest.ConfirmPacketIds(connectionId, release.endSequence()));
    }
  }

  /** Ends an exchange whose PUBLISH was not written. */
  void discardExchange(Delivery delivery) {
    if (delivery.qos() == 0) {
      if (qos0Sequence != NO_SEQUENCE) {
        reportFailure(new DeliveryFailure(qos0Sequence, DeliveryResult.PACKET_TOO_LARGE, 0));
        completeQos0Delivery();
      }
      return;
    }
    Exchange exchange =
        removeExchange(delivery.packetId(), delivery.qos() == 1 ? Step.PUBACK : Step.PUBREC);
    if (exchange == null) {
      return;
    }
    long sequence = exchange.sequence();
    if (delivery.qos() == 1) {
      abandonDelivery(sequence, delivery, DeliveryResult.PACKET_TOO_LARGE);
      return;
    }
    reportFailure(new DeliveryFailure(sequence, DeliveryResult.PACKET_TOO_LARGE, 0));
    requestRelease(sequence, delivery.duplicate() ? Step.RELEASE : Step.DROP);
    droppedSequence = sequence;
  }

  void keepFailure(DeliveryFailure failure) {
    if (failures == null) {
      failures = new Long2ObjectHashMap<>();
    }
    failures.put(failure.sequence(), failure);
  }

  void forgetFailure(long sequence) {
    if (failures != null) {
      failures.remove(sequence);
      failures = failures.isEmpty() ? null : failures;
    }
  }

  private void abandonDelivery(long sequence, Delivery delivery, DeliveryResult result) {
    reportFailure(new DeliveryFailure(sequence, result, 0));
    if (delivery.qos() == 2 && delivery.duplicate()) {
      // The device may hold the packet id from an earlier connection, and only PUBREL frees it.
      requestRelease(sequence, Step.RELEASE);
    } else {
      sendCompletion(sequence);
    }
  }

  /**
   * A leader that reports outcomes sends its deliveries in version 3, which activates that here.
   */
  private void reportFailure(DeliveryFailure failure) {
    if (channel.getVersionGate().isActive(V3)) {
      keepFailure(failure);
      channel.sendDeferredRequest(new SessionRequest.ReportFailure(connectionId, failure));
    }
  }

  private void advancePast(long sequence) {
    nextSequence = Math.max(nextSequence, sequence + 1);
    if (withheldSequences != null) {
      withheldSequences.remove(sequence);
    }
  }

  private boolean isUnsent(long sequence) {
    return sequence >= nextSequence
        || (withheldSequences != null && withheldSequences.contains(sequence));
  }

  private void requestRelease(long sequence, Step step) {
    setStep(sequence, step);
    channel.sendRequest(new SessionRequest.MarkReceived(connectionId, sequence));
  }

  private void setStep(long sequence, Step step) {
    if (exchangesByPacketId == null) {
      exchangesByPacketId = new Int2ObjectHashMap<>();
    }
    exchangesByPacketId.put(PacketIds.toPacketId(sequence), new Exchange(sequence, step));
  }

  private @Nullable Exchange findExchange(int packetId, Step expectedStep) {
    Exchange exchange = exchangesByPacketId == null ? null : exchangesByPacketId.get(packetId);
    return exchange != null && exchange.step() == expectedStep ? exchange : null;
  }

  private void endExchange(int packetId, Step expectedStep) {
    Exchange exchange = removeExchange(packetId, expectedStep);
    if (exchange != null) {
      sendCompletion(exchange.sequence());
    }
  }

  private @Nullable Exchange removeExchange(int packetId, Step expectedStep) {
    Exchange exchange = findExchange(packetId, expectedStep);
    if (exchange != null && exchangesByPacketId != null) {
      exchangesByPacketId.remove(packetId);
      exchangesByPacketId = exchangesByPacketId.isEmpty() ? null : exchangesByPacketId;
    }
    return exchange;
  }

  private void sendCompletion(long sequence) {
    SessionRequest request = new SessionRequest.Complete(connectionId, sequence);
    if (needsPromptCompletion) {
      channel.sendRequest(request);
    } else {
      channel.sendDeferredRequest(request);
    }
  }

  /**
   * Returns the ascending sequences of the open exchanges whose step matches {@code stepFilter}.
   */
  private long[] listSequences(Predicate<Step> stepFilter) {
    return exchangesByPacketId == null
        ? NO_SEQUENCES
        : exchangesByPacketId.values().stream()
            .filter(exchange -> stepFilter.test(exchange.step()))
            .mapToLong(Exchange::sequence)
            .sorted()
            .toArray();
  }
}
