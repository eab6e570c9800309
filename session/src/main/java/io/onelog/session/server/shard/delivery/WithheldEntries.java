package io.onelog.session.server.shard.delivery;

import io.onelog.session.server.state.ActiveSubscription;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The inbox entries that one connection has passed over because no rule allowed them. In the
 * replicated state they are ordinary unfinished entries. A <em>retry</em> dispatches them again in
 * order, before any later entry.
 */
public final class WithheldEntries {
  /** By sequence, the expiry times of the entries that wait for no retry. */
  private final Map<Long, Long> expiryTimesMs = new HashMap<>();

  private final NavigableSet<Long> retrySequences = new TreeSet<>();

  /** The version of the rules that have denied the entries. */
  private long accessVersion;

  private long earliestExpiryMs = Long.MAX_VALUE;

  /** The results of {@link FilterPauser} for {@link #evaluatedSubscriptions}. */
  private final Map<FilterPauser.Scope, Set<String>> pausedFilters = new HashMap<>();

  private List<ActiveSubscription> evaluatedSubscriptions = List.of();

  WithheldEntries(long accessVersion) {
    this.accessVersion = accessVersion;
  }

  /**
   * Returns the result of {@code finder}, which is cached until rules or {@code subscriptions}
   * change.
   */
  Set<String> getPausedFilters(
      FilterPauser.Scope scope,
      List<ActiveSubscription> subscriptions,
      Supplier<Set<String>> finder) {
    if (!evaluatedSubscriptions.equals(subscriptions)) {
      evaluatedSubscriptions = subscriptions;
      pausedFilters.clear();
    }
    return pausedFilters.computeIfAbsent(scope, _ -> finder.get());
  }

  int getCount() {
    return expiryTimesMs.size() + retrySequences.size();
  }

  /** Returns the number of entries that wait for no retry. */
  int getDeniedCount() {
    return expiryTimesMs.size();
  }

  boolean containsEntry(long sequence) {
    return expiryTimesMs.containsKey(sequence) || retrySequences.contains(sequence);
  }

  boolean isEmpty() {
    return expiryTimesMs.isEmpty() && retrySequences.isEmpty();
  }

  /** Returns the first sequence from {@code fromSequence} on that the retry visits, if any. */
  @Nullable Long findRetrySequence(long fromSequence) {
    return retrySequences.ceiling(fromSequence);
  }

  /** Moves the retry past {@code sequence}, and returns whether that entry is newly withheld. */
  boolean addEntry(long sequence, long expiryMs) {
    earliestExpiryMs = Math.min(earliestExpiryMs, expiryMs);
    expiryTimesMs.put(sequence, expiryMs);
    return !retrySequences.remove(sequence);
  }

  void removeEntry(long sequence) {
    expiryTimesMs.remove(sequence);
    retrySequences.remove(sequence);
  }

  void retryEntry(long sequence) {
    expiryTimesMs.remove(sequence);
    retrySequences.add(sequence);
  }

  void retryIfRulesChanged(long currentAccessVersion) {
    if (accessVersion != currentAccessVersion) {
      accessVersion = currentAccessVersion;
      pausedFilters.clear();
      retrySequences.addAll(expiryTimesMs.keySet());
      expiryTimesMs.clear();
    }
  }

  void retryIfExpired(long nowMs) {
    if (nowMs > earliestExpiryMs) {
      expiryTimesMs.entrySet().stream()
          .filter(entry -> nowMs > entry.getValue())
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::retryEntry);
      earliestExpiryMs = expiryTimesMs.values().stream().reduce(Long.MAX_VALUE, Math::min);
    }
  }
}
