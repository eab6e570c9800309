package io.onelog.tiering.store;

import static java.util.Objects.requireNonNull;

import io.onelog.core.object.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Keeps each object in the file that its key names. A write syncs a temporary file and then links
 * it. The root is never created, because its absence may mean that a volume is not mounted.
 */
final class DirectoryStore implements BlockingStore {
  private static final String TEMPORARY_DIRECTORY = ".incomplete";

  /** A temporary file of this age belongs to a process that has died. */
  private static final Duration ABANDONED_FILE_AGE = Duration.ofDays(1);

  /** The channel copies each write and read through a direct buffer of that size, and keeps it. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private final Path root;

  DirectoryStore(Path root) {
    this.root = root;
  }

  @Override
  public void putObject(String key, List<byte[]> parts, boolean mayReplace) throws IOException {
    Path target = root.resolve(key);
    Path temporary =
        createDirectory(root.resolve(TEMPORARY_DIRECTORY)).resolve(UUID.randomUUID().toString());
    try {
      try (FileChannel file =
          FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        for (byte[] part : parts) {
          for (int position = 0; position < part.length; ) {
            position +=
                file.write(
                    ByteBuffer.wrap(
                        part, position, Math.min(MAX_TRANSFER_BYTES, part.length - position)));
          }
        }
        file.force(true);
      }
      Path directory = createDirectory(requireNonNull(target.getParent()));
      if (mayReplace) {
        Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.createLink(target, temporary);
      }
      syncDirectory(directory);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  @Override
  public byte[] getObject(String key, long position, int length) throws IOException {
    try (FileChannel file = FileChannel.open(root.resolve(key))) {
      int maxLength = length == ObjectStore.TO_END ? Integer.MAX_VALUE : length;
      byte[] bytes = new byte[Math.clamp(file.size() - position, 0, maxLength)];
      for (int count = 0; count < bytes.length; ) {
        int readCount =
            file.read(
                ByteBuffer.wrap(bytes, count, Math.min(MAX_TRANSFER_BYTES, bytes.length - count)),
                position + count);
        if (readCount < 0) {
          throw new EOFException("key=" + key + " was truncated during a read");
        }
        count += readCount;
      }
      return bytes;
    }
  }

  @Override
  public List<String> listKeys(String prefix, String afterKey, int maxKeyCount) throws IOException {
    checkRoot();
    List<String> keys = new ArrayList<>();
    addKeys(prefix.substring(0, prefix.lastIndexOf('/') + 1), prefix, afterKey, maxKeyCount, keys);
    return keys;
  }

  private void addKeys(
      String directoryKey, String prefix, String afterKey, int maxKeyCount, List<String> keys)
      throws IOException {
    // A name is an object's only if it is not a directory, which is tested for few of them.
    List<String> candidates =
        listDirectory(root.resolve(directoryKey)).stream()
            .map(path -> directoryKey + path.getFileName())
            .filter(key -> key.startsWith(prefix) && !key.equals(TEMPORARY_DIRECTORY))
            .filter(key -> (key + "/").compareTo(afterKey) > 0 || afterKey.startsWith(key + "/"))
            .sorted(Comparator.comparing(key -> key + "/"))
            .toList();
    for (String key : candidates) {
      if (keys.size() == maxKeyCount) {
        return;
      }
      try {
        if (isDirectory(root.resolve(key))) {
          addKeys(key + "/", prefix, afterKey, maxKeyCount, keys);
        } else if (key.compareTo(afterKey) > 0) {
          keys.add(key);
        }
      } catch (NoSuchFileException _) {
        // It was deleted after its directory had been read.
      }
    }
  }

  @Override
  public void deleteObjects(List<String> keys) throws IOException {
    checkRoot();
    Set<Path> directories = new LinkedHashSet<>();
    for (String key : keys) {
      Files.deleteIfExists(root.resolve(key));
      directories.add(root.resolve(key).getParent());
    }
    for (Path directory : directories) {
      deleteEmptyDirectories(directory);
    }
    FileTime minTime = FileTime.from(Instant.now().minus(ABANDONED_FILE_AGE));
    for (Path file : listDirectory(root.resolve(TEMPORARY_DIRECTORY))) {
      try {
        if (Files.getLastModifiedTime(file).compareTo(minTime) < 0) {
          Files.delete(file);
        }
      } catch (NoSuchFileException _) {
        // Its write has ended.
      }
    }
  }

  private void deleteEmptyDirectories(Path innermost) throws IOException {
    try {
      for (Path directory = innermost;
          !directory.equals(root);
          directory = requireNonNull(directory.getParent())) {
        Files.deleteIfExists(directory);
      }
    } catch (DirectoryNotEmptyException _) {
      // It has other objects.
    }
  }

  /** Unlike {@link Files#isDirectory}, it does not take an I/O error for an absent subtree. */
  private static boolean isDirectory(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private Path createDirectory(Path directory) throws IOException {
    if (directory.equals(root)) {
      checkRoot();
    } else if (!Files.isDirectory(directory)) {
      Path parent = createDirectory(requireNonNull(directory.getParent()));
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
    return directory;
  }

  private void checkRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new NotDirectoryException(root.toString());
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
