package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.consensus.ConsensusLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server. Only its {@code get} and {@code has} methods do not block. */
final class RatisVoter {
  /**
   * Exceeds the terms that lost voters may have reached, so that no entry of theirs matches a new
   * one.
   */
  private static final long SKIPPED_TERM_COUNT = 1 << 20;

  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(10);

  private final RaftServer server;
  private final RaftServer.Division division;
  private final MessengerRpc rpc;
  private final VoterStorage storage;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private volatile @Nullable VoterLog voterLog;
  private volatile long requiredFlushIndex = Long.MIN_VALUE;
  private volatile long requiredAppliedIndex = Long.MIN_VALUE;

  private RatisVoter(
      RaftServer server, RaftServer.Division division, MessengerRpc rpc, VoterStorage storage) {
    this.storage = storage;
    this.rpc = rpc;
    this.server = server;
    this.division = division;
  }

  /**
   * Recovers or formats {@code storage} and starts the server. A voter that is no founder starts
   * with an empty configuration, in which it cannot vote or run for election.
   *
   * @throws IOException if the directory is damaged or cannot be used
   */
  static RatisVoter start(
      RatisConfig config,
      VoterStorage storage,
      int nodeId,
      ConsensusLog.Membership membership,
      LogExpectation expectation,
      RpcChannel channel,
      ListenerStateMachine stateMachine)
      throws IOException {
    RaftPeer self = PeerIds.createPeer(nodeId, membership.voterId());
    List<RaftPeer> founders =
        membership.founders().entrySet().stream()
            .map(entry -> PeerIds.createPeer(entry.getKey(), entry.getValue()))
            .toList();
    RaftGroupId groupId = storage.getGroupId();
    MessengerRpc rpc =
        new MessengerRpc(
            channel,
            new CommittedEntryGuard(expectation.appliedIndex()),
            stateMachine::getTermGaps);
    StartupOption option = storage.prepareStart(!expectation.isFormatted());
    if (option == StartupOption.RECOVER || membership.isNew()) {
      rpc.trustEmptyLog();
    }
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(self.getId())
            .setGroup(RaftGroup.valueOf(groupId, founders.contains(self) ? founders : List.of()))
            .setOption(option)
            .setProperties(config.toProperties(storage.getDirectory()))
            .setParameters(MessengerRpcType.createParameters(rpc))
            .setStateMachine(stateMachine)
            .build();
    RatisVoter voter = new RatisVoter(server, server.getDivision(groupId), rpc, storage);
    try {
      long minimumTerm = option == StartupOption.RECOVER ? membership.minimumTerm() : 0;
      new RatisInternals(voter.division)
          .setLogFactory(() -> voter.openLog(stateMachine, config, minimumTerm));
      server.start();
      voter.verifyLog(expectation.flushIndex());
      storage.syncParents();
      requireNonNull(voter.voterLog).startWriting();
      rpc.enable(ElectionBackoff.installInto(voter.division));
      return voter;
    } catch (IOException | RuntimeException failure) {
      voter.close();
      throw failure;
    }
  }

  /** Ratis calls this while it starts, after it has loaded the snapshot. */
  private VoterLog openLog(
      ListenerStateMachine stateMachine, RatisConfig config, long minimumTerm) {
    try {
      RatisInternals internals = new RatisInternals(division);
      long snapshotIndex = stateMachine.getSnapshotIndex();
      LogEntryProto configuration =
          storage.getConfigurationBackup().recoverConfiguration(snapshotIndex);
      if (configuration != null) {
        internals.loadConfiguration(configuration);
      }
      VoterLog log = new VoterLog(division, stateMachine, config.segmentBytes(), minimumTerm);
      log.open(snapshotIndex, internals::loadConfiguration);
      voterLog = log;
      return log;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  Collection<RaftPeer> getPeers() {
    return division.getRaftConf().getCurrentPeers();
  }

  RaftPeerId getPeerId(int nodeId) throws IOException {
    return getPeers().stream()
        .map(RaftPeer::getId)
        .filter(peerId -> PeerIds.getNodeId(peerId) == nodeId)
        .findFirst()
        .orElseThrow(() -> new IOException("nodeId=" + nodeId + " has no voter"));
  }

  /** Returns whether {@code nodeId} has a voter, in either half of a joint configuration. */
  boolean hasVoterOn(int nodeId) {
    RaftConfiguration configuration = division.getRaftConf();
    return Stream.concat(
            configuration.getCurrentPeers().stream(), configuration.getPreviousPeers().stream())
        .anyMatch(peer -> PeerIds.getNodeId(peer.getId()) == nodeId);
  }

  /**
   * Returns whether a majority, this leader included, has answered within {@code timeout}, after
   * backoff.
   */
  boolean hasResponsiveMajority(Duration timeout) {
    List<ByteString> peerIds =
        getPeers().stream().map(peer -> peer.getId().toByteString()).toList();
    long followerCount =
        getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
            .filter(
                follower ->
                    peerIds.contains(follower.getId().getId())
                        && follower.getLastRpcElapsedTimeMs()
                            < timeout.toMillis() * rpc.getElectionMultiplier())
            .count();
    return followerCount + 1 > peerIds.size() / 2;
  }

  long getCommitIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  long getFlushIndex() {
    return division.getRaftLog().getFlushIndex();
  }

  /** Returns the greatest index that a majority has stored without this leader, or -1. */
  long getFollowerMajorityIndex() {
    return getInfo().isLeader()
        ? computeMajorityIndex(getPeers(), rpc::getMatchIndex)
        : RaftLog.INVALID_LOG_INDEX;
  }

  /** Returns the greatest index that a majority of {@code voters} has matched, or -1. */
  static long computeMajorityIndex(
      Collection<RaftPeer> voters, ToLongFunction<RaftPeerId> getMatchIndex) {
    long[] indexes =
        voters.stream().map(RaftPeer::getId).mapToLong(getMatchIndex).sorted().toArray();
    return indexes.length == 0 ? RaftLog.INVALID_LOG_INDEX : indexes[(indexes.length - 1) / 2];
  }

  /**
   * Sends neither heartbeats nor vote requests until {@code index} is flushed, so that the others
   * elect a leader among themselves. Does not block.
   */
  void suspendUntilFlushed(long index) {
    requiredFlushIndex = index;
    rpc.suspendWhile(this::isSuspended);
  }

  /** Like {@link #suspendUntilFlushed}, but until {@code index} is applied. */
  void suspendUntilApplied(long index) {
    requiredAppliedIndex = index;
    rpc.suspendWhile(this::isSuspended);
  }

  private boolean isSuspended() {
    return getFlushIndex() < requiredFlushIndex
        || getInfo().getLastAppliedIndex() < requiredAppliedIndex;
  }

  /** Returns the end of the log, which may lie in the snapshot. */
  TermIndex readLastEntry() {
    return readLastEntry(division);
  }

  static TermIndex readLastEntry(RaftServer.Division division) {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    if (last != null) {
      return last;
    }
    return snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
  }

  byte[] handleRequest(RpcChannel.Request request) throws IOException {
    return rpc.dispatchRequest(server, request);
  }

  CompletableFuture<RaftClientReply> append(byte[] entry) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(getGroupId())
            .setCallId(nextCallId.incrementAndGet())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build());
  }

  /**
   * Lets {@code peer} catch up, then makes it the voter of {@code nodeId}. Null removes that voter.
   */
  CompletableFuture<RaftClientReply> replacePeer(int nodeId, @Nullable RaftPeer peer)
      throws IOException {
    List<RaftPeer> peers =
        Stream.concat(
                getPeers().stream().filter(other -> PeerIds.getNodeId(other.getId()) != nodeId),
                Stream.ofNullable(peer))
            .toList();
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            clientId, server.getId(), getGroupId(), nextCallId.incrementAndGet(), peers));
  }

  /**
   * Starts an election now, as if {@code leaderId} had transferred leadership. Ratis refuses if the
   * term has moved on.
   */
  void startElection(RaftPeerId leaderId) throws IOException {
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(leaderId.toByteString())
                    .setReplyId(server.getId().toByteString())
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder().setId(getGroupId().toByteString())))
            .setLeaderLastEntry(readLastEntry().toProto())
            .build());
  }

  /** Returns whether this voter is a follower whose longest election timeout has passed. */
  boolean isLeaderSilent() {
    return getInfo().isFollower()
        && getInfo().getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs()
            >= division.properties().maxRpcTimeoutMs();
  }

  /** Returns the follower that has answered last, or null if there is none. */
  @Nullable RaftPeerId findSuccessor() {
    return getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
        .min(Comparator.comparingLong(follower -> follower.getLastRpcElapsedTimeMs()))
        .map(follower -> RaftPeerId.valueOf(follower.getId().getId()))
        .orElse(null);
  }

  /** If {@code successorId} is null, this voter steps down and may well be elected again. */
  CompletableFuture<RaftClientReply> transferLeadership(
      @Nullable RaftPeerId successorId, Duration timeout) throws IOException {
    return server.transferLeadershipAsync(
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            getGroupId(),
            nextCallId.incrementAndGet(),
            successorId,
            timeout.toMillis()));
  }

  boolean isSoleVoter() {
    return getPeers().stream().map(RaftPeer::getId).toList().equals(List.of(server.getId()));
  }

  /** Bypasses the server, which must restart to load the term and the configuration. */
  void appendSoleVoterConfiguration() throws IOException {
    RaftLog log = division.getRaftLog();
    long term = getInfo().getCurrentTerm() + SKIPPED_TERM_COUNT;
    log.persistMetadata(RaftStorageMetadata.valueOf(term, server.getId()));
    RaftPeer self = RaftPeer.newBuilder().setId(server.getId()).build();
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(readLastEntry().getIndex() + 1)
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder().addPeers(self.getRaftPeerProto()))
            .build();
    Futures.awaitResult(log.appendEntry(entry), APPEND_TIMEOUT, "appending the configuration");
  }

  /** Returns what the next server must recover. This one must be closed. */
  LogExpectation createExpectation(LogExpectation previous) {
    long appliedIndex = Math.max(previous.appliedIndex(), getInfo().getLastAppliedIndex());
    return new LogExpectation(
        true, appliedIndex, Math.max(appliedIndex, division.getRaftLog().getFlushIndex()));
  }

  void close() throws IOException {
    ((ListenerStateMachine) division.getStateMachine()).cancelCaptures();
    server.close();
    VoterLog log = voterLog;
    if (log != null) {
      log.awaitTermination();
    }
    storage.retainLockFile();
  }

  private RaftGroupId getGroupId() {
    return division.getMemberId().getGroupId();
  }

  /** Checks for the losses that Ratis's own recovery accepts. */
  private void verifyLog(long minimumIndex) throws IOException {
    RaftLog log = division.getRaftLog();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    long snapshotIndex = snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
    TermIndex last = readLastEntry();
    // Every log starts with a configuration, and Ratis ignores a damaged copy of a purged one.
    if (last.getIndex() > 0 && division.getRaftConf().getLogEntryIndex() < 0) {
      throw new IOException("raft-meta.conf is missing or damaged, so the voters are unknown");
    }
    if ((minimumIndex > 0 && Math.max(last.getIndex(), snapshotIndex) < minimumIndex)
        || log.getStartIndex() > snapshotIndex + 1
        || getInfo().getCurrentTerm() < last.getTerm()) {
      throw new IOException(
          "the log is incomplete: snapshotIndex=%d, startIndex=%d, lastEntry=%s, minimumIndex=%d, term=%d"
              .formatted(
                  snapshotIndex,
                  log.getStartIndex(),
                  last,
                  minimumIndex,
                  getInfo().getCurrentTerm()));
    }
  }
}
