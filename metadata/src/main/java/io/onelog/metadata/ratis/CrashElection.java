package io.onelog.metadata.ratis;

import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.EventLoop;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Starts a Raft election as soon as the leader's process is known to have ended, or has been silent
 * for the longest election timeout. Ratis compares the silence with that timeout only once per
 * timeout, and so may take twice as long. The survivors first exchange their log ends, so that only
 * one runs and it is one that can win. It affects timing only: the election itself is Raft's.
 */
final class CrashElection {
  private static final Comparator<Map.Entry<Integer, Candidacy>> CANDIDATE_ORDER =
      Comparator.<Map.Entry<Integer, Candidacy>>comparingLong(entry -> entry.getValue().lastTerm())
          .thenComparingLong(entry -> entry.getValue().lastIndex())
          .thenComparingInt(entry -> -entry.getKey());

  /** The sender has seen the leader of {@code term} refuse a connection, or stay silent. */
  @TypeId(152)
  record Candidacy(long term, long lastTerm, long lastIndex) implements Message {}

  private static final int CHECKS_PER_TIMEOUT = 12;

  private final EventLoop loop;
  private final Messenger messenger;
  private final Duration electionTimeout;
  private final SortedMap<Integer, Candidacy> candidacies = new TreeMap<>();
  private final Map<Integer, Long> receivedNanosByNodeId = new HashMap<>();
  private long lastCheckNanos;
  private long pauseEndNanos;

  CrashElection(EventLoop loop, Messenger messenger, Duration electionTimeout) {
    this.loop = loop;
    this.messenger = messenger;
    this.electionTimeout = electionTimeout;
  }

  /** Returns the interval at which {@link #findSilentLeader} must be called. */
  Duration getCheckInterval() {
    return electionTimeout.dividedBy(CHECKS_PER_TIMEOUT);
  }

  /** Returns the leader that {@code voter} has not heard, although this loop has been running. */
  @Nullable RaftPeerId findSilentLeader(RatisVoter voter) {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastCheckNanos > electionTimeout.toNanos() / 2) {
      pauseEndNanos = nowNanos;
    }
    lastCheckNanos = nowNanos;
    return nowNanos - pauseEndNanos > electionTimeout.toNanos() && voter.isLeaderSilent()
        ? voter.getInfo().getLeaderId()
        : null;
  }

  /** Returns whether {@code voter} follows a leader on {@code nodeId}. */
  static boolean isLedBy(RatisVoter voter, int nodeId) {
    RaftPeerId leaderId = voter.getInfo().getLeaderId();
    return leaderId != null && PeerIds.getNodeId(leaderId) == nodeId;
  }

  /** Tells every survivor, this one included, where the local log ends. Blocks. */
  void announceCandidacy(RatisVoter voter, int crashedNodeId) {
    long term = voter.getInfo().getCurrentTerm();
    TermIndex last = voter.readLastEntry();
    if (isLedBy(voter, crashedNodeId)) {
      Candidacy candidacy = new Candidacy(term, last.getTerm(), last.getIndex());
      loop.execute(
          () ->
              voter.getPeers().stream()
                  .map(peer -> PeerIds.getNodeId(peer.getId()))
                  .filter(nodeId -> nodeId != crashedNodeId)
                  .forEach(nodeId -> messenger.send(Endpoint.ofNode(nodeId), candidacy)));
    }
  }

  /** Returns whether {@code voter} now has the greatest log of a majority and should run. */
  boolean addCandidacy(RatisVoter voter, int nodeId, Candidacy candidacy) {
    DivisionInfo info = voter.getInfo();
    candidacies.put(nodeId, candidacy);
    long nowNanos = loop.getMonotonicNanos();
    receivedNanosByNodeId.put(nodeId, nowNanos);
    // A voter repeats its candidacy for as long as the leader stays silent.
    receivedNanosByNodeId.values().removeIf(nanos -> nowNanos - nanos > electionTimeout.toNanos());
    candidacies.keySet().retainAll(receivedNanosByNodeId.keySet());
    candidacies.values().removeIf(other -> other.term() != info.getCurrentTerm());
    boolean shouldRun =
        candidacies.size() > voter.getPeers().size() / 2
            && Collections.max(candidacies.entrySet(), CANDIDATE_ORDER).getKey()
                == messenger.getLocalEndpoint().nodeId();
    if (shouldRun) {
      candidacies.clear();
    }
    return shouldRun;
  }
}
