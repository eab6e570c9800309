package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ratis.VoterLogIndex.Location;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * The thread that changes the files of a voter's log, in the order of submission. The changes that
 * are queued together share one sync. After a failure, every change fails.
 */
final class VoterLogWriter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Its methods run on the writer's thread. */
  interface Listener {
    void onFlushed(List<Location> locations);

    /** A spare segment has been taken, or a purged one awaits its zeros. */
    void onSpareRequired();

    void onFailed(IOException failure);
  }

  @FunctionalInterface
  private interface Change {
    void applyChange() throws IOException, InterruptedException;
  }

  private record Task(Change change, long index, CompletableFuture<Long> result) {}

  private final Path directory;
  private final SpareSegments spares;
  private final Listener listener;

  /** Ratis bounds the appends that are pending. */
  private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();

  private final Thread thread =
      Thread.ofPlatform().name("ratis-log").daemon().unstarted(this::runTasks);
  private final List<Location> unsyncedLocations = new ArrayList<>();
  private volatile @Nullable IOException stopCause;
  private @Nullable RaftSegment openSegment;
  private @Nullable FileChannel channel;

  VoterLogWriter(Path directory, SpareSegments spares, Listener listener) {
    this.directory = directory;
    this.spares = spares;
    this.listener = listener;
  }

  void start() {
    thread.start();
  }

  /**
   * Writes {@code entry} at {@code location}, which follows {@code previous} unless the log is
   * empty.
   */
  CompletableFuture<Long> writeEntry(
      LogEntryProto entry, Location location, @Nullable Location previous) {
    return submitChange(
        entry.getIndex(),
        () -> {
          if (openSegment == null && previous != null) {
            // The recovered log may end in a torn write.
            reopenSegment(previous);
          }
          if (!location.segment().equals(openSegment)) {
            startSegment(location.segment());
          }
          writeBytes(RaftSegment.encodeEntry(entry), location.position());
          unsyncedLocations.add(location);
        });
  }

  /** Removes {@code segments} in their order, and then whatever follows {@code last}, if given. */
  CompletableFuture<Long> removeEntries(
      long index, List<RaftSegment> segments, @Nullable Location last) {
    return submitChange(
        index,
        () -> {
          for (RaftSegment segment : segments) {
            if (segment.equals(openSegment)) {
              closeSegment();
            }
            spares.recycleSegment(segment.getPath());
          }
          if (last != null) {
            reopenSegment(last);
          }
          listener.onSpareRequired();
        });
  }

  /** Returns a future that completes with {@code index} once all earlier changes are durable. */
  CompletableFuture<Long> awaitFlush(long index) {
    return submitChange(index, () -> {});
  }

  /** Fails all later changes with {@code cause}. Does not block. */
  synchronized void stop(IOException cause) {
    if (stopCause == null) {
      stopCause = cause;
      tasks.add(new Task(() -> {}, RaftLog.INVALID_LOG_INDEX, new CompletableFuture<>()));
    }
  }

  /** Blocks until the thread has ended after {@link #stop}, and so writes nothing more. */
  void awaitTermination() throws InterruptedException {
    thread.join();
  }

  private synchronized CompletableFuture<Long> submitChange(long index, Change change) {
    IOException cause = stopCause;
    if (cause != null) {
      return CompletableFuture.failedFuture(cause);
    }
    Task task = new Task(change, index, new CompletableFuture<>());
    tasks.add(task);
    return task.result();
  }

  private void runTasks() {
    List<Task> batch = new ArrayList<>();
    try (Closeable _ = this::closeChannel) {
      while (stopCause == null) {
        Optional.ofNullable(tasks.poll(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS))
            .ifPresent(batch::add);
        tasks.drainTo(batch);
        for (Task task : batch) {
          task.change().applyChange();
        }
        syncEntries();
        batch.forEach(task -> task.result().complete(task.index()));
        batch.clear();
      }
    } catch (IOException | InterruptedException | RuntimeException cause) {
      if (stopCause == null) {
        IOException failure = new IOException(directory + ": " + cause, cause);
        stop(failure);
        listener.onFailed(failure);
      }
    }
    tasks.drainTo(batch);
    batch.forEach(task -> task.result().completeExceptionally(requireNonNull(stopCause)));
  }

  private void startSegment(RaftSegment segment) throws IOException, InterruptedException {
    RaftSegment previous = openSegment;
    closeSegment();
    Path spareFile = spares.takeFile(Duration.ZERO);
    // Like a stalled disk, this wait makes a leader step down.
    while (spareFile == null) {
      if (stopCause != null) {
        throw new InterruptedIOException("the log has stopped");
      }
      requireDirectory();
      spareFile = spares.takeFile(POLL_INTERVAL);
    }
    if (previous != null) {
      previous.renameToClosed(segment.getFirstIndex() - 1);
    }
    segment.adoptFile(spareFile);
    listener.onSpareRequired();
    openChannel(segment);
    writeBytes(RaftSegment.encodeHeader(), 0);
  }

  /** Makes {@code last} the durable end of the log, before any entry replaces those after it. */
  private void reopenSegment(Location last) throws IOException {
    closeSegment();
    RaftSegment segment = last.segment();
    segment.renameToOpen();
    segment.clearTail(last.getEndPosition());
    openChannel(segment);
  }

  private void openChannel(RaftSegment segment) throws IOException {
    VoterDirectories.syncPath(directory);
    channel = FileChannel.open(segment.getPath(), StandardOpenOption.WRITE);
    openSegment = segment;
  }

  private void writeBytes(ByteBuffer bytes, int position) throws IOException {
    while (bytes.hasRemaining()) {
      requireNonNull(channel).write(bytes, (long) position + bytes.position());
    }
  }

  private void syncEntries() throws IOException {
    if (unsyncedLocations.isEmpty()) {
      requireDirectory();
      return;
    }
    requireNonNull(channel).force(false);
    requireDirectory();
    listener.onFlushed(unsyncedLocations);
    unsyncedLocations.clear();
  }

  /** An open file still takes writes after its directory has been erased. */
  private void requireDirectory() throws IOException {
    directory.getFileSystem().provider().checkAccess(directory);
  }

  private void closeSegment() throws IOException {
    syncEntries();
    closeChannel();
    openSegment = null;
  }

  private void closeChannel() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}
