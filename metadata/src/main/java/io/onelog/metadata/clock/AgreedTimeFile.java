package io.onelog.metadata.clock;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.migration.AgreedTimeV1;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recent agreement on disk, for a restart of every node. Each node has a copy, so a
 * missing, damaged or unwritable file is tolerated.
 */
final class AgreedTimeFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgreedTimeFile.class);
  private static final String PATH = "agreed-time";
  private static final long SAVE_INTERVAL_MILLIS = 60_000;
  private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);

  /** The first byte. */
  private static final byte VERSION = 2;

  /** The times of one agreement. */
  record Contents(
      long clusterMillis, ElapsedReport elapsed, long monotonicMillis, String hostBootId) {
    static final Contents NONE = new Contents(0, ElapsedReport.NONE, 0, "");
  }

  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private Contents saved = Contents.NONE;

  AgreedTimeFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    executor = fileSystem.createExecutor("agreed-time");
  }

  /** Returns the saved time, or {@link Contents#NONE}. It blocks. */
  Contents readTime() {
    try {
      byte[] frame = fileSystem.readFile(PATH);
      byte[] payload = frame == null ? null : ChecksumFrame.unwrap(frame);
      if (payload == null || payload.length < 2 * Long.BYTES) {
        return Contents.NONE;
      }
      return switch (payload[0]) {
        case 0, 1 -> migrateContents(AgreedTimeV1.decode(payload));
        case VERSION -> CODEC.decode(Arrays.copyOfRange(payload, 1, payload.length));
        default -> throw new IOException("unknown version=" + payload[0]);
      };
    } catch (IOException | DecodeException e) {
      LOGGER.warn("Cannot read {}: {}", PATH, e.toString());
      return Contents.NONE;
    }
  }

  /**
   * Saves {@code contents} in the background, unless its timeline and a nearby time have been
   * saved.
   */
  void saveTime(Contents contents) {
    if (Math.abs(contents.clusterMillis() - saved.clusterMillis()) >= SAVE_INTERVAL_MILLIS
        || contents.elapsed().isKnown() != saved.elapsed().isKnown()
        || !contents.elapsed().timeline().equals(saved.elapsed().timeline())) {
      saved = contents;
      executor.submit(
          () -> writeTime(contents),
          _ -> {},
          e -> LOGGER.warn("Cannot write {}: {}", PATH, e.toString()));
    }
  }

  private static Contents migrateContents(AgreedTimeV1 old) {
    long timeMillis = old.clusterMillis();
    return new Contents(
        timeMillis,
        new ElapsedReport(old.toTimeline(), timeMillis, timeMillis),
        old.monotonicMillis(),
        old.hostBootId());
  }

  private Contents writeTime(Contents contents) throws IOException {
    byte[] fields = CODEC.encode(contents);
    byte[] payload = ByteBuffer.allocate(1 + fields.length).put(VERSION).put(fields).array();
    fileSystem.replaceFile(PATH, ChecksumFrame.wrap(payload));
    return contents;
  }
}
