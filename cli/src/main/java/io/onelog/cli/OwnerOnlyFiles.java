package io.onelog.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.onelog.core.os.NativeFunction;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's files, which hold readings and password hashes, from the host's other users. */
final class OwnerOnlyFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnerOnlyFiles.class);
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int GROUP_AND_OTHER_BITS = 0b000_111_111;
  private static final int OWNER_BITS = 0b111_000_000;
  private static final int STICKY_BIT = 0b1_000_000_000;

  private OwnerOnlyFiles() {}

  /** Sets the umask, which also covers the files that libraries such as Ratis create. */
  static void restrictNewFiles() {
    new NativeFunction("umask", List.of(JAVA_INT)).call(GROUP_AND_OTHER_BITS);
  }

  /** Removes group and other permissions from {@code directory}, if it exists, and its contents. */
  static void restrictExistingFiles(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      restrictTree(directory.toRealPath());
    }
  }

  /**
   * Leaves symbolic links and shared directories such as /tmp alone. A failure is only logged,
   * because a mount point and its lost+found often belong to root.
   */
  private static void restrictTree(Path path) {
    try {
      int mode = (int) Files.getAttribute(path, MODE_ATTRIBUTE, LinkOption.NOFOLLOW_LINKS);
      if (Files.isSymbolicLink(path) || (mode & STICKY_BIT) != 0) {
        return;
      }
      if (Files.isDirectory(path) && Files.isReadable(path)) {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
          children.forEach(OwnerOnlyFiles::restrictTree);
        }
      }
      if ((mode & GROUP_AND_OTHER_BITS) != 0) {
        Files.setAttribute(path, MODE_ATTRIBUTE, mode & OWNER_BITS);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot restrict {} to its owner: {}", path, e.toString());
    }
  }
}
