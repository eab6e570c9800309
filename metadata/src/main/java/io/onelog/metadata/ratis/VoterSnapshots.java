package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ChecksumFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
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

  private final VoterDisk disk;
  private final Path directory;
  private volatile long contentBytes;

  /** The size that the spare files are known to have. */
  private long spareBytes;

  VoterSnapshots(VoterDisk disk, Path groupDirectory) {
    this.disk = disk;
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
    Snapshot snapshot = Snapshot.decodeContents(last, disk.readFile(getPath(last)));
    if (snapshot == null) {
      throw new IOException("checksum mismatch in " + getPath(last));
    }
    contentBytes = snapshot.state().length;
    return snapshot;
  }

  /** Makes {@code snapshot} durable, in place of the previous one. */
  synchronized void writeSnapshot(Snapshot snapshot) throws IOException {
    spareBytes = 0;
    Path spareFile = listSpareFiles(1).getFirst();
    disk.overwriteFile(spareFile, snapshot.encodeContents());
    Path path = getPath(snapshot.last());
    disk.moveFile(spareFile, path);
    disk.syncDirectory(directory);
    contentBytes = snapshot.state().length;
    recycleOtherSnapshots(path);
  }

  /** The rename to {@code currentPath} must be durable. */
  private void recycleOtherSnapshots(Path currentPath) throws IOException {
    for (Path other : disk.listFiles(directory, NAME_PREFIX)) {
      if (other.equals(currentPath)) {
        continue;
      }
      if (NAME_PATTERN.matcher(other.toFile().getName()).matches()
          && disk.listFiles(directory, SPARE_NAME_PREFIX).isEmpty()) {
        disk.moveFile(other, disk.findUnusedPath(directory, SPARE_NAME_PREFIX + "-"));
      } else {
        disk.deleteFile(other);
      }
    }
  }

  /** Gives the next snapshot {@code sizeBytes}, and the one after it too if there is none yet. */
  synchronized void allocateSpares(long sizeBytes) throws IOException {
    if (spareBytes >= sizeBytes) {
      return;
    }
    for (Path file : listSpareFiles(findLatestEntry() == null ? 2 : 1)) {
      if (disk.getSize(file) < sizeBytes) {
        disk.writeZeros(file, disk.getSize(file), sizeBytes);
      }
    }
    spareBytes = sizeBytes;
  }

  private List<Path> listSpareFiles(int minimumCount) throws IOException {
    TermIndex latest = findLatestEntry();
    if (latest != null && disk.listFiles(directory, SPARE_NAME_PREFIX).isEmpty()) {
      // After a crash, the previous snapshot may still have the spare's blocks.
      disk.syncDirectory(directory);
      recycleOtherSnapshots(getPath(latest));
    }
    List<Path> files = new ArrayList<>(disk.listFiles(directory, SPARE_NAME_PREFIX));
    while (files.size() < minimumCount) {
      files.add(disk.findUnusedPath(directory, SPARE_NAME_PREFIX + "-"));
      disk.createFile(files.getLast());
    }
    return files;
  }

  private @Nullable TermIndex findLatestEntry() throws IOException {
    return disk.listFiles(directory, NAME_PREFIX).stream()
        .map(path -> NAME_PATTERN.matcher(path.toFile().getName()))
        .filter(Matcher::matches)
        .map(
            name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .max(Comparator.comparingLong(TermIndex::getIndex))
        .orElse(null);
  }
}
