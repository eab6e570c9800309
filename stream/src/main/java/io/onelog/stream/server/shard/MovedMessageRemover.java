package io.onelog.stream.server.shard;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.ShardRouting;
import io.onelog.replication.Replica;
import io.onelog.replication.RetentionGuard;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees a parent's copies of the retained messages that its children have inherited. They leave the
 * quota at once, but stay while a subscription from before the hand-off may still scan them: until
 * the session shards report none, or the log start, which such a subscription holds, has passed it.
 */
final class MovedMessageRemover {
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(10);
  private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);
  private static final Duration FIRST_QUERY_INTERVAL = Duration.ofSeconds(2);
  private static final int AWAITED_BACKUP_COUNT = 3;
  private static final int MAX_PAGE_TOPICS = 1024;
  private static final int MAX_PAGE_CHARS = 64 << 10;

  private final EventLoop loop;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private @Nullable Cancellable timer;
  private int modulus;

  /** The finished pass whose messages await their last reader. */
  private @Nullable Pass awaitingPass;

  MovedMessageRemover(
      EventLoop loop, Replica replica, StreamShardState state, EntryAppender appender) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
  }

  void setRouter(KeyRouter router) {
    int shardIndex = replica.getShardId().index();
    ShardRouting routing = router.getRouting();
    long handoffOffset = routing.findLastHandoffOffset(shardIndex);
    if (handoffOffset != GrowthStep.PENDING && modulus != routing.getModulus(shardIndex)) {
      modulus = routing.getModulus(shardIndex);
      close();
      schedulePage(new Pass(router, handoffOffset, false), "", PAGE_INTERVAL);
    }
  }

  void close() {
    awaitingPass = null;
    if (timer != null) {
      timer.cancel();
    }
  }

  private final class Pass {
    final KeyRouter router;
    final long handoffOffset;
    final int childIndex;
    final boolean isRemoval;
    boolean hasFoundMessage;

    Pass(KeyRouter router, long handoffOffset, boolean hasNoReader) {
      this.router = router;
      this.handoffOffset = handoffOffset;
      int shardIndex = replica.getShardId().index();
      childIndex =
          router.getRouting().steps().stream()
              .filter(step -> step.isSplit() && shardIndex < step.previousCount())
              .filter(step -> !step.isPending(shardIndex))
              .mapToInt(step -> shardIndex + step.previousCount())
              .max()
              .orElseThrow();
      isRemoval = hasNoReader || replica.getLogStartOffset() > handoffOffset;
    }
  }

  private void schedulePage(Pass pass, String afterTopic, Duration delay) {
    timer = loop.schedule(delay, () -> checkPage(pass, afterTopic));
  }

  private void checkPage(Pass pass, String afterTopic) {
    RetainedTable table = state.getRetainedTable();
    List<String> topics = table.listTopicsAfter(afterTopic, MAX_PAGE_TOPICS);
    if (topics.isEmpty()) {
      if (pass.hasFoundMessage && !pass.isRemoval) {
        awaitingPass = pass;
        // A restore without a cut may pair this shard with an older controller or child.
        timer =
            loop.schedule(
                replica.getBackupInterval().multipliedBy(AWAITED_BACKUP_COUNT),
                () -> awaitReaders(pass, FIRST_QUERY_INTERVAL));
      }
      return;
    }
    if (!replica.isWritable()) {
      schedulePage(pass, afterTopic, PASS_INTERVAL);
      return;
    }
    List<String> dueTopics = new ArrayList<>();
    int count = 0;
    for (int charCount = 0; count < topics.size() && charCount < MAX_PAGE_CHARS; count++) {
      String topic = topics.get(count);
      charCount += topic.length();
      if (pass.router.hasLostKey(replica.getShardId().index(), pass.router.hashTopic(topic))) {
        pass.hasFoundMessage = true;
        if (pass.isRemoval || !table.isQuotaReleased(topic)) {
          dueTopics.add(topic);
        }
      }
    }
    if (!dueTopics.isEmpty()) {
      appender.logRetainedChange(
          endOffset ->
              pass.isRemoval
                  ? new RetainedChange.Supersession(endOffset, pass.handoffOffset, dueTopics)
                  : new RetainedChange.QuotaRelease(endOffset, pass.handoffOffset, dueTopics));
    }
    schedulePage(pass, topics.get(count - 1), PAGE_INTERVAL);
  }

  /** {@code interval} doubles up to {@link #PASS_INTERVAL}, since a query visits many sessions. */
  private void awaitReaders(Pass finished, Duration interval) {
    if (replica.getLogStartOffset() > finished.handoffOffset) {
      startRemoval(finished);
      return;
    }
    Duration next = Collections.min(List.of(interval.multipliedBy(2), PASS_INTERVAL));
    timer = loop.schedule(interval, () -> awaitReaders(finished, next));
    // Session shards of earlier builds do not report a scan that starts at the hand-off offset.
    if (replica.getVersionGate().isActive(ClusterVersion.V4)) {
      queryReaders(finished);
    }
  }

  /**
   * A session shard holds a child from offset 0 until it knows of the split, and starts no scan of
   * the moved messages afterwards. So the child is asked for first.
   */
  private void queryReaders(Pass finished) {
    ShardId parent = replica.getShardId();
    ShardId child = new ShardId(parent.streamId(), finished.childIndex);
    RetentionGuard guard = replica.getRetentionGuard();
    LongConsumer onParentAnswer =
        unreadOffset -> {
          if (unreadOffset >= finished.handoffOffset) {
            startRemoval(finished);
          }
        };
    guard.limitLogStart(
        child,
        1,
        unreadOffset -> {
          if (unreadOffset > 0 && finished.equals(awaitingPass)) {
            guard.limitLogStart(parent, finished.handoffOffset, onParentAnswer);
          }
        });
  }

  private void startRemoval(Pass finished) {
    if (finished.equals(awaitingPass)) {
      close();
      schedulePage(new Pass(finished.router, finished.handoffOffset, true), "", PAGE_INTERVAL);
    }
  }
}
