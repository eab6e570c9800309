package io.onelog.stream.server.shard;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.Replica;
import io.onelog.stream.server.retained.RetainedChange;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Removes a leader's expired retained messages, with one {@link RetainedChange.Expiry} per commit.
 */
final class RetainedExpirer implements CommitWaiter {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;

  /** Null unless a check is scheduled or a removal is in progress. */
  private @Nullable Cancellable timer;

  /** Fixed during a removal, so that messages which expire continuously share entries. */
  private long checkedAtMs;

  RetainedExpirer(EventLoop loop, Replica replica, StreamShardState state, EntryAppender appender) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
  }

  void scheduleCheckIfNeeded() {
    if (timer == null && state.getRetainedTable().hasExpiryBefore(Long.MAX_VALUE)) {
      timer =
          loop.schedule(
              CHECK_INTERVAL,
              () -> {
                checkedAtMs = state.getRetainedTable().computeRemovalTimeMs(loop.getClock());
                logNextExpiry();
              });
    }
  }

  private void logNextExpiry() {
    if (replica.isWritable() && state.getRetainedTable().hasExpiryBefore(checkedAtMs)) {
      appender.logRetainedChange(endOffset -> new RetainedChange.Expiry(endOffset, checkedAtMs));
      appender.awaitCommit(this);
    } else {
      timer = null;
      scheduleCheckIfNeeded();
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  @Override
  public void onCommitted() {
    timer = loop.schedule(Duration.ZERO, this::logNextExpiry);
  }

  @Override
  public void onAborted() {
    close();
  }
}
