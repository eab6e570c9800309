package io.onelog.tiering.restore;

import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A downloaded backup in a data directory. The plan is written last and deleted last, and a shard's
 * head is deleted once its log is durable.
 */
public final class RestoreFiles {
  /** The directory, relative to the data directory. */
  public static final String DIRECTORY = "restore";

  /** The file whose presence shows that the download is complete. */
  public static final String PLAN_PATH = DIRECTORY + "/plan";

  private RestoreFiles() {}

  static String formatPath(ShardId logId, String name) {
    return DIRECTORY + "/" + logId + "." + name;
  }

  /** Returns null without a download, and throws if it is incomplete. Blocks. */
  public static @Nullable ControllerBackup readBackup(FileSystem fileSystem) throws IOException {
    if (!fileSystem.exists(DIRECTORY) || fileSystem.list(DIRECTORY).isEmpty()) {
      return null;
    }
    if (!fileSystem.exists(PLAN_PATH)) {
      throw new IOException(
          PLAN_PATH + " is missing; repeat `onelog restore`, which has not completed");
    }
    BackupObject.RestorePlan plan =
        readObject(fileSystem, BackupObject.RestorePlan.class, PLAN_PATH);
    return new ControllerBackup(plan.snapshot(), plan.skipCount(), plan.point());
  }

  /** Returns the shards whose logs have yet to be loaded. Blocks. */
  public static List<BackupObject.ShardHead> readHeads(FileSystem fileSystem) throws IOException {
    List<BackupObject.ShardHead> heads = new ArrayList<>();
    for (String name : fileSystem.list(DIRECTORY)) {
      if (name.endsWith("." + BackupKeys.HEAD_NAME)) {
        heads.add(readObject(fileSystem, BackupObject.ShardHead.class, DIRECTORY + "/" + name));
      }
    }
    return heads;
  }

  /** Deletes every file. Blocks. */
  public static void deleteFiles(FileSystem fileSystem) throws IOException {
    for (String name : fileSystem.list(DIRECTORY)) {
      if (!PLAN_PATH.equals(DIRECTORY + "/" + name)) {
        fileSystem.delete(DIRECTORY + "/" + name);
      }
    }
    fileSystem.syncDirectory(DIRECTORY);
    fileSystem.delete(PLAN_PATH);
    fileSystem.syncDirectory(DIRECTORY);
  }

  static <T extends BackupObject> T readObject(FileSystem fileSystem, Class<T> type, String path)
      throws IOException {
    return BackupObject.decode(type, path, fileSystem.readFile(path));
  }
}
