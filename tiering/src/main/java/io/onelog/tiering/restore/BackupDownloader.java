package io.onelog.tiering.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Copies the latest backups of the controller and of one node's shards into a data directory. Nodes
 * need not agree on the backups: those of a shard are prefixes of one log. It blocks.
 */
public final class BackupDownloader {
  /** A running cluster deletes a backup when it has written the next, and a read may be corrupt. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Four million a second, which is more than one shard can append. */
  private static final long MAX_OFFSETS_PER_MILLI = 4096;

  /** How far the source's clocks may have been ahead, or the source may go on running. */
  private static final Duration TIME_MARGIN = Duration.ofHours(1);

  /** Durably writes a file of the data directory. */
  @FunctionalInterface
  public interface FileSink {
    void writeFile(String path, byte[] contents) throws IOException;
  }

  /**
   * What the cluster will be restored to.
   *
   * @param shardsWithoutBackup the shards that start empty, as {@code STREAM/INDEX}
   */
  public record Report(
      RestorePoint point,
      List<Integer> storageNodeIds,
      int shardCount,
      List<String> shardsWithoutBackup) {}

  @FunctionalInterface
  private interface Download<T> {
    T run() throws IOException;
  }

  private final BlockingStore store;
  private final int nodeId;
  private final FileSink sink;

  public BackupDownloader(BlockingStore store, int nodeId, FileSink sink) {
    this.store = store;
    this.nodeId = nodeId;
    this.sink = sink;
  }

  /**
   * Unless {@code isRehearsal}, it first fences the owner of the store, provided there is a backup.
   */
  public Report downloadBackup(boolean isRehearsal, long nowMillis) throws IOException {
    BackupObject.ControllerSnapshot controller = retry(this::readControllerSnapshot);
    int generation = isRehearsal ? readLastGeneration() : retry(this::fenceOwner);
    if (!isRehearsal) {
      controller = retry(this::readControllerSnapshot);
    }
    ControllerStateMachine state = new ControllerStateMachine();
    state.restoreSnapshot(controller.snapshot());
    ClusterMetadata metadata = state.getMetadata();
    Map<ShardId, ShardInfo> shards = new TreeMap<>();
    metadata.forEachShard(shards::put);
    long timeMillis = controller.timeMillis();
    List<String> shardsWithoutBackup = new ArrayList<>();
    for (Map.Entry<ShardId, ShardInfo> shard : shards.entrySet()) {
      ShardId shardId = shard.getKey();
      ShardDirectory directory = requireNonNull(ShardDirectory.find(metadata, shardId));
      boolean isReplica = shard.getValue().getTargetReplicas().contains(nodeId);
      OptionalLong shardTime = retry(() -> downloadShard(directory, isReplica));
      if (shardTime.isPresent()) {
        timeMillis = Math.min(timeMillis, shardTime.getAsLong());
      } else {
        shardsWithoutBackup.add(
            requireNonNull(metadata.getStoredStream(shardId.streamId())).name()
                + "/"
                + shardId.index());
      }
    }
    RestorePoint point =
        new RestorePoint(
            metadata.getClusterId(),
            timeMillis,
            isRehearsal ? 0 : generation,
            (Math.max(0, nowMillis - timeMillis) + TIME_MARGIN.toMillis()) * MAX_OFFSETS_PER_MILLI);
    // Each later owner may have backed up shards, with its own epochs, but not its controller.
    int skipCount = Math.max(1, generation - controller.ownerGeneration());
    sink.writeFile(
        RestoreFiles.PLAN_PATH,
        new BackupObject.RestorePlan(controller.snapshot(), skipCount, point).encode());
    return new Report(
        point, ControllerBackup.listStorageNodeIds(metadata), shards.size(), shardsWithoutBackup);
  }

  private BackupObject.ControllerSnapshot readControllerSnapshot() throws IOException {
    List<String> keys = listKeys(BackupKeys.CONTROLLER_PREFIX);
    if (keys.isEmpty()) {
      throw new IOException("the object store has no backup under " + BackupKeys.CONTROLLER_PREFIX);
    }
    return BackupObject.decode(
        BackupObject.ControllerSnapshot.class, keys.getLast(), readObject(keys.getLast()));
  }

  private int readLastGeneration() throws IOException {
    List<String> keys = listKeys(StoreKeys.OWNERS_PREFIX);
    return keys.isEmpty() ? 0 : StoreKeys.parseOwnerGeneration(keys.getLast());
  }

  /** Returns the generation of the fence, which the command on another node may have written. */
  private int fenceOwner() throws IOException {
    byte[] fence = StoreKeys.FENCE_OWNER.getBytes(UTF_8);
    int generation = readLastGeneration();
    if (generation > 0 && Arrays.equals(readObject(StoreKeys.formatOwnerKey(generation)), fence)) {
      return generation;
    }
    store.putObject(StoreKeys.formatOwnerKey(generation + 1), List.of(fence), false);
    return generation + 1;
  }

  /** Returns the time of the shard's latest backup, whose files only a replica gets. */
  private OptionalLong downloadShard(ShardDirectory directory, boolean isReplica)
      throws IOException {
    List<String> headKeys =
        listKeys(BackupKeys.formatShardPrefix(directory)).stream()
            .filter(key -> key.contains("/" + BackupKeys.HEAD_NAME))
            .toList();
    if (headKeys.isEmpty()) {
      return OptionalLong.empty();
    }
    String headKey = headKeys.getLast();
    BackupObject.ShardHead head =
        BackupObject.decode(BackupObject.ShardHead.class, headKey, readObject(headKey));
    if (isReplica) {
      String prefix = headKey.substring(0, headKey.lastIndexOf('/') + 1);
      copyPart(prefix, head, BackupKeys.SNAPSHOT_NAME);
      for (int index = 0; index < head.partCount(); index++) {
        copyPart(prefix, head, BackupKeys.formatEntriesName(index));
      }
      sink.writeFile(RestoreFiles.formatPath(head.logId(), BackupKeys.HEAD_NAME), head.encode());
    }
    return OptionalLong.of(head.timeMillis());
  }

  private void copyPart(String prefix, BackupObject.ShardHead head, String name)
      throws IOException {
    byte[] bytes = readObject(prefix + name);
    var _ = BackupObject.decode(BackupObject.Part.class, prefix + name, bytes);
    sink.writeFile(RestoreFiles.formatPath(head.logId(), name), bytes);
  }

  private byte[] readObject(String key) throws IOException {
    return store.getObject(key, 0, ObjectStore.TO_END);
  }

  private List<String> listKeys(String prefix) throws IOException {
    List<String> keys = new ArrayList<>();
    List<String> page;
    do {
      page =
          store.listKeys(prefix, keys.isEmpty() ? "" : keys.getLast(), ObjectStore.MAX_KEY_COUNT);
      keys.addAll(page);
    } while (page.size() == ObjectStore.MAX_KEY_COUNT);
    return keys;
  }

  private static <T> T retry(Download<T> download) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return download.run();
      } catch (IOException failure) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }
}
