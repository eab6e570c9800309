package io.onelog.storage.log;

import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import java.io.IOException;
import java.util.List;

/** Opens a {@link SharedStore} whose shards are all on the main loop, and returns its only view. */
public final class SingleLoopStore {
  private SingleLoopStore() {}

  public static LogStore open(Environment environment, FileSystem fileSystem, StorageConfig config)
      throws IOException {
    return open(environment, fileSystem, config, WalMark.NONE);
  }

  static LogStore open(
      Environment environment, FileSystem fileSystem, StorageConfig config, WalMark expectedMark)
      throws IOException {
    return SharedStore.open(
            environment, fileSystem, config, expectedMark, List.of(environment), _ -> 0)
        .getView(0);
  }
}
