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

  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private long savedMillis;

  AgreedTimeFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    executor = fileSystem.createExecutor("agreed-time");
  }

  /** Returns the saved time, or 0 if there is none. It blocks. */
  long readTime() {
    try {
      byte[] frame = fileSystem.readFile(PATH);
      byte[] payload = frame == null ? null : ChecksumFrame.unwrap(frame);
      return payload == null || payload.length != Long.BYTES
          ? 0
          : ByteBuffer.wrap(payload).getLong();
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", PATH, e.toString());
      return 0;
    }
  }

  /** Saves {@code agreedMillis} in the background, unless a nearby time has been saved. */
  void saveTime(long agreedMillis) {
    if (Math.abs(agreedMillis - savedMillis) >= SAVE_INTERVAL_MILLIS) {
      savedMillis = agreedMillis;
      executor.submit(
          () -> writeTime(agreedMillis),
          _ -> {},
          e -> LOGGER.warn("Cannot write {}: {}", PATH, e.toString()));
    }
  }

  private long writeTime(long agreedMillis) throws IOException {
    try (DiskFile file = fileSystem.open(PATH, false)) {
      file.write(
          ChecksumFrame.wrap(ByteBuffer.allocate(Long.BYTES).putLong(agreedMillis).array()), 0);
      file.sync();
    }
    fileSystem.syncDirectory("");
    return agreedMillis;
  }
}
