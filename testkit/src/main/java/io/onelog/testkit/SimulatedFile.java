package io.onelog.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The bytes of one file, with the synced contents of each sector that has changed since the last
 * sync.
 */
final class SimulatedFile {
  private static final int SECTOR_BYTES = SimulatedDisk.SECTOR_BYTES;

  private final Map<Integer, byte[]> syncedSectors = new TreeMap<>();
  private byte[] bytes;
  private int size;
  private int syncedSize;

  SimulatedFile(byte[] contents) {
    size = contents.length;
    syncedSize = size;
    bytes = Arrays.copyOf(contents, roundUpToSector(size));
  }

  int getSize() {
    return size;
  }

  int read(ByteBuffer target, int position) {
    int length = Math.clamp(size - (long) position, 0, target.remaining());
    target.put(bytes, Math.min(position, size), length);
    return length;
  }

  void write(ByteBuffer source, int position) {
    int end = position + source.remaining();
    resize(Math.max(size, end));
    saveSectors(position, end);
    source.get(bytes, position, source.remaining());
  }

  void resize(int newSize) {
    if (newSize < size) {
      saveSectors(newSize, size);
      Arrays.fill(bytes, newSize, size, (byte) 0);
    } else if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, roundUpToSector(Math.max(newSize, 2 * bytes.length)));
    }
    size = newSize;
  }

  void sync() {
    syncedSectors.clear();
    syncedSize = size;
  }

  /**
   * Keeps all, none or a random subset of the unsynced sectors, and either the old or the new size.
   */
  void tearUnsyncedWrites(RandomGenerator random) {
    int keepPercent = random.nextInt(3) * 50;
    syncedSectors.forEach(
        (sector, contents) -> {
          if (random.nextInt(100) >= keepPercent) {
            System.arraycopy(contents, 0, bytes, sector * SECTOR_BYTES, SECTOR_BYTES);
          }
        });
    if (random.nextInt(100) >= keepPercent) {
      size = syncedSize;
    }
    Arrays.fill(bytes, size, bytes.length, (byte) 0);
    sync();
  }

  void flipBit(long bitIndex) {
    int index = Objects.checkIndex(Math.toIntExact(bitIndex / Byte.SIZE), size);
    bytes[index] = (byte) (bytes[index] ^ (1 << (int) (bitIndex % Byte.SIZE)));
  }

  void copyFrom(SimulatedFile source) {
    System.arraycopy(source.bytes, 0, bytes, 0, Math.min(size, source.size));
  }

  byte[] copySyncedBytes() {
    byte[] copy = bytes.clone();
    syncedSectors.forEach(
        (sector, contents) ->
            System.arraycopy(contents, 0, copy, sector * SECTOR_BYTES, SECTOR_BYTES));
    return Arrays.copyOf(copy, syncedSize);
  }

  boolean containsSyncedBytes(byte[] pattern) {
    byte[] synced = syncedSectors.isEmpty() ? bytes : copySyncedBytes();
    // The search in a string is vectorized.
    return new String(synced, 0, syncedSize, ISO_8859_1).contains(new String(pattern, ISO_8859_1));
  }

  private void saveSectors(int start, int end) {
    for (int sector = start / SECTOR_BYTES; sector * SECTOR_BYTES < end; sector++) {
      syncedSectors.computeIfAbsent(
          sector,
          index -> Arrays.copyOfRange(bytes, index * SECTOR_BYTES, (index + 1) * SECTOR_BYTES));
    }
  }

  private static int roundUpToSector(int length) {
    return Math.ceilDiv(length, SECTOR_BYTES) * SECTOR_BYTES;
  }
}
