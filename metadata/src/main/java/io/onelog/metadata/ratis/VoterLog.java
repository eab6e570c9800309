package io.onelog.metadata.ratis;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ratis.VoterLogIndex.Location;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.jspecify.annotations.Nullable;

/**
 * A voter's log and vote, in files that are allocated in advance and reused. It replaces Ratis's
 * own log, which creates a file for each vote and each term, and so stops on a full disk.
 */
final class VoterLog extends RaftLogBase implements VoterLogWriter.Listener {
  private final RatisInternals internals;
  private final ListenerStateMachine stateMachine;
  private final Path directory;
  private final int segmentBytes;
  private final VoteFile voteFile;
  private final VoterLogIndex logIndex = new VoterLogIndex();

  private final VoterLogWriter writer;
  private final VoterSpaceAllocator allocator;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Orders the reports of flushes. Tests hold it to stall the disk. */
  private final Object flushLock = new Object();

  /** Loads the vote, which blocks. {@code stateMachine} must have loaded its snapshot. */
  VoterLog(
      RaftServer.Division division,
      ListenerStateMachine stateMachine,
      int segmentBytes,
      long minimumTerm)
      throws IOException {
    super(
        division.getMemberId(),
        stateMachine::getSnapshotIndex,
        division.getRaftServer().getProperties());
    RaftStorage storage = division.getRaftStorage();
    this.internals = new RatisInternals(division);
    this.stateMachine = stateMachine;
    this.directory = storage.getStorageDir().getCurrentDir().toPath();
    this.segmentBytes = segmentBytes;
    VoterDisk disk = new NativeVoterDisk();
    this.voteFile =
        new VoteFile(
            disk, directory.resolve("vote"), storage.getMetadataFile().getMetadata(), minimumTerm);
    SpareSegments spares = new SpareSegments(disk, directory, segmentBytes);
    this.writer = new VoterLogWriter(directory, spares, this);
    this.allocator =
        new VoterSpaceAllocator(logIndex, spares, stateMachine, segmentBytes, this::purge);
  }

  /**
   * A power loss may tear the tail on every voter at once, so the last segment ends at its first
   * invalid entry. {@link LogExpectation} detects a cut that loses more.
   */
  @Override
  protected void openImpl(long snapshotIndex, Consumer<LogEntryProto> consumer) throws IOException {
    List<RaftSegment> segments = RaftSegment.listSegments(directory);
    Set<RaftSegment> usedSegments = new HashSet<>();
    List<LogEntryProto> configurations = new ArrayList<>();
    Runnable discardEntries =
        () -> {
          logIndex.removePrefix(Long.MAX_VALUE);
          usedSegments.clear();
          configurations.clear();
        };
    for (RaftSegment segment : segments) {
      if (segment.getFirstIndex() != getLastIndex() + 1) {
        // Only an interrupted purge leaves a gap.
        if (Math.max(segment.getFirstIndex() - 1, getLastIndex()) > snapshotIndex) {
          throw new IOException(
              "%s does not follow lastIndex=%d or snapshotIndex=%d"
                  .formatted(segment.getPath(), getLastIndex(), snapshotIndex));
        }
        discardEntries.run();
      }
      segment.scanEntries(
          (entry, position) -> {
            logIndex.markFlushed(logIndex.addEntry(entry, segment, position));
            usedSegments.add(segment);
            if (entry.hasConfigurationEntry()) {
              configurations.add(entry);
            }
          });
    }
    if (getLastIndex() < snapshotIndex) {
      discardEntries.run();
    }
    logIndex.raiseFlushIndex(snapshotIndex);
    configurations.forEach(consumer);
    segments.removeAll(usedSegments);
    var _ = writer.removeEntries(snapshotIndex, segments, null);
  }

  /** Starts to change the files, once the recovered log has been verified. */
  void startWriting() {
    writer.start();
    allocator.start();
  }

  @Override
  public long getStartIndex() {
    return logIndex.getStartIndex();
  }

  @Override
  public long getFlushIndex() {
    return logIndex.getFlushIndex();
  }

  @Override
  public @Nullable TermIndex getTermIndex(long index) {
    Location location = logIndex.getLocation(index);
    return location == null ? null : location.header().getTermIndex();
  }

  @Override
  public @Nullable TermIndex getLastEntryTermIndex() {
    Location last = logIndex.getLastLocation();
    return last == null ? null : last.header().getTermIndex();
  }

  @Override
  public LogEntryHeader[] getEntries(long startIndex, long endIndex) {
    return logIndex.listLocations(startIndex, endIndex).stream()
        .map(Location::header)
        .toArray(LogEntryHeader[]::new);
  }

  @Override
  public @Nullable LogEntryProto get(long index) throws RaftLogIOException {
    Location location = logIndex.getLocation(index);
    LogEntryProto cached = logIndex.getCachedEntry(index);
    if (location == null || cached != null) {
      return cached;
    }
    try {
      return location
          .segment()
          .readEntry(location.header().getTermIndex(), location.position(), location.length());
    } catch (IOException failure) {
      if (!location.equals(logIndex.getLocation(index))) {
        // A purge or a truncation has overtaken the read.
        return null;
      }
      onFailed(failure);
      throw new RaftLogIOException(failure);
    }
  }

  @Override
  public EntryWithData getEntryWithData(long index) throws RaftLogIOException {
    LogEntryProto entry = get(index);
    if (entry == null) {
      throw new RaftLogIOException("the log has no entry at index=" + index);
    }
    return newEntryWithData(entry, null);
  }

  @Override
  public RaftLogMetrics getRaftLogMetrics() {
    return _ -> {};
  }

  @Override
  protected CompletableFuture<Long> appendEntryImpl(
      LogEntryProto entry, TransactionContext context) {
    checkLogState();
    try (var _ = writeLock()) {
      validateLogEntry(entry);
      Location last = logIndex.getLastLocation();
      Location location =
          last != null
                  && (long) last.getEndPosition() + RaftSegment.computeEncodedSize(entry)
                      <= last.segment().getCapacityBytes()
              ? logIndex.addEntry(entry, last.segment(), last.getEndPosition())
              : logIndex.addEntry(
                  entry,
                  RaftSegment.createOpen(directory, entry.getIndex(), segmentBytes),
                  RaftSegment.HEADER_BYTES);
      return writer.writeEntry(entry, location, last);
    }
  }

  @Override
  protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> entries) {
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    try (var _ = writeLock()) {
      for (LogEntryProto entry : entries) {
        TermIndex stored = getTermIndex(entry.getIndex());
        if (stored != null && stored.getTerm() == entry.getTerm()) {
          continue;
        }
        if (stored != null) {
          notifyTruncation(entry.getIndex());
          // Ratis has already adopted the new configurations, and has dropped them again.
          entries.stream()
              .filter(LogEntryProto::hasConfigurationEntry)
              .forEach(internals::loadConfiguration);
          writes.add(truncate(entry.getIndex()));
        }
        writes.add(appendEntry(entry));
      }
      if (writes.isEmpty() && !entries.isEmpty()) {
        // A deposed leader may have the entries without having flushed them.
        writes.add(writer.awaitFlush(entries.getLast().getIndex()));
      }
    } catch (RaftLogIOException failure) {
      writes.add(CompletableFuture.failedFuture(failure));
    }
    return writes;
  }

  @Override
  protected CompletableFuture<Long> truncateImpl(long index) {
    try (var _ = writeLock()) {
      checkInvariant(
          index > getLastCommittedIndex(),
          "truncation at index=%d removes commitIndex=%d",
          index,
          getLastCommittedIndex());
      List<RaftSegment> segments = logIndex.removeSuffix(index);
      return writer.removeEntries(index, segments, logIndex.getLastLocation());
    }
  }

  @Override
  protected CompletableFuture<Long> purgeImpl(long index) {
    try (var _ = writeLock()) {
      updateSnapshotIndexFromStateMachine();
      return removePrefix(logIndex.computeStartIndexAfterPurge(index));
    }
  }

  @Override
  public CompletableFuture<Long> onSnapshotInstalled(long snapshotIndex) {
    try (var _ = writeLock()) {
      updateSnapshotIndex(snapshotIndex);
      logIndex.raiseFlushIndex(snapshotIndex);
      return getLastIndex() <= snapshotIndex
          ? removePrefix(snapshotIndex + 1)
          : purgeImpl(snapshotIndex);
    }
  }

  /** Ratis would go on with a term that it has not stored, or stay a candidate without a thread. */
  @Override
  public void persistMetadata(RaftStorageMetadata metadata) throws IOException {
    try {
      voteFile.writeVote(metadata);
    } catch (IOException failure) {
      onFailed(failure);
      throw failure;
    }
  }

  @Override
  public RaftStorageMetadata loadMetadata() {
    return voteFile.getVote();
  }

  @Override
  public void onFlushed(List<Location> locations) {
    synchronized (flushLock) {
      locations.forEach(logIndex::markFlushed);
      internals.notifyFlushed();
    }
  }

  @Override
  public void onSpareRequired() {
    allocator.requestAllocation();
  }

  @Override
  public void onFailed(IOException failure) {
    writer.stop(failure);
    stateMachine.notifyLogFailed(failure, null);
  }

  /** Does not block, because Ratis also calls it on the writer's thread. */
  @Override
  public void close() throws IOException {
    writer.stop(new IOException("the log is closed"));
    allocator.stop();
    if (isOpened() && !isClosed.getAndSet(true)) {
      super.close();
    }
  }

  /** Closes the log, and blocks until no thread changes its files. */
  void awaitTermination() throws IOException {
    close();
    try {
      writer.awaitTermination();
      allocator.awaitTermination();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("closing the log in " + directory + " was interrupted");
    }
  }

  private long getLastIndex() {
    Location last = logIndex.getLastLocation();
    return last == null ? INVALID_LOG_INDEX : last.getIndex();
  }

  private CompletableFuture<Long> removePrefix(long startIndex) {
    return writer.removeEntries(startIndex - 1, logIndex.removePrefix(startIndex), null);
  }

  private void notifyTruncation(long startIndex) throws RaftLogIOException {
    for (long index = startIndex; index <= getLastIndex(); index++) {
      internals.notifyTruncated(requireNonNull(get(index)));
    }
  }
}
