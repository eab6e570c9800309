package io.onelog.metadata.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.Timestamp;

/**
 * Sends the leader's log to one follower, one request at a time. It replaces the default appender
 * of Ratis 3.2.2, which can lose a follower for the rest of the term:
 *
 * <ul>
 *   <li>It throws if the follower needs the first entry that is left after a purge, because the
 *       term of the entry before it is gone. This class sends the snapshot.
 *   <li>It takes the log end in a heartbeat's reply as matched, although a deposed leader's log may
 *       end in entries of its own. Here only acknowledged or committed entries are matched.
 *   <li>It ends at an exception. Ratis starts no other for a joining voter, and then takes that
 *       voter for caught up.
 * </ul>
 */
final class VoterAppender extends LogAppenderBase {
  /** Heartbeats and commit rounds wait behind a request. One entry may exceed this limit. */
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  private static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;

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
    while (isRunning()) {
      if (shouldSendAppendEntries() && !trySendRequest()) {
        getServer().properties().rpcSleepTime().sleep();
      } else if (!hasAppendEntries()) {
        getEventAwaitForSignal().await(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
      }
      getLeaderState().checkHealth(getFollower());
    }
  }

  /** Returns false if the request could not be built, or the follower did not answer. */
  private boolean trySendRequest() throws InterruptedIOException {
    try {
      if (isSnapshotRequired()) {
        sendSnapshot();
      } else {
        sendEntries();
      }
      return true;
    } catch (InterruptedIOException failure) {
      throw failure;
    } catch (RaftLogIOException | RuntimeException failure) {
      // A purge may remove the entries of a request while it is being built.
      if (isRunning()) {
        LOG.error("{} cannot build a request, and retries", this, failure);
      }
    } catch (IOException failure) {
      LOG.debug("{} got no answer", this, failure);
    }
    return false;
  }

  private boolean isSnapshotRequired() {
    long previousIndex = getFollower().getNextIndex() - 1;
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    boolean isPreviousPurged =
        snapshot != null
            && previousIndex >= RaftLog.LEAST_VALID_LOG_INDEX
            && previousIndex < snapshot.getIndex()
            && getRaftLog().getTermIndex(previousIndex) == null;
    return isPreviousPurged || shouldInstallSnapshot() != null;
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

  private void sendSnapshot() throws IOException {
    // An unreachable follower must not cause a read of the snapshot for each retry.
    AppendEntriesRequestProto probe = createProbe();
    getServerRpc().appendEntries(probe);
    VoterSnapshots.Snapshot snapshot =
        ((ListenerStateMachine) getServer().getStateMachine()).readSnapshot();
    TermIndex last = snapshot.last();
    byte[] contents = snapshot.encodeContents();
    String transferId = UUID.randomUUID().toString();
    for (int offset = 0; offset < contents.length; offset += SNAPSHOT_CHUNK_BYTES) {
      int length = Math.min(SNAPSHOT_CHUNK_BYTES, contents.length - offset);
      SnapshotChunkProto.Builder chunk =
          SnapshotChunkProto.newBuilder()
              .setRequestId(transferId)
              .setTermIndex(last.toProto())
              .addFileChunks(
                  FileChunkProto.newBuilder()
                      .setOffset(offset)
                      .setData(ByteString.copyFrom(contents, offset, length)))
              .setDone(offset + length == contents.length);
      sendChunk(
          newInstallSnapshotNotificationRequest(last).toBuilder()
              .setLeaderTerm(probe.getLeaderTerm())
              .setSnapshotChunk(chunk)
              .build());
    }
    getFollower().setSnapshotIndex(last.getIndex());
    getFollower().setAttemptedToInstallSnapshot();
  }

  /**
   * Returns a heartbeat that commits nothing, and does not start a joining voter's election timer.
   */
  private AppendEntriesRequestProto createProbe() {
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement())
        .toBuilder()
        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
        .setInitializing(true)
        .build();
  }

  private void sendChunk(InstallSnapshotRequestProto chunk) throws IOException {
    FollowerInfo follower = getFollower();
    follower.updateLastRpcSendTime(false);
    InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(chunk);
    follower.updateLastRpcResponseTime();
    if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
      onFollowerTerm(reply.getTerm());
    }
    if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
      throw new IOException("the follower refused a snapshot with result=" + reply.getResult());
    }
  }
}
