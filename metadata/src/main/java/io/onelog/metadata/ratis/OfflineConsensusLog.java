package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.consensus.ConsensusLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;

/** Reads the log of a stopped voter. It writes nothing, and blocks. */
public final class OfflineConsensusLog {
  private OfflineConsensusLog() {}

  /**
   * Passes the latest snapshot of {@code voterId} under {@code root}, if any, and then each later
   * entry with its index. The last entries may be uncommitted. The replay ends at the first torn or
   * damaged entry, whose description goes to {@code damageHandler}.
   */
  public static void replayLog(
      Path root,
      long voterId,
      Consumer<byte[]> snapshotHandler,
      ObjLongConsumer<byte[]> entryHandler,
      Consumer<String> damageHandler)
      throws IOException {
    List<Path> paths;
    try (Stream<Path> tree = Files.walk(new VoterDirectories(root).getDirectory(voterId))) {
      paths = tree.toList();
    }
    long snapshotIndex = replaySnapshot(paths, snapshotHandler);
    List<LogSegmentPath> segments =
        paths.stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    for (LogSegmentPath segment : segments) {
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(2L * ConsensusLog.MAX_ENTRY_BYTES),
            CorruptionPolicy.EXCEPTION,
            null,
            entry -> {
              if (entry.getIndex() > snapshotIndex && entry.hasStateMachineLogEntry()) {
                entryHandler.accept(
                    entry.getStateMachineLogEntry().getLogData().toByteArray(), entry.getIndex());
              }
            });
      } catch (IOException e) {
        damageHandler.accept(
            "the log is unreadable from an entry in %s on: %s"
                .formatted(segment.getPath(), e.getMessage()));
        return;
      }
    }
  }

  /** Returns the snapshot's index, or 0 if there is none. */
  private static long replaySnapshot(List<Path> paths, Consumer<byte[]> handler)
      throws IOException {
    Optional<Path> latest =
        paths.stream()
            .filter(
                path ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(path.toFile().getName())
                        .matches())
            .max(Comparator.comparingLong(OfflineConsensusLog::getSnapshotIndex));
    if (latest.isEmpty()) {
      return 0;
    }
    byte[] snapshot = ChecksumFrame.unwrap(Files.readAllBytes(latest.get()));
    if (snapshot == null) {
      throw new IOException("checksum mismatch in " + latest.get());
    }
    handler.accept(snapshot);
    return getSnapshotIndex(latest.get());
  }

  private static long getSnapshotIndex(Path path) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(path.toFile()).getIndex();
  }
}
