package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.session.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A session's part in a shared subscription. It outlives the session until the group has removed
 * it.
 */
public final class Membership {
  private final long memberId;
  private final long sessionId;

  /** By inbox sequence. A lease whose entry is complete is finished. */
  final SortedMap<Long, Long> leasesBySequence = new TreeMap<>();

  final List<Long> returnedLeases = new ArrayList<>();

  /** The returned leases that the client may have been sent. */
  final List<Long> sentLeases = new ArrayList<>();

  Subscription subscription;
  long acceptedLease;
  boolean subscribed = true;

  Membership(long memberId, long sessionId, Subscription subscription) {
    this.memberId = memberId;
    this.sessionId = sessionId;
    this.subscription = subscription;
  }

  public long getMemberId() {
    return memberId;
  }

  public long getSessionId() {
    return sessionId;
  }

  public Subscription getSubscription() {
    return subscription;
  }

  public long getAcceptedLease() {
    return acceptedLease;
  }

  public boolean isSubscribed() {
    return subscribed;
  }

  public List<Long> getReturnedLeases() {
    return List.copyOf(returnedLeases);
  }

  public List<Long> getSentLeases() {
    return List.copyOf(sentLeases);
  }

  /** Returns the number of the lease at the inbox {@code sequence}. */
  public long getLeaseNumber(long sequence) {
    return Objects.requireNonNull(leasesBySequence.get(sequence));
  }

  /** Returns the ascending numbers of the leases that are still in {@code inbox}. */
  public List<Long> listHeldLeases(Inbox inbox) {
    return leasesBySequence.entrySet().stream()
        .filter(lease -> inbox.getEntry(lease.getKey()) != null)
        .map(Map.Entry::getValue)
        .toList();
  }

  Image takeImage() {
    return new Image(
        memberId,
        sessionId,
        subscription,
        subscribed,
        acceptedLease,
        leasesBySequence,
        returnedLeases,
        sentLeases);
  }

  static Membership restoreImage(Image image) {
    Membership membership =
        new Membership(image.memberId(), image.sessionId(), image.subscription());
    membership.subscribed = image.subscribed();
    membership.acceptedLease = image.acceptedLease();
    membership.leasesBySequence.putAll(image.leasesBySequence());
    membership.returnedLeases.addAll(image.returnedLeases());
    membership.sentLeases.addAll(image.sentLeases());
    return membership;
  }

  /** A membership in a snapshot. */
  public record Image(
      long memberId,
      long sessionId,
      Subscription subscription,
      boolean subscribed,
      long acceptedLease,
      Map<Long, Long> leasesBySequence,
      List<Long> returnedLeases,
      @Since(V4) List<Long> sentLeases) {}
}
