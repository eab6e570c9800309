package io.onelog.tiering.keys;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.storage.SegmentSummary;
import io.onelog.tiering.format.BlockKeys;
import io.onelog.tiering.format.IndexEncoder;
import io.onelog.tiering.format.ObjectFooter;
import io.onelog.tiering.format.Section;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's index files, and the one thread that builds and reads them. Thread-safe. A file is an
 * {@link ObjectFooter} with its key pages. It is not synced, because the log can replace it.
 */
public final class KeyIndexFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyIndexFiles.class);
  private static final String ROOT = "key-index";
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);

  private final FileSystem fileSystem;
  private final IoExecutor executor;

  /** Uses {@code loop} to remove the files of the shards that {@code nodeId} no longer has. */
  public KeyIndexFiles(EventLoop loop, FileSystem fileSystem, MetadataView view, int nodeId) {
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor("key-index");
    loop.schedulePeriodic(
        SWEEP_INTERVAL,
        () -> {
          ClusterMetadata metadata = view.getMetadata();
          if (view.isUpToDate()) {
            runChange(() -> deleteOtherDirectories(metadata, nodeId));
          }
        });
  }

  /**
   * Runs {@code task} on the thread, and gives {@code callback} its result or null on {@code loop}.
   */
  <T> void submitTask(EventLoop loop, IoExecutor.Task<T> task, Consumer<@Nullable T> callback) {
    executor.submit(
        task,
        loop::execute,
        callback,
        failure -> {
          LOGGER.info("Cannot read the key index, which will be rebuilt: {}", failure.toString());
          callback.accept(null);
        });
  }

  /** Returns the ranges in {@code directory}. Only the thread may call it. */
  List<IndexedRange> listRanges(ShardDirectory directory) throws IOException {
    return fileSystem.list(getPath(directory)).stream()
        .map(IndexedRange::parseFileName)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Searches the file of {@code range}. Only the thread may call it. */
  List<CandidateSpans.Span> findSpans(
      ShardDirectory directory, IndexedRange range, RecordQuery query, long fromOffset)
      throws IOException {
    String path = getPath(directory, range);
    byte[] file = fileSystem.readFile(path);
    if (file == null) {
      throw new IOException(path + " is missing");
    }
    try {
      ObjectFooter footer = ObjectFooter.decodeFromEnd(file);
      if (!footer.directory().equals(directory)
          || !footer.entries().equals(summarizeRange(range))) {
        throw new DecodeException("the file covers other records: " + footer.entries());
      }
      Section page = footer.selectKeyPage(query);
      if (page != null && !page.isIntact(file, 0)) {
        throw new DecodeException("a key page fails its checksum");
      }
      byte[] pageBytes =
          page == null
              ? null
              : Arrays.copyOfRange(file, (int) page.position(), (int) page.getEndPosition());
      return footer.findSpans(query, fromOffset, pageBytes);
    } catch (DecodeException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }

  /** {@code blocks} must not change afterwards. */
  void writeRange(ShardDirectory directory, IndexedRange range, List<BlockKeys> blocks) {
    runChange(
        () -> {
          byte[] contents = IndexEncoder.encodeIndex(directory, summarizeRange(range), blocks);
          if (!fileSystem.exists(getPath(directory))) {
            fileSystem.createDirectories(getPath(directory));
          }
          try (DiskFile file = fileSystem.open(getPath(directory, range), false)) {
            file.truncate(0);
            file.write(ByteBuffer.wrap(contents), 0);
          }
        });
  }

  void deleteRange(ShardDirectory directory, IndexedRange range) {
    runChange(() -> fileSystem.delete(getPath(directory, range)));
  }

  private interface Change {
    void run() throws IOException;
  }

  private void runChange(Change change) {
    executor.submit(
        () -> {
          change.run();
          return true;
        },
        Runnable::run,
        _ -> {},
        failure -> LOGGER.info("Cannot update the key index: {}", failure.toString()));
  }

  private void deleteOtherDirectories(ClusterMetadata metadata, int nodeId) throws IOException {
    Set<String> keptPaths = new HashSet<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          ShardDirectory directory = ShardDirectory.find(metadata, shardId);
          if (directory != null && shard.replicas().contains(nodeId)) {
            keptPaths.add(getPath(directory));
          }
        });
    for (String name : fileSystem.list(ROOT)) {
      if (!keptPaths.contains(ROOT + "/" + name)) {
        fileSystem.delete(ROOT + "/" + name);
      }
    }
  }

  private static SegmentSummary summarizeRange(IndexedRange range) {
    return SegmentSummary.ofRange(0, 0, range.baseOffset(), range.endOffset());
  }

  private static String getPath(ShardDirectory directory, IndexedRange range) {
    return getPath(directory) + "/" + range.formatFileName();
  }

  private static String getPath(ShardDirectory directory) {
    return String.join(
        "-",
        ROOT + "/" + directory.shardId(),
        directory.streamUuid().toString(),
        Integer.toString(directory.logGeneration()));
  }
}
