package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** The storage of a node's voters: one directory per voter id. All methods block. */
final class VoterDirectories {
  private static final int PROBE_BYTES = 1 << 20;

  private final Path root;

  VoterDirectories(Path root) {
    this.root = root;
  }

  /**
   * Makes a file's contents or a directory's entries durable. Ratis interrupts its threads at a
   * timeout, which would close a {@link FileChannel} and discard the result of every slow sync.
   */
  static void syncPath(Path path) throws IOException {
    try (var channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Atomically and durably replaces the contents of {@code file}. */
  static void replaceFile(Path file, byte[] contents) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, contents);
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(requireNonNull(file.getParent()));
  }

  /** Makes {@code directory} and everything in it durable. */
  static void syncTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    }
  }

  /**
   * Opens each file under {@code directory} for writing, and reads it. Ratis would ignore an
   * unreadable configuration, and name no file in its other errors.
   */
  static void checkAccess(Path directory) throws IOException {
    try (Stream<Path> paths =
        Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> !attributes.isDirectory())) {
      for (Path path : paths.toList()) {
        try (FileChannel channel =
            FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
          Channels.newInputStream(channel).transferTo(OutputStream.nullOutputStream());
        } catch (IOException failure) {
          throw new IOException("cannot read and write " + path + ": " + failure, failure);
        }
      }
    }
  }

  Path getRoot() {
    return root;
  }

  Path getDirectory(long voterId) {
    return root.resolve("voter-" + Long.toHexString(voterId));
  }

  /** Returns whether the disk takes more data than a voter writes when it starts. */
  boolean isWritable() {
    try {
      Path probe = Files.createDirectories(root).resolve("probe");
      try {
        Files.write(probe, new byte[PROBE_BYTES]);
        syncPath(probe);
      } finally {
        Files.deleteIfExists(probe);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Deletes the directories of all voters but {@code voterId}. */
  void deleteOthers(long voterId) throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      for (Path path : paths.filter(path -> !path.equals(getDirectory(voterId))).toList()) {
        FileUtils.deleteFully(path);
      }
    }
  }
}
