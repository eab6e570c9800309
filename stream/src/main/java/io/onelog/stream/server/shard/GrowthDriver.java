package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.stream.protocol.HandoffChunk;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Advances the growth of the shards that one loop leads. It reports their usage to the controller,
 * and runs one hand-off at a time, so that each pause lasts for one shard's state only.
 */
final class GrowthDriver {
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(100);

  private final EventLoop loop;
  private final MetadataClient controller;
  private final Messenger messenger;
  private final VersionGate versionGate;
  private final Consumer<ShardId> onResumed;
  private final CoalescingTimer stepTimer;
  private final SortedMap<ShardId, ShardGrowth> ledShards = new TreeMap<>();
  private final SortedMap<ShardId, ShardGrowth> activeShards = new TreeMap<>();
  private int pendingReportCount;
  private boolean isResendScheduled;

  /** {@code onResumed} gets each shard whose pause has ended. */
  GrowthDriver(
      Environment environment,
      MetadataClient controller,
      Messenger messenger,
      Consumer<ShardId> onResumed) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.controller = controller;
    this.messenger = messenger;
    this.onResumed = onResumed;
    stepTimer = new CoalescingTimer(loop, Duration.ZERO, this::runSteps);
    controller.addListener(_ -> new TreeMap<>(ledShards).forEach(this::applyMetadata));
    messenger.register(HandoffChunk.class, this::onChunk);
    messenger.register(HandoffChunk.Reply.class, (_, reply) -> onReply(reply));
  }

  void addShard(ShardId shard, ShardGrowth growth) {
    ledShards.put(shard, growth);
    applyMetadata(shard, growth);
  }

  void removeShard(ShardId shard) {
    ShardGrowth growth = ledShards.remove(shard);
    if (growth != null) {
      growth.close();
    }
    if (activeShards.remove(shard) != null) {
      stepTimer.request();
    }
  }

  /** Notes that a write to {@code shard} waits for its pause to end. */
  void recordDelayedWrite(ShardId shard) {
    ShardGrowth growth = activeShards.get(shard);
    if (growth != null) {
      growth.recordDelayedWrite();
      stepTimer.request();
    }
  }

  private void applyMetadata(ShardId shard, ShardGrowth growth) {
    boolean wasPaused = growth.isPaused();
    growth.applyMetadata(controller.getMetadata());
    growth.reportRecordEndsIfDue(controller);
    if (growth.isActive()) {
      activeShards.put(shard, growth);
      stepTimer.request();
    } else if (activeShards.remove(shard) != null) {
      stepTimer.request();
    }
    if (wasPaused && !growth.isPaused()) {
      onResumed.accept(shard);
    }
  }

  private void runSteps() {
    reportUsage();
    new TreeMap<>(activeShards).forEach(this::startHandoffIfDue);
    if (activeShards.values().stream().noneMatch(ShardGrowth::isHandingOff)) {
      activeShards.values().stream()
          .filter(ShardGrowth::prepareHandoff)
          .findFirst()
          .ifPresent(ShardGrowth::pauseForHandoff);
    }
    if (!activeShards.isEmpty() && !isResendScheduled) {
      isResendScheduled = true;
      loop.schedule(RESEND_INTERVAL, this::resendRequests);
    }
  }

  private void startHandoffIfDue(ShardId shard, ShardGrowth growth) {
    boolean wasPaused = growth.isPaused();
    growth.startHandoffIfDue(controller);
    if (wasPaused && !growth.isPaused()) {
      onResumed.accept(shard);
    }
  }

  private void resendRequests() {
    isResendScheduled = false;
    activeShards.values().stream()
        .map(ShardGrowth::getHandoff)
        .filter(Objects::nonNull)
        .forEach(ParentHandoff::resendRequests);
    runSteps();
  }

  private void reportUsage() {
    if (pendingReportCount > 0) {
      return;
    }
    Map<Integer, Command.ReportShardUsage> reportsByStreamId = new TreeMap<>();
    activeShards.forEach(
        (shard, growth) -> {
          Command.ShardUsage usage = growth.findUnreportedUsage();
          if (usage != null) {
            long requestId = requireNonNull(growth.getOpenRequest()).id();
            reportsByStreamId
                .computeIfAbsent(
                    shard.streamId(),
                    id -> new Command.ReportShardUsage(id, requestId, new ArrayList<>()))
                .shards()
                .add(usage);
          }
        });
    pendingReportCount = reportsByStreamId.size();
    reportsByStreamId
        .values()
        .forEach(report -> controller.submit(report, _ -> pendingReportCount--));
  }

  private void onChunk(Endpoint sender, HandoffChunk chunk) {
    ShardGrowth growth = ledShards.get(chunk.child());
    // A node with an empty disk has yet to learn the version. The sender repeats the chunk.
    if (growth != null && versionGate.isActive(V3)) {
      HandoffChunk.Reply reply =
          new HandoffChunk.Reply(
              chunk.child(), chunk.parentIndex(), chunk.attempt(), chunk.index());
      growth.handleChunk(chunk, () -> messenger.send(sender, reply));
    }
  }

  private void onReply(HandoffChunk.Reply reply) {
    ShardGrowth growth =
        activeShards.get(new ShardId(reply.child().streamId(), reply.parentIndex()));
    ParentHandoff handoff = growth == null ? null : growth.getHandoff();
    if (handoff != null) {
      handoff.onReply(reply);
      stepTimer.request();
    }
  }
}
