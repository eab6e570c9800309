package io.onelog.tiering.layout;

import io.onelog.core.ShardId;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys of backups. A later backup has a greater key, and no key is written twice.
 *
 * <pre>
 * controller/OWNER-SKIP_COUNT-VERSION-TIME-NODE_ID                 a snapshot of the controller
 * backups/ID-UUID/SHARD-GENERATION/OWNER-EPOCH-SEQUENCE/snapshot   a snapshot of the shard
 * backups/ID-UUID/SHARD-GENERATION/OWNER-EPOCH-SEQUENCE/entries-N  entries that no range holds
 * backups/ID-UUID/SHARD-GENERATION/OWNER-EPOCH-SEQUENCE/head-TIME  written last
 * backups/ID-UUID/SHARD-GENERATION/OWNER-EPOCH-SEQUENCE/cut-NAME-SEQUENCE-entries-N
 *                                                                  entries from the snapshot to a cut
 * backups/ID-UUID/SHARD-GENERATION/OWNER-EPOCH-SEQUENCE/cut-NAME-SEQUENCE-head
 * cuts/NAME                                                        the controller's part, written last
 * </pre>
 *
 * <p>NAME has the form of a key under {@code controller/}. OWNER is the generation of the cluster's
 * key under {@link StoreKeys#OWNERS_PREFIX}. Copies of the disks repeat versions and epochs, so a
 * writer that finds a key beyond its own position has the cluster claim the next generation.
 */
public final class BackupKeys {
  public static final String CONTROLLER_PREFIX = "controller/";
  public static final String CUTS_PREFIX = "cuts/";
  public static final String SHARDS_PREFIX = "backups/";
  public static final String SNAPSHOT_NAME = "snapshot";
  public static final String HEAD_NAME = "head";

  private static final String CUT_NAME_PREFIX = "cut-";
  private static final Pattern SHARD_KEY =
      Pattern.compile(
          SHARDS_PREFIX
              + "(\\d{1,10})-([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/(\\d{1,9})-(\\d{1,9})/.+");

  private BackupKeys() {}

  /** An accepted loss reuses versions, and raises {@code skipCount}. */
  public static String formatSnapshotName(
      int ownerGeneration, int skipCount, long version, long timeMillis, int nodeId) {
    return String.format(
        Locale.ROOT,
        "%010d-%010d-%019d-%019d-%d",
        ownerGeneration,
        skipCount,
        version,
        timeMillis,
        nodeId);
  }

  /**
   * Returns whether {@code key}, of a controller's backup or a cut, has {@code ownerGeneration} and
   * a state after that of {@code skipCount} and {@code version}.
   */
  public static boolean isAfterVersion(
      String key, int ownerGeneration, int skipCount, long version) {
    String name = key.substring(key.indexOf('/') + 1);
    return name.startsWith(formatGeneration(ownerGeneration))
        && name.compareTo(formatSnapshotName(ownerGeneration, skipCount, version + 1, 0, 0)) >= 0;
  }

  /** Returns whether {@code key} has {@code ownerGeneration}, and {@code epoch} or a later one. */
  public static boolean isSinceEpoch(
      String key, ShardDirectory directory, int ownerGeneration, int epoch) {
    return key.startsWith(formatShardPrefix(directory) + formatGeneration(ownerGeneration))
        && key.compareTo(formatBackupPrefix(directory, ownerGeneration, epoch, 0)) >= 0;
  }

  /** Returns OWNER of {@code headKey}, which is that of an intact head of {@code directory}. */
  public static int parseOwnerGeneration(String headKey, ShardDirectory directory) {
    int start = formatShardPrefix(directory).length();
    return Integer.parseInt(headKey, start, headKey.indexOf('-', start), 10);
  }

  private static String formatGeneration(int ownerGeneration) {
    return String.format(Locale.ROOT, "%010d-", ownerGeneration);
  }

  /** Returns the prefix of all backups of a shard. */
  public static String formatShardPrefix(ShardDirectory directory) {
    return SHARDS_PREFIX + directory.getPrefix().substring(ShardDirectory.STREAMS_PREFIX.length());
  }

  public static String formatBackupPrefix(
      ShardDirectory directory, int ownerGeneration, int epoch, long sequence) {
    return String.format(
        Locale.ROOT,
        "%s%010d-%010d-%019d/",
        formatShardPrefix(directory),
        ownerGeneration,
        epoch,
        sequence);
  }

  /**
   * Returns the prefix of one write of a cut's objects, which extend the backup {@code
   * backupPrefix}.
   */
  public static String formatCutPrefix(String backupPrefix, String cutName, long sequence) {
    return String.format(
        Locale.ROOT, "%s%s%s-%019d-", backupPrefix, CUT_NAME_PREFIX, cutName, sequence);
  }

  /** {@code cutKey} begins with {@link #CUTS_PREFIX}. */
  public static String getCutName(String cutKey) {
    return cutKey.substring(CUTS_PREFIX.length());
  }

  /** Returns whether {@code key}, of a shard, belongs to any cut. */
  public static boolean isCutKey(String key) {
    return key.contains("/" + CUT_NAME_PREFIX);
  }

  public static boolean isCutHeadKey(String key, String cutName) {
    return key.contains("/" + CUT_NAME_PREFIX + cutName + "-") && key.endsWith(HEAD_NAME);
  }

  /**
   * Returns whether {@code key}, of a shard, is a head of the cut {@code cutName} or a later one.
   */
  public static boolean isCutHeadKeySince(String key, String cutName) {
    int index = key.indexOf("/" + CUT_NAME_PREFIX);
    return index >= 0
        && key.endsWith(HEAD_NAME)
        && key.substring(index + 1 + CUT_NAME_PREFIX.length()).compareTo(cutName) > 0;
  }

  /** Returns the result of {@link #formatCutPrefix} for the head {@code headKey} of a cut. */
  public static String getCutPrefix(String headKey) {
    return headKey.substring(0, headKey.length() - HEAD_NAME.length());
  }

  public static String formatEntriesName(int partIndex) {
    return "entries-" + partIndex;
  }

  public static String formatHeadName(long timeMillis) {
    return String.format(Locale.ROOT, "%s-%019d", HEAD_NAME, timeMillis);
  }

  public static boolean isBackupKey(String key) {
    return key.startsWith(SHARDS_PREFIX)
        || key.startsWith(CONTROLLER_PREFIX)
        || key.startsWith(CUTS_PREFIX);
  }

  public static boolean isHeadKey(String key) {
    return key.contains("/" + HEAD_NAME);
  }

  /** Returns {@code key} up to its last slash. For a head, that is the prefix of its backup. */
  public static String getParentPrefix(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  /** Returns the shard of a key under {@link #SHARDS_PREFIX}, or null if it has another form. */
  public static @Nullable ShardDirectory parseDirectory(String key) {
    Matcher parts = SHARD_KEY.matcher(key);
    return parts.matches()
        ? new ShardDirectory(
            new ShardId(
                Math.clamp(Long.parseLong(parts.group(1)), 0, Integer.MAX_VALUE),
                Integer.parseInt(parts.group(3))),
            UUID.fromString(parts.group(2)),
            Integer.parseInt(parts.group(4)))
        : null;
  }
}
