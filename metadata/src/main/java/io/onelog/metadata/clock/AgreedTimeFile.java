package io.onelog.metadata.clock;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.metadata.consensus.ChecksumFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recent agreed time on disk, to choose between two clocks after every node has restarted.
 * It is a hint that no deletion relies on, so a missing, damaged or unwritable file is tolerated.
 */
final class AgreedTimeFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgreedTimeFile.class);
  private static final String PATH = "agreed-time";
  private static final long SAVE_INTERVAL_MILLIS = 60_000;
  private static final int PAYLOAD_BYTES = 2 * Long.BYTES;

  /** An agreed time, and the host's monotonic clock at that time, which outlasts a process. */
  record Contents(long agreedMillis, long monotonicMillis) {
    static final Contents NONE = new Contents(0, 0);
  }

  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private long savedMillis;

  AgreedTimeFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    executor = fileSystem.createExecutor("agreed-time");
  }

  /** Returns the saved time, or {@link Contents#NONE}. It blocks. */
  Contents readTime() {
    try {
      byte[] frame = fileSystem.readFile(PATH);
      byte[] payload = frame == null ? null : ChecksumFrame.unwrap(frame);
      if (payload == null || payload.length != PAYLOAD_BYTES) {
        return Contents.NONE;
      }
      ByteBuffer fields = ByteBuffer.wrap(payload);
      return new Contents(fields.getLong(), fields.getLong());
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", PATH, e.toString());
      return Contents.NONE;
    }
  }

  /** Saves {@code contents} in the background, unless a nearby time has been saved. */
  void saveTime(Contents contents) {
    if (Math.abs(contents.agreedMillis() - savedMillis) >= SAVE_INTERVAL_MILLIS) {
      savedMillis = contents.agreedMillis();
      executor.submit(
          () -> writeTime(contents),
          _ -> {},
          e -> LOGGER.warn("Cannot write {}: {}", PATH, e.toString()));
    }
  }

  private Contents writeTime(Contents contents) throws IOException {
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    payload.putLong(contents.agreedMillis()).putLong(contents.monotonicMillis());
    try (DiskFile file = fileSystem.open(PATH, false)) {
      file.write(ChecksumFrame.wrap(payload.array()), 0);
      file.sync();
    }
    fileSystem.syncDirectory("");
    return contents;
  }
}
