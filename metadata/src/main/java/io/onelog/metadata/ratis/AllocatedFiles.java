package io.onelog.metadata.ratis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes that keep a file's blocks, and so succeed on a full disk. They use {@link
 * RandomAccessFile}, because Ratis interrupts its threads, which would close a channel. All methods
 * block.
 */
final class AllocatedFiles {
  private static final byte[] ZEROS = new byte[64 << 10];

  private AllocatedFiles() {}

  /** Durably writes {@code contents} at the start of {@code path}, and leaves the later bytes. */
  static void overwriteFile(Path path, byte[] contents) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(contents);
      file.getFD().sync();
    }
  }

  /**
   * Durably writes zeros from {@code startPosition} to {@code endPosition}, where the file then
   * ends.
   */
  static void writeZeros(Path path, long startPosition, long endPosition) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(startPosition);
      for (long position = startPosition; position < endPosition; position += ZEROS.length) {
        file.write(ZEROS, 0, (int) Math.min(ZEROS.length, endPosition - position));
      }
      file.setLength(endPosition);
      file.getFD().sync();
    }
  }

  static byte[] readBytes(Path path, long position, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(position);
      file.readFully(bytes);
      return bytes;
    }
  }

  static List<Path> listFiles(Path directory, String namePrefix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toFile().getName().startsWith(namePrefix)).sorted().toList();
    }
  }
}
