package io.onelog.tiering.upload;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.replication.remote.RecordBounds;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.RangeEncoder;
import io.onelog.tiering.layout.RangeManifest;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The upload of one range: it reads and encodes committed entries, writes and verifies the object
 * and the manifests that it completes, and then commits the index that lists them.
 */
public final class RangeUpload {
  /** How an upload ended. Its objects are orphans unless the index was committed. */
  public interface Listener {
    void onCommitted(RemoteRange range);

    /**
     * The disk could not supply the entries, retention has passed them, or the leadership ended.
     */
    void onAbandoned();

    void onStoreFailed(IOException cause);
  }

  private final StoreClient client;
  private final UploadableLog log;
  private final ShardDirectory directory;
  private final RangeEncoder encoder;
  private final LongSupplier sequences;
  private final int manifestRangeCount;
  private final Listener listener;
  private final RangeBuilder builder;

  /** {@code sequences} never repeats a value in the epoch of {@code log}. */
  public RangeUpload(
      StoreClient client,
      UploadableLog log,
      ShardDirectory directory,
      RangeEncoder encoder,
      LongSupplier sequences,
      long targetBytes,
      int manifestRangeCount,
      Listener listener) {
    this.client = client;
    this.log = log;
    this.directory = directory;
    this.encoder = encoder;
    this.sequences = sequences;
    this.manifestRangeCount = manifestRangeCount;
    this.listener = listener;
    this.builder = new RangeBuilder(log.getCommitIndex(), log.getUploadOffset(), targetBytes);
  }

  public void start() {
    log.readPendingEntries(this::onEntriesRead);
  }

  private void onEntriesRead(@Nullable ByteBuffer entries) {
    if (entries == null || !log.isLeader()) {
      listener.onAbandoned();
      return;
    }
    byte[] chunk = new byte[entries.remaining()];
    entries.get(entries.position(), chunk);
    client.compute(
        () -> {
          int length = builder.addEntries(ByteBuffer.wrap(chunk));
          encoder.addEntries(length == chunk.length ? chunk : Arrays.copyOf(chunk, length));
          return builder.isComplete();
        },
        this::onEntriesEncoded,
        listener::onStoreFailed);
  }

  private void onEntriesEncoded(boolean isComplete) {
    if (!log.isLeader()) {
      listener.onAbandoned();
    } else if (isComplete) {
      client.compute(
          () -> encoder.finishRange(directory, builder.getSummary()),
          this::writeRange,
          listener::onStoreFailed);
    } else {
      log.readEntries(builder.getSummary().lastIndex() + 1, this::onEntriesRead);
    }
  }

  private void writeRange(RangeEncoder.EncodedRange object) {
    RemoteRange range =
        new RemoteRange(
            0,
            builder.getSummary(),
            builder.getLastEpoch(),
            log.getEpoch(),
            sequences.getAsLong(),
            object.parts().stream().mapToLong(part -> part.length).sum(),
            object.footerBytes(),
            object.bounds());
    client.putVerifiedObject(
        directory.getKey(range), object.parts(), () -> appendRange(range), listener::onStoreFailed);
  }

  private void appendRange(RemoteRange range) {
    RemoteIndex index = log.getRemoteIndex().withStartOffset(log.getTrimOffset());
    if (!log.isLeader() || range.entries().endOffset() <= index.startOffset()) {
      listener.onAbandoned();
      return;
    }
    checkInvariant(
        index.ranges().isEmpty()
            ? range.entries().baseOffset() <= index.startOffset()
            : range.entries().baseOffset() == index.getEndOffset(),
        "%s does not continue %s, shardId=%s",
        range,
        index,
        log.getShardId());
    List<RemoteRange> ranges = new ArrayList<>(index.ranges());
    ranges.add(range);
    foldAndCommit(index.startOffset(), ranges, range);
  }

  /** Levels descend along {@code ranges}, so only its end can have enough ranges of one level. */
  private void foldAndCommit(long startOffset, List<RemoteRange> ranges, RemoteRange added) {
    List<RemoteRange> tail =
        ranges.subList(Math.max(0, ranges.size() - manifestRangeCount), ranges.size());
    if (tail.size() < manifestRangeCount || tail.getFirst().level() != tail.getLast().level()) {
      log.commitRemoteIndex(
          new RemoteIndex(startOffset, ranges),
          isCommitted -> {
            if (isCommitted) {
              listener.onCommitted(added);
            } else {
              listener.onAbandoned();
            }
          });
      return;
    }
    byte[] object = new RangeManifest(directory, List.copyOf(tail)).encode();
    RemoteRange manifest =
        new RemoteRange(
            tail.getFirst().level() + 1,
            tail.stream()
                .map(RemoteRange::entries)
                .reduce(RangeBuilder::joinSummaries)
                .orElseThrow(),
            tail.getLast().lastEpoch(),
            log.getEpoch(),
            sequences.getAsLong(),
            object.length,
            0,
            tail.stream().map(RemoteRange::bounds).reduce(RecordBounds::merge).orElseThrow());
    tail.clear();
    ranges.add(manifest);
    client.putVerifiedObject(
        directory.getKey(manifest),
        List.of(object),
        () -> foldAndCommit(startOffset, ranges, added),
        listener::onStoreFailed);
  }
}
