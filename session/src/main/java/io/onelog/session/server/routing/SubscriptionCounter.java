package io.onelog.session.server.routing;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.TopicTemplate;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Counts each subscription once in each stream's interest. A subscription is counted in the
 * interests up to its {@link ActiveSubscription#getCountedVersion}. For a new stream the older
 * subscriptions are counted in slices, and only if the first level of some filter fits the stream's
 * template.
 */
final class SubscriptionCounter {
  private static final int STREAMS_PER_WORK_UNIT = 16;

  private final SubscriptionIndex index;
  private final Collection<StreamInterest> interests;
  private final WorkBudget budget;
  private final BudgetedJob job;
  private final Int2IntCounterMap countsByFirstLevelHash = new Int2IntCounterMap(0);
  private int version;

  // The count in progress.
  private final List<StreamInterest> uncountedInterests = new ArrayList<>();
  private Iterator<SessionShardState> remainingShards = Collections.emptyIterator();
  private Iterator<Session> remainingSessions = Collections.emptyIterator();

  /** Creates a counter for {@code interests}, which is a view of the loop's current ones. */
  SubscriptionCounter(
      EventLoop loop, SubscriptionIndex index, Collection<StreamInterest> interests) {
    this.index = index;
    this.interests = interests;
    budget = loop.getWorkBudget();
    job = new BudgetedJob(loop, this::countNextSession);
  }

  /** Counts a {@code subscription} that was added ({@code delta} 1) or removed (-1). */
  void countSubscription(ActiveSubscription subscription, int delta) {
    String filter = subscription.getFilter();
    String[] levels = StreamMatcher.splitLevels(filter);
    countsByFirstLevelHash.addAndGet(levels[0].hashCode(), delta);
    for (StreamInterest interest : interests) {
      if (delta > 0 || interest.getVersion() <= subscription.getCountedVersion()) {
        interest.countFilter(filter, levels, subscription.getShardIndex(), delta);
      }
    }
    subscription.setCountedVersion(delta > 0 ? version : Integer.MAX_VALUE);
    if (delta > 0) {
      index.setCursorReserveBytes(subscription, CursorReserve.estimateBytes(filter, interests));
    }
  }

  /** Returns the version for the interests of the next call of {@link #countSubscriptions}. */
  int getNextVersion() {
    return version + 1;
  }

  /** Starts counting the existing subscriptions in the {@code added} interests. */
  void countSubscriptions(List<StreamInterest> added) {
    version++;
    for (StreamInterest interest : added) {
      if (canOverlapSubscriptions(interest.getMatcher().getTemplate())) {
        interest.setCounting(true);
        uncountedInterests.add(interest);
        remainingShards = index.listShards().iterator();
        remainingSessions = Collections.emptyIterator();
      }
    }
    job.runSteps();
  }

  private boolean canOverlapSubscriptions(TopicTemplate template) {
    if (template.equals(TopicTemplate.NONE)) {
      // Such a stream must never be polled, because its shard count can grow.
      return false;
    }
    if (template.getLiteralPrefix().isEmpty()) {
      return !countsByFirstLevelHash.isEmpty();
    }
    String firstLevel = template.getLevels().getFirst();
    return (firstLevel.startsWith("$") ? Stream.of(firstLevel) : Stream.of(firstLevel, "+", "#"))
        .anyMatch(level -> countsByFirstLevelHash.containsKey(level.hashCode()));
  }

  private boolean countNextSession() {
    if (remainingSessions.hasNext()) {
      remainingSessions.next().getSubscriptions().forEach(this::countInNewInterests);
    } else if (remainingShards.hasNext()) {
      remainingSessions = remainingShards.next().getSessions().iterator();
    } else {
      uncountedInterests.forEach(interest -> interest.setCounting(false));
      uncountedInterests.clear();
      remainingShards = Collections.emptyIterator();
      remainingSessions = Collections.emptyIterator();
      return false;
    }
    return true;
  }

  private void countInNewInterests(ActiveSubscription subscription) {
    String filter = subscription.getFilter();
    String[] levels = StreamMatcher.splitLevels(filter);
    for (StreamInterest interest : uncountedInterests) {
      if (interest.getVersion() > subscription.getCountedVersion()) {
        interest.countFilter(filter, levels, subscription.getShardIndex(), 1);
      }
    }
    if (subscription.getCountedVersion() < version) {
      index.setCursorReserveBytes(subscription, CursorReserve.estimateBytes(filter, interests));
    }
    subscription.setCountedVersion(Math.max(version, subscription.getCountedVersion()));
    budget.charge(1L + interests.size() / STREAMS_PER_WORK_UNIT);
  }
}
