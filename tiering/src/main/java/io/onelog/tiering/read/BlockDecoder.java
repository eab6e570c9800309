package io.onelog.tiering.read;

import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.tiering.format.BlockCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Decompresses blocks away from the loop, into a few buffers that it reuses. */
final class BlockDecoder {
  /** The length of a buffer. Only a block of one large entry exceeds it. */
  static final int BUFFER_BYTES = 1 << 20;

  /** One buffer is filled while the loop visits another. */
  private static final int MAX_RUNNING_COUNT = 2;

  private record Task(
      OpenObject object,
      List<BlockLoader.LoadedBlock> blocks,
      Consumer<ByteBuffer> onDecoded,
      Consumer<IOException> onFailure) {}

  private final EventLoop loop;
  private final IoExecutor executor;
  private final Queue<Task> waiting = new ArrayDeque<>();
  private final Queue<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private int runningCount;

  BlockDecoder(EventLoop loop, IoExecutor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  /** Gives {@code onDecoded} the borrowed entries of {@code blocks}, never during the call. */
  void decodeBlocks(
      OpenObject object,
      List<BlockLoader.LoadedBlock> blocks,
      Consumer<ByteBuffer> onDecoded,
      Consumer<IOException> onFailure) {
    waiting.add(new Task(object, blocks, onDecoded, onFailure));
    startNextTask();
  }

  private void startNextTask() {
    if (runningCount == MAX_RUNNING_COUNT || waiting.isEmpty()) {
      return;
    }
    Task task = waiting.remove();
    runningCount++;
    int sizeBytes =
        task.blocks().stream()
            .mapToInt(block -> task.object().getBlock(block.blockIndex()).entryBytes())
            .sum();
    ByteBuffer reused = sizeBytes <= BUFFER_BYTES ? freeBuffers.poll() : null;
    executor.submit(
        () ->
            decodeTask(
                task,
                reused != null ? reused : ByteBuffer.allocate(Math.max(sizeBytes, BUFFER_BYTES))),
        loop::execute,
        entries -> {
          task.onDecoded().accept(entries);
          if (entries.capacity() == BUFFER_BYTES) {
            freeBuffers.add(entries.clear());
          }
          finishTask();
        },
        failure -> {
          task.onFailure()
              .accept(
                  new IOException(
                      "key=" + task.object().key() + ": " + failure.getMessage(), failure));
          finishTask();
        });
  }

  private void finishTask() {
    runningCount--;
    startNextTask();
  }

  private static ByteBuffer decodeTask(Task task, ByteBuffer target) throws IOException {
    for (BlockLoader.LoadedBlock block : task.blocks()) {
      BlockCodec.decodeBlock(
          task.object().footer(), block.blockIndex(), block.bytes(), block.readPosition(), target);
    }
    return target.flip();
  }
}
