package io.onelog.stream.server.shard;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.ShardRouting;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees a parent's copies of the retained messages that its children have inherited. They leave the
 * quota at once, but stay until the log start has passed the hand-off: a subscription that started
 * before it holds the log start, and may still scan them.
 */
final class MovedMessageRemover {
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(10);
  private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_PAGE_TOPICS = 1024;
  private static final int MAX_PAGE_CHARS = 64 << 10;

  private final EventLoop loop;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private @Nullable Cancellable timer;
  private int modulus;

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
      schedulePage(new Pass(router, handoffOffset), "", PAGE_INTERVAL);
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private final class Pass {
    final KeyRouter router;
    final long handoffOffset;
    final boolean isRemoval;
    boolean hasFoundMessage;

    Pass(KeyRouter router, long handoffOffset) {
      this.router = router;
      this.handoffOffset = handoffOffset;
      isRemoval = replica.getLogStartOffset() > handoffOffset;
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
        awaitLogStart(pass);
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

  private void awaitLogStart(Pass finished) {
    Pass next = new Pass(finished.router, finished.handoffOffset);
    if (next.isRemoval) {
      schedulePage(next, "", PAGE_INTERVAL);
    } else {
      timer = loop.schedule(PASS_INTERVAL, () -> awaitLogStart(finished));
    }
  }
}
