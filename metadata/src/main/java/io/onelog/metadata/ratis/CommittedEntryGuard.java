package io.onelog.metadata.ratis;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Keeps a leader from replacing an entry that this voter knows to be committed. Such a leader can
 * be elected only if another voter has lost synced entries without evidence.
 *
 * @param minimumIndex an index that an earlier process has applied
 */
record CommittedEntryGuard(long minimumIndex) {
  /** The leader's log conflicts with a committed entry. */
  static final class DivergedLogException extends IOException {
    private static final long serialVersionUID = 1;

    DivergedLogException(long index) {
      super("the controller's leader lacks the committed entry at index=" + index);
    }
  }

  void checkRequest(RaftServer.Division division, AppendEntriesRequestProto request)
      throws DivergedLogException {
    RaftLog log = division.getRaftLog();
    long committedIndex = getCommittedIndex(log);
    // A deposed leader may lack later commits, and Ratis refuses its request.
    if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
      return;
    }
    if (request.hasPreviousLog()) {
      checkEntry(log, committedIndex, TermIndex.valueOf(request.getPreviousLog()));
    }
    for (LogEntryProto entry : request.getEntriesList()) {
      checkEntry(log, committedIndex, TermIndex.valueOf(entry));
    }
  }

  /** A snapshot replaces the local log, and has no entries to compare it with. */
  void checkSnapshot(RaftServer.Division division, TermGaps leaderGaps)
      throws DivergedLogException {
    RaftLog log = division.getRaftLog();
    long committedIndex = getCommittedIndex(log);
    TermIndex committed = committedIndex > 0 ? log.getTermIndex(committedIndex) : null;
    if (committed == null) {
      committed = division.getStateMachine().getLastAppliedTermIndex();
    }
    if (leaderGaps.excludesEntry(committed)) {
      throw new DivergedLogException(committed.getIndex());
    }
  }

  private long getCommittedIndex(RaftLog log) {
    return Math.max(minimumIndex, log.getLastCommittedIndex());
  }

  /** Index 0 is exempt, because a {@code minimumIndex} of 0 says that nothing was applied. */
  private static void checkEntry(RaftLog log, long committedIndex, TermIndex leaderEntry)
      throws DivergedLogException {
    long index = leaderEntry.getIndex();
    TermIndex localEntry = index > 0 && index <= committedIndex ? log.getTermIndex(index) : null;
    if (localEntry != null && !localEntry.equals(leaderEntry)) {
      throw new DivergedLogException(index);
    }
  }
}
