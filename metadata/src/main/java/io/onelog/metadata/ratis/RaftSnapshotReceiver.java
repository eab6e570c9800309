package io.onelog.metadata.ratis;

import io.onelog.metadata.ratis.VoterSnapshots.Snapshot;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.NotificationProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Assembles a leader's snapshot in memory, and installs it into the voter's allocated file. Ratis
 * would need free space for a temporary directory. It belongs to the thread that serves requests.
 */
final class RaftSnapshotReceiver {
  /** Serves an append as if the leader had sent it. */
  @FunctionalInterface
  interface AppendHandler {
    AppendEntriesReplyProto appendEntries(RaftServer server, AppendEntriesRequestProto request)
        throws IOException;
  }

  private final CommittedEntryGuard guard;
  private final AppendHandler appendHandler;
  private String transferId = "";
  private ByteString receivedBytes = ByteString.EMPTY;

  RaftSnapshotReceiver(CommittedEntryGuard guard, AppendHandler appendHandler) {
    this.guard = guard;
    this.appendHandler = appendHandler;
  }

  InstallSnapshotReplyProto receiveChunk(
      RaftServer.Division division, InstallSnapshotRequestProto request, TermGaps leaderGaps)
      throws IOException {
    AppendEntriesReplyProto heartbeatReply =
        appendHandler.appendEntries(division.getRaftServer(), createHeartbeat(request).build());
    InstallSnapshotReplyProto.Builder reply =
        InstallSnapshotReplyProto.newBuilder().setTerm(heartbeatReply.getTerm());
    if (heartbeatReply.getResult() == AppendResult.NOT_LEADER) {
      return reply.setResult(InstallSnapshotResult.NOT_LEADER).build();
    }
    guard.checkSnapshot(division, leaderGaps);
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    addChunk(chunk.getRequestId(), chunk.getFileChunks(0));
    if (chunk.getDone()) {
      byte[] contents = receivedBytes.toByteArray();
      receivedBytes = ByteString.EMPTY;
      Snapshot snapshot =
          Snapshot.decodeContents(TermIndex.valueOf(chunk.getTermIndex()), contents);
      if (snapshot == null) {
        throw new IOException("checksum mismatch in the snapshot of transferId=" + transferId);
      }
      truncateConflictingEntries(division, request, snapshot.last());
      if (division.getRaftLog().getLastCommittedIndex() < snapshot.last().getIndex()) {
        installSnapshot(division, request, snapshot);
      }
    }
    return reply.setResult(InstallSnapshotResult.SUCCESS).build();
  }

  private void addChunk(String chunkTransferId, FileChunkProto chunk) throws IOException {
    if (chunk.getOffset() == 0) {
      transferId = chunkTransferId;
      receivedBytes = ByteString.EMPTY;
    }
    if (!chunkTransferId.equals(transferId) || chunk.getOffset() != receivedBytes.size()) {
      throw new IOException(
          "expected offset=%d of transferId=%s, got %d of %s"
              .formatted(receivedBytes.size(), transferId, chunk.getOffset(), chunkTransferId));
    }
    receivedBytes = receivedBytes.concat(chunk.getData());
  }

  /**
   * A log that has the snapshot's last entry is thereby committed, and needs no snapshot. One with
   * another entry at that index is truncated there, and purged once the snapshot is stored.
   */
  private void truncateConflictingEntries(
      RaftServer.Division division, InstallSnapshotRequestProto request, TermIndex last)
      throws IOException {
    AppendEntriesRequestProto heartbeat =
        createHeartbeat(request)
            .setPreviousLog(last.toProto())
            .setLeaderCommit(last.getIndex())
            .build();
    RaftLog log = division.getRaftLog();
    if (log.getTermIndex(last.getIndex()) != null
        && appendHandler.appendEntries(division.getRaftServer(), heartbeat).getResult()
            == AppendResult.INCONSISTENCY) {
      log.truncate(last.getIndex()).join();
    }
  }

  /**
   * The first notification makes Ratis store and load the snapshot, if its sender still leads. Only
   * the second has the configuration, which Ratis adopts even from a request that it refuses.
   */
  private static void installSnapshot(
      RaftServer.Division division, InstallSnapshotRequestProto request, Snapshot snapshot)
      throws IOException {
    TermIndex next = TermIndex.valueOf(snapshot.last().getTerm(), snapshot.last().getIndex() + 1);
    InstallSnapshotRequestProto notification =
        request.toBuilder()
            .setNotification(
                NotificationProto.newBuilder().setFirstAvailableTermIndex(next.toProto()))
            .build();
    RaftServer server = division.getRaftServer();
    ListenerStateMachine stateMachine = (ListenerStateMachine) division.getStateMachine();
    stateMachine.setReceivedSnapshot(
        new ListenerStateMachine.ReceivedSnapshot(
            snapshot, request.getLastRaftConfigurationLogEntryProto()));
    try {
      // No election may start between the two.
      synchronized (division) {
        if (!division.getInfo().isFollower()) {
          throw new IOException("the voter has started an election during the transfer");
        }
        InstallSnapshotResult result =
            server
                .installSnapshot(
                    notification.toBuilder().clearLastRaftConfigurationLogEntryProto().build())
                .getResult();
        if (result != InstallSnapshotResult.SNAPSHOT_INSTALLED) {
          throw new IOException(
              "installing the snapshot at " + snapshot.last() + " ended with result=" + result);
        }
        server.installSnapshot(notification);
      }
    } finally {
      stateMachine.setReceivedSnapshot(null);
    }
  }

  /** Returns a request that makes this voter a follower of the snapshot's sender. */
  private static AppendEntriesRequestProto.Builder createHeartbeat(
      InstallSnapshotRequestProto request) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(request.getServerRequest())
        .setLeaderTerm(request.getLeaderTerm())
        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
        .setInitializing(true);
  }
}
