package io.onelog.storage.segment;

import io.onelog.core.ShardId;
import java.util.HexFormat;

/**
 * The names of the store's files. All shards share one directory, so that one directory sync covers
 * every file that a checkpoint creates.
 */
public final class DataPaths {
  public static final String ROOT = "log";
  public static final String MANIFEST = ROOT + "/manifest";
  public static final String WAL = ROOT + "/wal";
  public static final String SHARDS = ROOT + "/shards";
  public static final String SNAPSHOT_SUFFIX = ".snapshot";

  private DataPaths() {}

  public static String getSnapshotPath(ShardId shardId, long fileId) {
    return getPath(shardId, fileId, SNAPSHOT_SUFFIX);
  }

  public static String getScrubPositionPath(int loopIndex) {
    return ROOT + "/scrub-" + loopIndex;
  }

  static String getSegmentPath(ShardId shardId, long fileId) {
    return getPath(shardId, fileId, ".segment");
  }

  static String getIndexPath(ShardId shardId, long fileId) {
    return getPath(shardId, fileId, ".index");
  }

  private static String getPath(ShardId shardId, long fileId, String suffix) {
    return SHARDS + "/" + shardId + "-" + HexFormat.of().toHexDigits(fileId) + suffix;
  }
}
