package io.onelog.metadata.ratis;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Answers vote requests. Raft lets a voter vote for a candidate whose addition it has missed, but
 * Ratis 3.2.2 refuses that, which can leave a running majority without a leader. Such a vote is
 * therefore stored as one for the voter itself, which is always in its configuration. Thread-safe.
 */
final class VoteHandler {
  /** The greatest term in which this voter has asked others for their votes. */
  private final AtomicLong candidacyTerm = new AtomicLong();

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
    if (!isFromAddedVoter(division, request)) {
      return server.requestVote(request);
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
