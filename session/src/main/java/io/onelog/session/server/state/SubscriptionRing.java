package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A circular list of subscriptions that uses their own links. Its order is not replicated. */
public final class SubscriptionRing {
  private @Nullable IndexEntry head;

  /** The next result of {@link #advanceSearchCursor}, or null to start at the head. */
  private @Nullable IndexEntry searchCursor;

  private int size;

  SubscriptionRing() {}

  public int getSize() {
    return size;
  }

  /**
   * Returns the first subscription and makes it the last. {@link #getSize} calls visit each one
   * that is still in the ring, whatever is added or removed between them. The notification of
   * queued records spreads those calls over loop cycles, so any other caller must complete a full
   * rotation within its task, or use {@link #advanceSearchCursor}.
   */
  public ActiveSubscription rotateFirst() {
    IndexEntry first = requireNonNull(head);
    head = first.next;
    return (ActiveSubscription) first;
  }

  /** Visits each subscription. {@code visitor} must not change the ring. */
  public void forEachMember(Consumer<ActiveSubscription> visitor) {
    for (int count = size; count > 0; count--) {
      visitor.accept(rotateFirst());
    }
  }

  /** Returns each subscription in turn, without changing the order of {@link #rotateFirst}. */
  ActiveSubscription advanceSearchCursor() {
    IndexEntry current = searchCursor == null ? requireNonNull(head) : searchCursor;
    searchCursor = current.next;
    return (ActiveSubscription) current;
  }

  void addLast(ActiveSubscription added) {
    IndexEntry first = head == null ? added : head;
    IndexEntry last = head == null ? added : requireNonNull(head.previous);
    added.previous = last;
    added.next = first;
    last.next = added;
    first.previous = added;
    head = first;
    size++;
  }

  void remove(ActiveSubscription removed) {
    requireNonNull(removed.previous).next = removed.next;
    requireNonNull(removed.next).previous = removed.previous;
    if (--size == 0) {
      head = null;
    } else if (removed.equals(head)) {
      head = removed.next;
    }
    if (removed.equals(searchCursor)) {
      searchCursor = size == 0 ? null : removed.next;
    }
  }
}
