package io.onelog.tiering.restore;

import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.tiering.backup.BackupObject;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The file in a voter's data directory from which it forms a restored cluster. Every method blocks.
 */
public final class RestorePlanFile {
  /** Relative to the data directory. */
  public static final String PATH = "restore-plan";

  private RestorePlanFile() {}

  /** Returns null without the file. */
  public static @Nullable ControllerBackup readBackup(FileSystem fileSystem) throws IOException {
    return fileSystem.exists(PATH)
        ? BackupObject.decode(BackupObject.RestorePlan.class, PATH, fileSystem.readFile(PATH))
            .toBackup()
        : null;
  }

  public static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.delete(PATH);
    fileSystem.syncDirectory("");
  }
}
