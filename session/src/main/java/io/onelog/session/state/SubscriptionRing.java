package io.onelog.session.state;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A circular list of subscriptions that uses their own links. Its order is not replicated. */
public final class SubscriptionRing {
  private @Nullable IndexEntry head;
  private int size;

  SubscriptionRing() {}

  public int getSize() {
    return size;
  }

  /**
   * Returns the first subscription and makes it the last. {@link #getSize} calls visit each one
   * that is still in the ring, whatever is added or removed between them.
   */
  public ActiveSubscription rotateFirst() {
    IndexEntry first = requireNonNull(head);
    head = first.next;
    return (ActiveSubscription) first;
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
  }
}
