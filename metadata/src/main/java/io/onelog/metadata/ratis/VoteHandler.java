package io.onelog.metadata.ratis;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.LifeCycle;

/**
 * Answers vote requests. Raft lets a voter vote for a candidate whose addition it has missed, but
 * Ratis 3.2.2 refuses that, which can leave a running majority without a leader. Such a vote is
 * therefore stored as one for the voter itself, which is always in its configuration. Thread-safe.
 */
final class VoteHandler {
  /** The greatest term in which this voter has asked others for their votes. */
  private final AtomicLong candidacyTerm = new AtomicLong();

  private volatile boolean isEmptyLogGenuine;

  /** Declares that an empty log has never had an entry. */
  void trustEmptyLog() {
    isEmptyLogGenuine = true;
  }

  /** Must precede the sending of this voter's own {@code request}. */
  void recordCandidacy(RequestVoteRequestProto request) {
    if (!request.getPreVote()) {
      candidacyTerm.accumulateAndGet(request.getCandidateTerm(), Math::max);
    }
  }

  /** Calls must not overlap. */
  RequestVoteReplyProto handleRequest(RaftServer.Division division, RequestVoteRequestProto request)
      throws IOException {
    RaftServer server = division.getRaftServer();
    synchronized (division) {
      if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        if (division.getRaftConf().getCurrentPeers().stream()
            .noneMatch(peer -> peer.getId().equals(server.getId()))) {
          return voteBeforeAdmission(division, request);
        }
        // It has restarted during its addition, and may have the only log that can win.
        new RatisInternals(division).startAsFollower();
      }
    }
    if (!isFromAddedVoter(division, request)) {
      return hideEmptyLog(server.requestVote(request));
    }
    RequestVoteRequestProto.Builder substitute = request.toBuilder();
    substitute.getServerRequestBuilder().setRequestorId(server.getId().toByteString());
    RequestVoteReplyProto reply = server.requestVote(substitute.build());
    // A candidacy that began concurrently has used the same stored vote.
    if (!request.getPreVote() && candidacyTerm.get() >= request.getCandidateTerm()) {
      throw new IOException("this voter was a candidate in term=" + request.getCandidateTerm());
    }
    return reply;
  }

  /**
   * A candidate that has committed anything ignores a vote that names an empty log, which Ratis
   * takes for an erased one. It counts a vote that names no log.
   */
  private RequestVoteReplyProto hideEmptyLog(RequestVoteReplyProto reply) {
    return isEmptyLogGenuine && reply.getLastEntry().getTerm() <= 0
        ? reply.toBuilder().clearLastEntry().build()
        : reply;
  }

  /**
   * Applies Raft's rule for a voter that has missed its own addition, which Ratis leaves without a
   * vote although the candidate counts it. A voter is added only after it has caught up, so an
   * empty log has been lost.
   */
  private static RequestVoteReplyProto voteBeforeAdmission(
      RaftServer.Division division, RequestVoteRequestProto request) throws IOException {
    RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    long term = request.getCandidateTerm();
    TermIndex last = RatisVoter.readLastEntry(division);
    boolean isGranted =
        last.getIndex() >= RaftLog.LEAST_VALID_LOG_INDEX
            && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(last) >= 0
            && (request.getPreVote() || term > division.getInfo().getCurrentTerm());
    if (isGranted && !request.getPreVote()) {
      new RatisInternals(division).setVote(term, candidateId);
      division.getRaftLog().persistMetadata(RaftStorageMetadata.valueOf(term, candidateId));
    }
    RequestVoteReplyProto.Builder reply =
        RequestVoteReplyProto.newBuilder()
            .setTerm(division.getInfo().getCurrentTerm())
            .setLastEntry(last.toProto());
    reply
        .getServerReplyBuilder()
        .setRequestorId(candidateId.toByteString())
        .setReplyId(division.getId().toByteString())
        .setRaftGroupId(request.getServerRequest().getRaftGroupId())
        .setCallId(request.getServerRequest().getCallId())
        .setSuccess(isGranted);
    return reply.build();
  }

  /**
   * A later log end excludes removed voters, and a later term a second vote in one term. A sole
   * voter elects itself without {@link #recordCandidacy}.
   */
  private static boolean isFromAddedVoter(
      RaftServer.Division division, RequestVoteRequestProto request) {
    RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    return division.getRaftConf().getPeer(candidateId) == null
        && division.getRaftConf().getCurrentPeers().size() > 1
        && TermIndex.valueOf(request.getCandidateLastEntry())
                .compareTo(RatisVoter.readLastEntry(division))
            > 0
        && (request.getPreVote()
            || request.getCandidateTerm() > division.getInfo().getCurrentTerm());
  }
}
