package io.onelog.tiering.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Records in the data directory that a store has had its cluster's owner object and this node's
 * marker. A store without either is then emptied or not mounted.
 */
final class OwnerFile {
  private static final String PATH = "object-store-owner";

  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private boolean isWriteStarted;

  OwnerFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor("tiering-owner");
  }

  void checkExistence(Consumer<Boolean> onResult, Consumer<IOException> onFailure) {
    executor.submit(() -> fileSystem.exists(PATH), onResult, onFailure);
  }

  /** A full disk must not stop the uploads, so a failure only makes the next call try again. */
  void createIfAbsent(String ownerKey) {
    if (isWriteStarted) {
      return;
    }
    isWriteStarted = true;
    executor.submit(
        () -> {
          if (!fileSystem.exists(PATH)) {
            fileSystem.replaceFile(PATH, ByteBuffer.wrap(ownerKey.getBytes(UTF_8)));
          }
          return PATH;
        },
        _ -> {},
        _ -> isWriteStarted = false);
  }
}
