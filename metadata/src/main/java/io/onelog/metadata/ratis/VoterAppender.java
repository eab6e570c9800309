package io.onelog.metadata.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * Sends the leader's log to one follower, one request at a time. It replaces the default appender
 * of Ratis 3.2.2, which can lose a follower for the rest of the term:
 *
 * <ul>
 *   <li>It throws if the follower needs the first entry that is left after a purge, because the
 *       term of the entry before it is gone. This class sends the snapshot.
 *   <li>It takes the log end in a heartbeat's reply as matched, although a deposed leader's log may
 *       end in entries of its own. Here only acknowledged or committed entries are matched.
 *   <li>It is not restarted after an exception.
 * </ul>
 */
final class VoterAppender extends LogAppenderBase {
  /** Heartbeats and commit rounds wait behind a request. One entry may exceed this limit. */
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  VoterAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    super(server, leader, follower);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  @Override
  public void run() throws InterruptedException, IOException {
    try {
      while (isRunning()) {
        if (shouldSendAppendEntries() && !trySendRequest()) {
          getServer().properties().rpcSleepTime().sleep();
        } else if (!hasAppendEntries()) {
          getEventAwaitForSignal().await(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
        }
        getLeaderState().checkHealth(getFollower());
      }
    } catch (RaftLogIOException | RuntimeException failure) {
      // A purge may remove the entries of a request while it is being built.
      if (isRunning()) {
        LOG.error("{} failed and is replaced", this, failure);
        getServer().properties().rpcSleepTime().sleep();
        getLeaderState().restart(this);
      }
    }
  }

  /** Returns false if the follower did not answer. */
  private boolean trySendRequest() throws InterruptedIOException, RaftLogIOException {
    try {
      SnapshotInfo snapshot = findRequiredSnapshot();
      if (snapshot == null) {
        sendEntries();
      } else {
        sendSnapshot(snapshot);
      }
      return true;
    } catch (InterruptedIOException | RaftLogIOException failure) {
      throw failure;
    } catch (IOException failure) {
      LOG.debug("{} got no answer", this, failure);
      return false;
    }
  }

  private @Nullable SnapshotInfo findRequiredSnapshot() {
    long previousIndex = getFollower().getNextIndex() - 1;
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    boolean isPreviousPurged =
        snapshot != null
            && previousIndex >= RaftLog.LEAST_VALID_LOG_INDEX
            && previousIndex < snapshot.getIndex()
            && getRaftLog().getTermIndex(previousIndex) == null;
    return isPreviousPurged ? snapshot : shouldInstallSnapshot();
  }

  private void sendEntries() throws IOException {
    AppendEntriesRequestProto fullRequest =
        newAppendEntriesRequest(CallId.getAndIncrement(), false);
    if (fullRequest == null) {
      return;
    }
    AppendEntriesRequestProto request = limitRequestSize(fullRequest);
    FollowerInfo follower = getFollower();
    int entryCount = request.getEntriesCount();
    long firstIndex =
        entryCount == 0 ? RaftLog.INVALID_LOG_INDEX : request.getEntries(0).getIndex();
    Timestamp sendTime = Timestamp.currentTime();
    resetHeartbeatTrigger();
    follower.updateLastRpcSendTime(entryCount == 0);
    AppendEntriesReplyProto reply = getServerRpc().appendEntries(request);
    follower.updateLastRpcResponseTime();
    follower.updateLastRespondedAppendEntriesSendTime(sendTime);
    getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (entryCount > 0) {
          follower.updateMatchIndex(firstIndex + entryCount - 1);
          follower.increaseNextIndex(firstIndex + entryCount);
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        } else if (request.hasPreviousLog()
            && follower.updateMatchIndex(
                Math.min(request.getPreviousLog().getIndex(), reply.getFollowerCommit()))) {
          // The reply to an append was lost. A follower commits only what it has flushed.
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
      }
      case INCONSISTENCY ->
          follower.setNextIndex(getNextIndexForInconsistency(firstIndex, reply.getNextIndex()));
      case NOT_LEADER -> onFollowerTerm(reply.getTerm());
      default -> throw new IOException("unexpected result=" + reply.getResult());
    }
    getLeaderState().onAppendEntriesReply(this, reply);
  }

  private static AppendEntriesRequestProto limitRequestSize(AppendEntriesRequestProto request) {
    long sizeBytes = 0;
    for (int index = 0; index < request.getEntriesCount(); index++) {
      sizeBytes += request.getEntries(index).getSerializedSize();
      if (index > 0 && sizeBytes > MAX_REQUEST_BYTES) {
        return request.toBuilder()
            .clearEntries()
            .addAllEntries(request.getEntriesList().subList(0, index))
            .build();
      }
    }
    return request;
  }

  private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
    boolean mayBeDamaged = true;
    try {
      for (InstallSnapshotRequestProto chunk :
          newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
        // Damage fails a local read, or the last chunk, at which the follower compares the digest.
        mayBeDamaged = chunk.getSnapshotChunk().getDone();
        sendChunk(chunk);
        mayBeDamaged = true;
      }
    } catch (IOException | RuntimeException failure) {
      if (mayBeDamaged && isRunning()) {
        ((ListenerStateMachine) getServer().getStateMachine()).replaceDamagedSnapshot();
      }
      throw failure;
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    getFollower().setAttemptedToInstallSnapshot();
  }

  private void sendChunk(InstallSnapshotRequestProto chunk) throws IOException {
    FollowerInfo follower = getFollower();
    follower.updateLastRpcSendTime(false);
    InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(chunk);
    follower.updateLastRpcResponseTime();
    if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
      onFollowerTerm(reply.getTerm());
    }
    if (!reply.getServerReply().getSuccess()) {
      throw new IOException("the follower refused a snapshot with result=" + reply.getResult());
    }
  }
}
