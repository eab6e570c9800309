package io.onelog.kafka.group;

import java.util.HashMap;
import java.util.Map;

/**
 * Defers an isolated node's {@code COORDINATOR_NOT_AVAILABLE} from a member's commit to its next
 * heartbeat.
 *
 * <p>The member needs that error to find a majority that may exist. After such a commit, librdkafka
 * sends no heartbeat until its FindCoordinator ends, which at a silent node outlasts the session.
 * After such a heartbeat it searches and keeps sending heartbeats. The next one is always
 * confirmed, which renews the session. There is at most one entry per saved member.
 */
final class DeferredRedirects {
  private record MemberKey(String groupId, String memberId) {}

  private enum State {
    REQUESTED,
    SENT
  }

  private final Map<MemberKey, State> states = new HashMap<>();

  void requestRedirect(String groupId, String memberId) {
    states.putIfAbsent(new MemberKey(groupId, memberId), State.REQUESTED);
  }

  /** Records a heartbeat, and returns whether to refuse it. */
  boolean pollRedirect(String groupId, String memberId) {
    MemberKey key = new MemberKey(groupId, memberId);
    states.remove(key, State.SENT);
    return states.replace(key, State.REQUESTED, State.SENT);
  }

  void clear() {
    states.clear();
  }
}
