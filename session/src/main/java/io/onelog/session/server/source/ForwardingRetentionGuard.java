package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.RetentionGuard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Extends the main loop's {@link RetentionGuard} to one shard loop. */
final class ForwardingRetentionGuard implements RetentionGuard {
  private final RetentionGuard mainGuard;
  private final EventLoop mainLoop;
  private final EventLoop loop;
  private final Map<ShardId, List<Reader>> readersBySource = new HashMap<>();

  ForwardingRetentionGuard(RetentionGuard mainGuard, EventLoop mainLoop, EventLoop loop) {
    this.mainGuard = mainGuard;
    this.mainLoop = mainLoop;
    this.loop = loop;
  }

  @Override
  public void limitLogStart(ShardId shardId, long candidateOffset, LongConsumer callback) {
    mainLoop.execute(
        () ->
            mainGuard.limitLogStart(
                shardId, candidateOffset, offset -> sendAnswer(shardId, offset, callback)));
  }

  @Override
  public void findReferencedEndOffset(ShardId shardId, LongConsumer callback) {
    mainLoop.execute(
        () ->
            mainGuard.findReferencedEndOffset(
                shardId, offset -> loop.execute(() -> callback.accept(offset))));
  }

  @Override
  public List<Reader> listReaders(ShardId shardId) {
    return readersBySource.getOrDefault(shardId, List.of());
  }

  /** Runs on the main loop. */
  private void sendAnswer(ShardId shardId, long offset, LongConsumer callback) {
    List<Reader> readers = mainGuard.listReaders(shardId);
    loop.execute(
        () -> {
          readersBySource.compute(shardId, (_, _) -> readers.isEmpty() ? null : readers);
          callback.accept(offset);
        });
  }
}
