package io.onelog.session.shard;

import io.onelog.session.SessionConfig;
import io.onelog.session.Subscription;
import io.onelog.session.state.ActiveSubscription;
import io.onelog.session.state.DeliveryOptions;
import io.onelog.session.state.Session;
import io.onelog.session.state.ShardState;
import io.onelog.stream.mapping.MqttMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules that live routing and refills share: what an inbox takes, and how much. */
final class InboxPolicy {
  /** The capacity of every inbox while the shard holds more than {@code maxShardReferences}. */
  private static final int REDUCED_CAPACITY = 16;

  private final SessionConfig.Limits limits;
  private final ShardState state;

  InboxPolicy(ShardContext context, ShardState state) {
    this.limits = context.config().limits();
    this.state = state;
  }

  /**
   * Merges one session's {@code matches} for {@code message} into a single delivery, or returns
   * null if none of them applies.
   */
  static @Nullable DeliveryOptions mergeSubscriptions(
      List<ActiveSubscription> matches, MqttMessage message) {
    int qos = -1;
    boolean retain = false;
    List<Integer> identifiers = new ArrayList<>(0);
    for (ActiveSubscription match : matches) {
      Subscription options = match.getOptions();
      if (options.noLocal()
          && message.properties().publisherId() == match.getSession().getSessionId()) {
        continue;
      }
      qos = Math.max(qos, Math.min(options.qos(), message.qos()));
      retain |= options.retainAsPublished() && message.retain();
      if (options.identifier() != 0) {
        identifiers.add(options.identifier());
      }
    }
    identifiers.sort(null);
    return qos < 0 ? null : new DeliveryOptions(qos, retain, List.copyOf(identifiers));
  }

  /**
   * Returns whether the inbox takes a live record. A session with a backlog keeps half of its inbox
   * for refills, so that a busy source cannot starve them.
   */
  boolean hasRoomForLiveRecord(Session session) {
    int capacity = session.getBacklog().isEmpty() ? getCapacity() : getCapacity() / 2;
    return session.getInbox().getSpan() < capacity;
  }

  /** Returns whether the session has a backlog, and enough room to make a read worthwhile. */
  boolean needsRefill(Session session) {
    return !session.getBacklog().isEmpty() && session.getInbox().getSpan() <= getCapacity() / 2;
  }

  /** Returns how many more references the inbox takes, which may be negative. */
  int getFreeCount(Session session) {
    return getCapacity() - session.getInbox().getSpan();
  }

  private int getCapacity() {
    return state.getReferenceCount() < limits.maxShardReferences()
        ? limits.inboxCapacity()
        : Math.min(limits.inboxCapacity(), REDUCED_CAPACITY);
  }
}
