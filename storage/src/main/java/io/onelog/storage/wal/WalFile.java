package io.onelog.storage.wal;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.UnreadableStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The write-ahead log's file and its image in memory. All methods that do I/O block. */
public final class WalFile {
  private final String path;
  private final DiskFile file;
  private final ByteBuffer ring;
  private final int blockSize;
  private final WalCursor start;
  private final List<FrameHeader> recoveredFrames = new ArrayList<>();
  private long recoveredEnd;
  private int nextGeneration;
  private boolean damaged;

  private WalFile(FileSystem fileSystem, String path, int size, WalCursor start, boolean isWritable)
      throws IOException {
    this.blockSize = fileSystem.getBlockSize();
    if (size % blockSize != 0 || size < 8 * blockSize) {
      throw new IllegalArgumentException(
          "walBytes=" + size + " must be 8 or more whole blocks of " + blockSize + " bytes");
    }
    this.ring = fileSystem.allocateAligned(size);
    this.file = isWritable ? fileSystem.open(path, true) : fileSystem.openForReading(path, true);
    this.path = path;
    this.start = start;
    recoveredEnd = start.position();
    nextGeneration = start.generation() + 1;
  }

  /**
   * Creates an empty log. Every block is written once, because the first write to a block that is
   * only reserved changes file metadata, which makes its sync several times slower.
   */
  public static WalFile create(FileSystem fileSystem, String path, int size, WalCursor start)
      throws IOException {
    fileSystem.delete(path);
    WalFile wal = new WalFile(fileSystem, path, size, start, true);
    wal.file.allocate(size);
    wal.file.write(wal.ring.duplicate(), 0);
    wal.file.sync();
    return wal;
  }

  /**
   * Loads a log and finds its frames from {@code start} on. It syncs the file first, because after
   * a process crash the last frames can be readable without being durable.
   */
  public static WalFile recover(FileSystem fileSystem, String path, int size, WalCursor start)
      throws IOException {
    WalFile wal = new WalFile(fileSystem, path, size, start, true);
    try {
      wal.file.sync();
      wal.loadFrames();
    } catch (IOException failure) {
      wal.close();
      throw failure;
    }
    return wal;
  }

  /** Like {@link #recover}, but only reads the file, and closes it. */
  public static WalFile inspect(FileSystem fileSystem, String path, int size, WalCursor start)
      throws IOException {
    WalFile wal = new WalFile(fileSystem, path, size, start, false);
    try {
      wal.loadFrames();
    } finally {
      wal.close();
    }
    return wal;
  }

  /** Passes the records of an inspected log to {@code handler}, and returns their buffer. */
  public WalBuffer replayFrames(WalBuffer.RecordHandler handler) {
    WalBuffer buffer = new WalBuffer(ring, start.position(), recoveredEnd);
    takeRecoveredFrames().forEach(frame -> buffer.replayFrame(frame, handler));
    return buffer;
  }

  /** Returns whether the recovered frames end before a position that had been durable. */
  public boolean isDamaged() {
    return damaged;
  }

  /** Returns the generation of this boot, which is above that of every frame in the file. */
  public int getNextGeneration() {
    return nextGeneration;
  }

  /** Returns the position at which the recovered frames end. */
  public long getRecoveredEnd() {
    return recoveredEnd;
  }

  public void close() throws IOException {
    file.close();
  }

  WalCursor getStart() {
    return start;
  }

  List<FrameHeader> takeRecoveredFrames() {
    List<FrameHeader> frames = List.copyOf(recoveredFrames);
    recoveredFrames.clear();
    return frames;
  }

  ByteBuffer getRing() {
    return ring;
  }

  int getBlockSize() {
    return blockSize;
  }

  /** Completes {@code frames} in the ring, writes and syncs them, and returns their end. */
  long writeFrames(List<FrameHeader> frames) throws IOException {
    for (FrameHeader frame : frames) {
      frame.write(ring);
      int ringIndex = frame.getRingIndex(ring);
      file.write(ring.slice(ringIndex, align(frame.length(), blockSize)), ringIndex);
    }
    file.sync();
    return getEnd(frames.getLast());
  }

  /** An unreadable block may be intact, so the log must not be cut there. */
  private void loadFrames() throws IOException {
    NavigableMap<Integer, IOException> failures = readRing();
    scanBlocks(followFrames());
    for (int ringIndex : List.of((int) (recoveredEnd % ring.capacity()), 0)) {
      FrameHeader next = FrameHeader.read(path, ring, ringIndex, start.walId());
      int length = next != null && next.previousEnd() == recoveredEnd ? next.length() : 1;
      Map.Entry<Integer, IOException> failure = failures.ceilingEntry(ringIndex);
      if (failure != null && failure.getKey() < ringIndex + length) {
        throw new UnreadableStoreException(
            "cannot read %s at offset=%d: %s".formatted(path, failure.getKey(), failure.getValue()),
            failure.getValue());
      }
    }
  }

  /** Returns the read errors by the index of their block in the ring. */
  private NavigableMap<Integer, IOException> readRing() {
    NavigableMap<Integer, IOException> failures = new TreeMap<>();
    try {
      file.read(ring.duplicate(), 0);
    } catch (IOException wholeFailure) {
      for (int ringIndex = 0; ringIndex < ring.capacity(); ringIndex += blockSize) {
        try {
          file.read(ring.slice(ringIndex, blockSize), ringIndex);
        } catch (IOException _) {
          failures.put(ringIndex, wholeFailure);
        }
      }
    }
    return failures;
  }

  private long getEnd(FrameHeader frame) {
    return frame.position() + align(frame.length(), blockSize);
  }

  /** Follows the chain of intact frames, and returns the generation of the last one. */
  private int followFrames() throws IOException {
    int generation = start.generation();
    while (true) {
      FrameHeader frame = readSuccessor((int) (recoveredEnd % ring.capacity()), generation);
      if (frame == null) {
        frame = readSuccessor(0, generation);
      }
      if (frame == null) {
        return generation;
      }
      recoveredFrames.add(frame);
      recoveredEnd = getEnd(frame);
      generation = frame.generation();
    }
  }

  /** A lower generation marks a frame that an earlier boot left behind a tail that was cut. */
  private @Nullable FrameHeader readSuccessor(int ringIndex, int minGeneration) throws IOException {
    FrameHeader frame = FrameHeader.read(path, ring, ringIndex, start.walId());
    return frame != null
            && frame.previousEnd() == recoveredEnd
            && frame.generation() >= minGeneration
            && frame.hasIntactRecords(ring)
        ? frame
        : null;
  }

  /** Tells damage from a torn tail: no frame says that a torn one had become durable. */
  private void scanBlocks(int lastGeneration) throws IOException {
    for (int ringIndex = 0; ringIndex < ring.capacity(); ringIndex += blockSize) {
      FrameHeader frame = FrameHeader.read(path, ring, ringIndex, start.walId());
      if (frame != null) {
        nextGeneration = Math.max(nextGeneration, frame.generation() + 1);
        damaged |= frame.generation() >= lastGeneration && frame.durablePosition() > recoveredEnd;
      }
    }
  }
}
