package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The operations on a voter's vote, snapshots and spare segments. All methods block. */
interface VoterDisk {
  /** Returns false only if {@code path} is known to be absent. */
  boolean mayExist(Path path);

  /** Returns 0 if the size cannot be read. */
  long getSize(Path path);

  byte[] readFile(Path path) throws IOException;

  /** Returns the files whose names start with {@code namePrefix}, in the order of their names. */
  List<Path> listFiles(Path directory, String namePrefix) throws IOException;

  void createFile(Path path) throws IOException;

  /** See {@link AllocatedFiles#overwriteFile}. */
  void overwriteFile(Path path, byte[] contents) throws IOException;

  /** See {@link AllocatedFiles#writeZeros}. */
  void writeZeros(Path path, long startPosition, long endPosition) throws IOException;

  /** See {@link VoterDirectories#replaceFile}. It allocates space. */
  void replaceFile(Path path, byte[] contents) throws IOException;

  /** Atomically renames {@code source}, in place of any {@code target}. */
  void moveFile(Path source, Path target) throws IOException;

  void deleteFile(Path path) throws IOException;

  /** Makes the creations, moves and deletions in {@code directory} durable. */
  void syncDirectory(Path directory) throws IOException;

  /** Returns the first path that consists of {@code namePrefix} and a number, and has no file. */
  default Path findUnusedPath(Path directory, String namePrefix) throws IOException {
    List<Path> usedPaths = listFiles(directory, namePrefix);
    int number = 0;
    while (usedPaths.contains(directory.resolve(namePrefix + number))) {
      number++;
    }
    return directory.resolve(namePrefix + number);
  }
}
