package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ratis.RpcChannel.Method;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** One Ratis server's outgoing RPCs. It sends nothing until the server's storage is verified. */
final class MessengerRpc implements RaftServerRpc {
  private static final int MAX_TRANSFER_MULTIPLIER = 32;

  private final RpcChannel channel;
  private final RaftSnapshotReceiver snapshotReceiver;
  private final CommittedEntryGuard guard;
  private final Supplier<TermGaps> termGaps;
  private final VoteHandler voteHandler = new VoteHandler();

  /**
   * By follower: the timeout multiplier of requests that carry entries or a snapshot chunk. It
   * doubles with each timeout, so that a transfer succeeds on a slow link or disk.
   */
  private final Map<RaftPeerId, Integer> transferMultipliers = new ConcurrentHashMap<>();

  /** The progress of each peer in the last term in which this voter has led it. */
  private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();

  private volatile @Nullable ElectionBackoff electionBackoff;
  private volatile boolean isEnabled;
  private volatile BooleanSupplier isSuspended = () -> false;
  private volatile CompletableFuture<?> pendingWrite = new CompletableFuture<>();

  MessengerRpc(RpcChannel channel, CommittedEntryGuard guard, Supplier<TermGaps> termGaps) {

    this.termGaps = termGaps;
    this.guard = guard;
    this.snapshotReceiver = new RaftSnapshotReceiver(guard, this::appendEntries);
    this.channel = channel;
  }

  /** Passes an incoming request to {@code server} and returns the encoded reply. */
  byte[] dispatchRequest(RaftServer server, RpcChannel.Request request) throws IOException {
    // Ratis does not check the addressee, and a new identity must not answer for the old one.
    if (!request.targetPeerId().equals(server.getId().toString())) {
      throw new IOException(
          "expected targetPeerId=" + server.getId() + ", got " + request.targetPeerId());
    }
    byte[] body = request.body();
    long startNanos = System.nanoTime();
    boolean isWrite = false;
    MessageLite reply =
        switch (request.method()) {
          case REQUEST_VOTE -> {
            RequestVoteRequestProto vote = RequestVoteRequestProto.parseFrom(body);
            isWrite = !vote.getPreVote();
            yield voteHandler.handleRequest(getDivision(server, vote.getServerRequest()), vote);
          }
          case APPEND_ENTRIES -> {
            AppendEntriesRequestProto append = AppendEntriesRequestProto.parseFrom(body);
            isWrite = append.getEntriesCount() > 0;
            yield appendEntries(server, append);
          }
          case INSTALL_SNAPSHOT -> {
            InstallSnapshotRequestProto chunk = InstallSnapshotRequestProto.parseFrom(body);
            yield snapshotReceiver.receiveChunk(
                getDivision(server, chunk.getServerRequest()), chunk, request.termGaps());
          }
          case START_LEADER_ELECTION ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(body));
        };

    ElectionBackoff backoff = electionBackoff;
    if (isWrite && backoff != null) {
      backoff.recordWriteDuration(System.nanoTime() - startNanos);
    }
    return reply.toByteArray();
  }

  /** See {@link VoteHandler#trustEmptyLog}. */
  void trustEmptyLog() {
    voteHandler.trustEmptyLog();
  }

  void enable(ElectionBackoff backoff) {
    electionBackoff = backoff;
    isEnabled = true;
  }

  void addFollower(FollowerInfo follower) {
    followers.put(follower.getId(), follower);
  }

  /** Returns the greatest index that {@code peerId} has acknowledged to this voter, or -1. */
  long getMatchIndex(RaftPeerId peerId) {
    FollowerInfo follower = followers.get(peerId);
    return follower == null ? RaftLog.INVALID_LOG_INDEX : follower.getMatchIndex();
  }

  /** Requires {@link #enable}. */
  int getElectionMultiplier() {
    return requireNonNull(electionBackoff).getMultiplier();
  }

  /** Fails every outgoing request while {@code condition} holds. */
  void suspendWhile(BooleanSupplier condition) {
    isSuspended = condition;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    requireEnabled();
    requireNonNull(electionBackoff).updateFirstElectionTimeouts();
    voteHandler.recordCandidacy(request);
    return RequestVoteReplyProto.parseFrom(
        call(request.getServerRequest(), Method.REQUEST_VOTE, request));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        call(request.getServerRequest(), Method.APPEND_ENTRIES, request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        call(request.getServerRequest(), Method.INSTALL_SNAPSHOT, request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(request.getServerRequest(), Method.START_LEADER_ELECTION, request));
  }

  @Override
  public RpcType getRpcType() {
    return new MessengerRpcType();
  }

  /** Returns a placeholder, which Ratis only prints. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("messenger", 0);
  }

  @Override
  public void start() {
    // The messenger is already listening.
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    // The messenger knows the voters' addresses.
  }

  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean reconnect) {
    // The messenger reconnects by itself.
  }

  @Override
  public void close() {
    isEnabled = false;
    pendingWrite.cancel(false);
  }

  private AppendEntriesReplyProto appendEntries(
      RaftServer server, AppendEntriesRequestProto request) throws IOException {
    guard.checkRequest(getDivision(server, request.getServerRequest()), request);
    return awaitWrite(server.appendEntriesAsync(request));
  }

  private static RaftServer.Division getDivision(RaftServer server, RaftRpcRequestProto header)
      throws IOException {
    return server.getDivision(RaftGroupId.valueOf(header.getRaftGroupId().getId()));
  }

  /**
   * A server that closes itself never completes a running write, which would block all later RPCs.
   */
  private <T> T awaitWrite(CompletableFuture<T> write) throws IOException {
    pendingWrite = write;
    requireEnabled();
    return write.join();
  }

  private void requireEnabled() throws IOException {
    if (!isEnabled) {
      throw new IOException("the local voter is not running");
    }
  }

  private byte[] call(RaftRpcRequestProto header, Method method, MessageLite request)
      throws IOException {
    requireEnabled();
    if (isSuspended.getAsBoolean()) {
      throw new IOException("the local voter waits for its disk");
    }

    RaftPeerId target = RaftPeerId.valueOf(header.getReplyId());
    boolean hasEntries =
        request instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0;
    boolean isTransfer = hasEntries || method == Method.INSTALL_SNAPSHOT;
    int multiplier =
        Math.max(
            getElectionMultiplier(), isTransfer ? transferMultipliers.getOrDefault(target, 1) : 1);
    long startNanos = System.nanoTime();
    try {
      byte[] reply =
          channel.call(
              PeerIds.getNodeId(target),
              target.toString(),
              method,
              request.toByteArray(),
              termGaps.get(),
              multiplier);
      long durationNanos = System.nanoTime() - startNanos;
      if (hasEntries || (request instanceof RequestVoteRequestProto vote && !vote.getPreVote())) {
        requireNonNull(electionBackoff).recordWriteDuration(durationNanos);
      }
      // A fast chunk does not reset the multiplier, because a timeout restarts the whole snapshot.
      if (hasEntries && durationNanos < channel.getTimeout().toNanos()) {
        transferMultipliers.remove(target);
      }
      return reply;
    } catch (IOException failure) {
      if (isTransfer && failure.getCause() instanceof TimeoutException) {
        transferMultipliers.put(target, Math.min(2 * multiplier, MAX_TRANSFER_MULTIPLIER));
      }
      throw failure;
    }
  }
}
