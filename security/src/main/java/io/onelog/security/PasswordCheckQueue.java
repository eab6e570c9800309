package io.onelog.security;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits and orders password checks. Hosts take turns, and so do the names of one host, so a flood
 * delays another host or name by at most one check of each. Whether a name exists plays no part.
 */
final class PasswordCheckQueue {
  /** Beyond this, only a host and name without a pending check get one. */
  static final int MAX_PENDING_CHECKS = 64;

  static final int MAX_PENDING_HOSTS = 1024;
  static final int MAX_NAMES_PER_HOST = 256;

  /** Beyond this, only a host without a pending check gets one. */
  private static final int MAX_CHECKS_FOR_NEW_NAME = 4096;

  /** The checks that wait or run, by host and then by name. */
  private final Map<String, Map<String, Integer>> pendingCounts = new HashMap<>();

  private final SequencedMap<String, SequencedMap<String, Queue<Runnable>>> waitingChecks =
      new LinkedHashMap<>();
  private int pendingCount;

  /** Returns false if {@code check} is refused. Otherwise it counts until {@link #finishCheck}. */
  boolean tryAddCheck(String host, String name, Runnable check) {
    if (!hasRoom(host, name)) {
      return false;
    }
    pendingCount++;
    pendingCounts.computeIfAbsent(host, _ -> new HashMap<>()).merge(name, 1, Integer::sum);
    waitingChecks
        .computeIfAbsent(host, _ -> new LinkedHashMap<>())
        .computeIfAbsent(name, _ -> new ArrayDeque<>())
        .add(check);
    return true;
  }

  /** Removes and returns the check whose turn it is, or null if none waits. */
  @Nullable Runnable pollCheck() {
    var host = waitingChecks.pollFirstEntry();
    if (host == null) {
      return null;
    }
    var name = host.getValue().pollFirstEntry();
    Runnable check = name.getValue().remove();
    if (!name.getValue().isEmpty()) {
      host.getValue().put(name.getKey(), name.getValue());
    }
    if (!host.getValue().isEmpty()) {
      waitingChecks.put(host.getKey(), host.getValue());
    }
    return check;
  }

  void finishCheck(String host, String name) {
    pendingCount--;
    Map<String, Integer> countsByName = requireNonNull(pendingCounts.get(host));
    countsByName.compute(name, (_, count) -> count == 1 ? null : count - 1);
    if (countsByName.isEmpty()) {
      pendingCounts.remove(host);
    }
  }

  private boolean hasRoom(String host, String name) {
    Map<String, Integer> countsByName = pendingCounts.get(host);
    if (countsByName == null) {
      return pendingCounts.size() < MAX_PENDING_HOSTS;
    }
    return countsByName.containsKey(name)
        ? pendingCount < MAX_PENDING_CHECKS
        : countsByName.size() < MAX_NAMES_PER_HOST && pendingCount < MAX_CHECKS_FOR_NEW_NAME;
  }
}
