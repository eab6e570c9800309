package io.onelog.testkit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disk with a volatile cache. A power loss keeps each unsynced sector or drops it, and keeps some
 * prefix of each directory's unsynced changes.
 */
public final class SimulatedDisk {
  public static final int SECTOR_BYTES = 512;

  /** The synced contents of a disk at one instant. */
  public record Image(Map<String, byte[]> files, Set<String> directories) {}

  /**
   * An unsynced change of names: {@code removedPath} disappears and {@code addedPath} names {@code
   * file}.
   */
  private record NameChange(
      @Nullable String removedPath, @Nullable String addedPath, SimulatedFile file) {
    void applyTo(Map<String, SimulatedFile> names) {
      if (removedPath != null) {
        names.remove(removedPath);
      }
      if (addedPath != null) {
        names.put(addedPath, file);
      }
    }
  }

  private final RandomGenerator random;
  private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
  private final SortedMap<String, SimulatedFile> syncedFiles = new TreeMap<>();
  private final Map<String, List<NameChange>> unsyncedChanges = new TreeMap<>();
  private final Set<String> directories = new TreeSet<>();
  private long capacityBytes = 1L << 40;
  private long operationsUntilPowerLoss = -1;
  private boolean failNextSync;
  private @Nullable BiPredicate<String, Long> isSectorUnreadable;
  private long minLatencyNanos = 50_000;
  private long maxLatencyNanos = 1_000_000;

  SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Sets the range of the time that one {@link io.onelog.core.disk.IoExecutor} task takes. */
  public void setLatency(Duration min, Duration max) {
    minLatencyNanos = min.toNanos();
    maxLatencyNanos = max.toNanos();
  }

  /** Makes writes that would grow the files beyond {@code capacityBytes} fail. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
  }

  /**
   * Lets {@code operationCount} more writes, syncs, renames or deletions succeed, then cuts the
   * power.
   */
  public void losePowerAfter(long operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  /** Makes the next sync of a file fail and lose some of that file's unsynced writes. */
  public void failNextSync() {
    failNextSync = true;
  }

  /**
   * Fails each read that includes a sector for whose path and position {@code isUnreadable} holds.
   */
  public void failReads(BiPredicate<String, Long> isUnreadable) {
    isSectorUnreadable = isUnreadable;
  }

  void checkReadable(String path, long position, int length) throws IOException {
    for (long start = position - position % SECTOR_BYTES;
        isSectorUnreadable != null && start < position + length;
        start += SECTOR_BYTES) {
      if (isSectorUnreadable.test(path, start)) {
        throw new IOException("Input/output error");
      }
    }
  }

  /** Withdraws a sync failure or a power loss that has been set up and has not happened yet. */
  public void cancelFaults() {
    failNextSync = false;
    operationsUntilPowerLoss = -1;
  }

  /**
   * Returns whether the synced contents of some file that survives a power loss hold {@code
   * pattern}.
   */
  public boolean containsSyncedBytes(byte[] pattern) {
    // The write-ahead log is last by name, and most likely to have recent bytes.
    return syncedFiles.reversed().values().stream()
        .anyMatch(file -> file.containsSyncedBytes(pattern));
  }

  /** Returns the paths of all files, sorted. */
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  public int getFileSize(String path) {
    return requireNonNull(files.get(path), path).getSize();
  }

  /** Inverts bit number {@code bitIndex} of the file at {@code path}. */
  public void flipBit(String path, long bitIndex) {
    requireNonNull(files.get(path), path).flipBit(bitIndex);
  }

  /** Overwrites the start of {@code targetPath} with {@code sourcePath}, and keeps its size. */
  public void copySectors(String sourcePath, String targetPath) {
    requireNonNull(files.get(targetPath), targetPath)
        .copyFrom(requireNonNull(files.get(sourcePath), sourcePath));
  }

  public Image copyImage() {
    Map<String, byte[]> contents = new TreeMap<>();
    syncedFiles.forEach((path, file) -> contents.put(path, file.copySyncedBytes()));
    return new Image(contents, new TreeSet<>(directories));
  }

  /** Replaces the contents with {@code image}. No process may be using the disk. */
  public void restoreImage(Image image) {
    erase();
    image.files().forEach((path, bytes) -> files.put(path, new SimulatedFile(bytes)));
    syncedFiles.putAll(files);
    directories.addAll(image.directories());
  }

  /** Removes everything. No process may be using the disk. */
  public void erase() {
    files.clear();
    syncedFiles.clear();
    unsyncedChanges.clear();
    directories.clear();
  }

  void losePower() {
    operationsUntilPowerLoss = -1;
    for (List<NameChange> changes : unsyncedChanges.values()) {
      changes
          .subList(0, random.nextInt(changes.size() + 1))
          .forEach(change -> change.applyTo(syncedFiles));
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(syncedFiles);
    files.values().forEach(file -> file.tearUnsyncedWrites(random));
  }

  Duration drawLatency() {
    return Duration.ofNanos(random.nextLong(minLatencyNanos, maxLatencyNanos + 1));
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  void countOperation() {
    if (operationsUntilPowerLoss >= 0 && operationsUntilPowerLoss-- == 0) {
      throw new PowerLossError();
    }
  }

  void syncFile(SimulatedFile file) throws IOException {
    countOperation();
    if (failNextSync) {
      failNextSync = false;
      file.tearUnsyncedWrites(random);
      throw new SyncFailedException("simulated sync failure");
    }
    file.sync();
  }

  boolean exists(String path) {
    return path.isEmpty() || files.containsKey(path) || directories.contains(path);
  }

  SimulatedFile openFile(String path) throws IOException {
    if (!exists(getParent(path))) {
      throw new NoSuchFileException(path);
    }
    if (!files.containsKey(path)) {
      changeName(path, new NameChange(null, path, new SimulatedFile(new byte[0])));
    }
    return requireNonNull(files.get(path));
  }

  List<String> list(String directory) {
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> getParent(path).equals(directory))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .sorted()
        .toList();
  }

  void createDirectories(String directory) {
    for (String path = directory; !path.isEmpty(); path = getParent(path)) {
      directories.add(path);
    }
  }

  void rename(String source, String target) throws IOException {
    SimulatedFile file = files.get(source);
    if (file == null) {
      throw new NoSuchFileException(source);
    }
    changeName(target, new NameChange(source, target, file));
  }

  void delete(String path) {
    for (String name : List.copyOf(files.subMap(path, path + Character.MAX_VALUE).keySet())) {
      if (name.equals(path) || name.startsWith(path + "/")) {
        changeName(name, new NameChange(name, null, requireNonNull(files.get(name))));
      }
    }
    // The removal of a directory is modelled as durable at once.
    for (String directory : List.copyOf(directories)) {
      if (directory.equals(path) || directory.startsWith(path + "/")) {
        syncDirectory(directory);
        directories.remove(directory);
      }
    }
  }

  void syncDirectory(String directory) {
    countOperation();
    List<NameChange> changes = unsyncedChanges.remove(directory);
    if (changes != null) {
      changes.forEach(change -> change.applyTo(syncedFiles));
    }
  }

  private void changeName(String path, NameChange change) {
    countOperation();
    change.applyTo(files);
    unsyncedChanges.computeIfAbsent(getParent(path), _ -> new ArrayList<>()).add(change);
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
