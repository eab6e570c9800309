package io.onelog.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes files that other processes poll, so that they never see partial contents. */
final class AtomicFiles {
  private AtomicFiles() {}

  static void writeString(Path file, String contents) throws IOException {
    Path temporaryFile = Files.writeString(Path.of(file + ".tmp"), contents);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
