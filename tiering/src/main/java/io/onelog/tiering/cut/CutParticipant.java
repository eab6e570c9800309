package io.onelog.tiering.cut;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers the {@link CutRequest}s of one shard loop, which is in one attempt at a time. */
public final class CutParticipant {
  /** Without requests for this long, the coordinator is taken to have stopped. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_WRITE_COUNT = 8;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final Messenger messenger;
  private final Supplier<List<ShardCut>> ledShards;
  private final Runnable startBackups;

  /** The shards that have paused in the attempt {@link #attemptId}. */
  private final List<ShardCut> members = new ArrayList<>();

  private long attemptId;
  private long attemptRequestNanos;
  private long lastRequestNanos;

  /** {@code startBackups} starts those for which {@link ShardCut#needsBackup} is true. */
  public CutParticipant(
      Environment environment,
      Messenger messenger,
      Supplier<List<ShardCut>> ledShards,
      Runnable startBackups) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.messenger = messenger;
    this.ledShards = ledShards;
    this.startBackups = startBackups;
    messenger.register(CutRequest.class, this::handleRequest);
  }

  /** Releases the entries that {@code shards} keep for a coordinator that has stopped. */
  public void expireRequests(Iterable<ShardCut> shards) {
    long expiredNanos = loop.getMonotonicNanos() - REQUEST_TIMEOUT.toNanos();
    // A slow store may delay COMPLETE, and a written shard keeps no entries.
    if (attemptRequestNanos < expiredNanos && !members.stream().allMatch(ShardCut::isWritten)) {
      leaveAttempt();
    }
    if (lastRequestNanos < expiredNanos) {
      shards.forEach(ShardCut::cancelPreparation);
    }
  }

  @Since(ClusterVersion.V4)
  private void handleRequest(Endpoint coordinator, CutRequest request) {
    // A node with an empty disk may have yet to learn the cluster's version.
    if (!versionGate.isActive(ClusterVersion.V4)) {
      return;
    }
    lastRequestNanos = loop.getMonotonicNanos();
    boolean isMember = !members.isEmpty() && request.attemptId() == attemptId;
    CutRequest.Reply reply =
        switch (request.step()) {
          case PREPARE -> prepareShards(request);
          case PAUSE -> pauseShards(request);
          case WRITE -> isMember ? writeShards(request) : createFailure(request);
          case COMPLETE, ABANDON -> {
            if (isMember) {
              if (request.step() == CutRequest.Step.COMPLETE) {
                members.forEach(ShardCut::deleteEarlierBackups);
              }
              leaveAttempt();
            }
            yield null;
          }
        };
    if (reply != null) {
      messenger.send(coordinator, reply);
    }
  }

  private CutRequest.Reply prepareShards(CutRequest request) {
    List<ShardCut> shards = ledShards.get();
    shards.forEach(ShardCut::startPreparation);
    startBackups.run();
    return createReply(request, shards, ShardCut::isPrepared);
  }

  private CutRequest.Reply pauseShards(CutRequest request) {
    if (!members.stream().allMatch(ShardCut::isWritten)) {
      return createFailure(request);
    }
    leaveAttempt();
    attemptId = request.attemptId();
    attemptRequestNanos = lastRequestNanos;
    ledShards.get().stream().filter(ShardCut::isPrepared).forEach(members::add);
    members.forEach(ShardCut::pauseCommits);
    loop.schedule(
        Duration.ofMillis(request.maxPauseMillis()),
        () -> {
          if (attemptId == request.attemptId() && members.stream().anyMatch(ShardCut::isPaused)) {
            leaveAttempt();
          }
        });
    return createReply(request, members, ShardCut::isPaused);
  }

  private CutRequest.Reply writeShards(CutRequest request) {
    attemptRequestNanos = lastRequestNanos;
    members.forEach(shard -> shard.resumeCommits(request.cutName()));
    if (!members.stream().allMatch(ShardCut::canFinish)) {
      leaveAttempt();
      return createFailure(request);
    }
    startWrites();
    return createReply(request, members, ShardCut::isWritten);
  }

  /** A failed write waits for the next request. */
  private void startWrites() {
    members.stream()
        .filter(ShardCut::isWriteDue)
        .limit(MAX_WRITE_COUNT - members.stream().filter(ShardCut::isWriting).count())
        .toList()
        .forEach(shard -> shard.startWrite(this::startWrites));
  }

  private void leaveAttempt() {
    members.forEach(ShardCut::leaveAttempt);
    members.clear();
  }

  private static CutRequest.Reply createReply(
      CutRequest request, List<ShardCut> shards, Predicate<ShardCut> isFinished) {
    List<ShardId> shardIds = shards.stream().filter(isFinished).map(ShardCut::getShardId).toList();
    return new CutRequest.Reply(request.requestId(), shardIds, false);
  }

  private static CutRequest.Reply createFailure(CutRequest request) {
    return new CutRequest.Reply(request.requestId(), List.of(), true);
  }
}
