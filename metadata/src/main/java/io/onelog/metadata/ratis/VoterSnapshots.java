package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ChecksumFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * A voter's latest snapshot, and the allocated file for the next one, which then swap their roles.
 * A file holds a {@link ChecksumFrame} of the state, one of the {@link TermGaps}, and unused bytes.
 * Thread-safe, and all methods but {@link #getContentBytes} block.
 */
final class VoterSnapshots {
  private static final String NAME_PREFIX = "snapshot.";
  private static final Pattern NAME_PATTERN = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");
  private static final String SPARE_NAME_PREFIX = "pending-snapshot";

  /** The state up to the entry {@code last}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Snapshot(TermIndex last, byte[] state, TermGaps termGaps) {
    /** Returns null if {@code contents} are damaged. */
    static @Nullable Snapshot decodeContents(TermIndex last, byte[] contents) {
      byte[] state = ChecksumFrame.unwrap(contents);
      if (state == null) {
        return null;
      }
      TermGaps termGaps =
          TermGaps.decodeFrame(
              Arrays.copyOfRange(
                  contents, ChecksumFrame.HEADER_BYTES + state.length, contents.length));
      return termGaps == null ? null : new Snapshot(last, state, termGaps);
    }

    byte[] encodeContents() {
      ByteBuffer stateFrame = ChecksumFrame.wrap(state);
      byte[] gapFrame = termGaps.encodeFrame();
      return ByteBuffer.allocate(stateFrame.remaining() + gapFrame.length)
          .put(stateFrame)
          .put(gapFrame)
          .array();
    }
  }

  private final Path directory;
  private volatile long contentBytes;

  /** The size that the spare files are known to have. */
  private long spareBytes;

  VoterSnapshots(Path groupDirectory) {
    this.directory = groupDirectory.resolve("sm");
  }

  Path getPath(TermIndex last) {
    return directory.resolve(NAME_PREFIX + last.getTerm() + "_" + last.getIndex());
  }

  /** Returns the size of the state that was last read or written. */
  long getContentBytes() {
    return contentBytes;
  }

  synchronized @Nullable Snapshot readLatestSnapshot() throws IOException {
    TermIndex last = findLatestEntry();
    if (last == null) {
      return null;
    }
    Snapshot snapshot = Snapshot.decodeContents(last, Files.readAllBytes(getPath(last)));
    if (snapshot == null) {
      throw new IOException("checksum mismatch in " + getPath(last));
    }
    contentBytes = snapshot.state().length;
    return snapshot;
  }

  /** Makes {@code snapshot} durable, in place of the previous one. */
  synchronized void writeSnapshot(Snapshot snapshot) throws IOException {
    TermIndex previous = findLatestEntry();

    spareBytes = 0;
    Path spareFile = listSpareFiles(1).getFirst();
    AllocatedFiles.overwriteFile(spareFile, snapshot.encodeContents());
    Path path = Files.move(spareFile, getPath(snapshot.last()), StandardCopyOption.ATOMIC_MOVE);
    VoterDirectories.syncPath(directory);
    contentBytes = snapshot.state().length;
    if (previous != null && !previous.equals(snapshot.last())) {
      Files.move(getPath(previous), spareFile);
    }
    for (Path other : AllocatedFiles.listFiles(directory, NAME_PREFIX)) {
      if (!other.equals(path)) {
        Files.delete(other);
      }
    }
  }

  /** Gives the next snapshot {@code sizeBytes}, and the one after it too if there is none yet. */
  synchronized void allocateSpares(long sizeBytes) throws IOException {
    if (spareBytes >= sizeBytes) {
      return;
    }
    for (Path file : listSpareFiles(findLatestEntry() == null ? 2 : 1)) {
      if (Files.size(file) < sizeBytes) {
        AllocatedFiles.writeZeros(file, Files.size(file), sizeBytes);
      }
    }
    spareBytes = sizeBytes;
  }

  private List<Path> listSpareFiles(int minimumCount) throws IOException {
    List<Path> files = new ArrayList<>(AllocatedFiles.listFiles(directory, SPARE_NAME_PREFIX));
    while (files.size() < minimumCount) {
      files.add(
          Files.createFile(AllocatedFiles.findUnusedPath(directory, SPARE_NAME_PREFIX + "-")));
    }
    return files;
  }

  private @Nullable TermIndex findLatestEntry() throws IOException {
    return AllocatedFiles.listFiles(directory, NAME_PREFIX).stream()
        .map(path -> NAME_PATTERN.matcher(path.toFile().getName()))
        .filter(Matcher::matches)
        .map(
            name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .max(Comparator.comparingLong(TermIndex::getIndex))
        .orElse(null);
  }
}
