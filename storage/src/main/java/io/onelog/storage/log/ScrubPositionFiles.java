package io.onelog.storage.log;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.ScrubPosition;
import io.onelog.storage.segment.DataPaths;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each loop's {@link ScrubPosition} in a {@link FileEnvelope}, which is overwritten in
 * place.
 */
final class ScrubPositionFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubPositionFiles.class);
  private static final RecordCodec<ScrubPosition> CODEC = RecordCodec.of(ScrubPosition.class);

  private final StoreLoop loop;
  private final FileSystem fileSystem;
  private final IoExecutor executor;

  ScrubPositionFiles(StoreLoop loop, IoExecutor executor) {
    this.loop = loop;
    this.fileSystem = loop.getDisk().getFileSystem();
    this.executor = executor;
  }

  void readPosition(int loopIndex, Consumer<@Nullable ScrubPosition> callback) {
    String path = DataPaths.getScrubPositionPath(loopIndex);
    loop.submit(
        executor,
        () -> CODEC.decode(ByteBuffer.wrap(SnapshotFiles.readFile(fileSystem, path))),
        callback,
        _ -> callback.accept(null));
  }

  void writePosition(int loopIndex, ScrubPosition position, Runnable onDone) {
    String path = DataPaths.getScrubPositionPath(loopIndex);
    loop.submit(
        executor,
        () -> {
          try (DiskFile file = fileSystem.open(path, false)) {
            FileEnvelope.writeFile(file, List.of(CODEC.encode(position)));
            file.sync();
          }
          fileSystem.syncDirectory(DataPaths.ROOT);
          return path;
        },
        _ -> onDone.run(),
        cause -> {
          LOG.debug("Cannot write {}", path, cause);
          onDone.run();
        });
  }
}
