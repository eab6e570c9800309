package io.onelog.tiering.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Reads the controller's latest backup and the heads of all shards, and plans a restore. It blocks.
 */
public final class RestorePlanner {
  /** A running cluster deletes a backup when it has written the next, and a read may be corrupt. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final Pattern CLUSTER_ID = Pattern.compile("[0-9a-f]+");

  /**
   * What the cluster will be restored to.
   *
   * @param shardsWithoutBackup the shards that start empty, as {@code STREAM/INDEX}
   */
  public record Report(
      BackupObject.RestorePlan plan, int shardCount, List<String> shardsWithoutBackup) {}

  @FunctionalInterface
  private interface Download<T> {
    T run() throws IOException;
  }

  private final BlockingStore store;

  public RestorePlanner(BlockingStore store) {
    this.store = store;
  }

  /**
   * Unless {@code isRehearsal}, it first fences the owner of the store, provided there is a backup.
   */
  public Report planRestore(boolean isRehearsal, long nowMillis) throws IOException {
    BackupObject.ControllerSnapshot controller = retry(this::readControllerSnapshot);
    int generation = retry(isRehearsal ? this::readLastGeneration : this::fenceOwner);
    if (!isRehearsal) {
      controller = retry(this::readControllerSnapshot);
    }
    ControllerStateMachine state = new ControllerStateMachine();
    state.restoreSnapshot(controller.snapshot());
    ClusterMetadata metadata = state.getMetadata();
    Map<ShardId, Long> logStartOffsets = new TreeMap<>();
    List<String> shardsWithoutBackup = new ArrayList<>();
    long timeMillis = controller.timeMillis();
    long greatestOffset = ControllerBackup.findGreatestOffset(controller.snapshot());
    int lastEpoch = 0;
    List<StreamInfo> streams = new ArrayList<>();
    for (StreamInfo stream :
        metadata.getStreams().stream().filter(StreamInfo::isBackedUp).toList()) {
      Map<Integer, BackupObject.ShardHead> heads = new TreeMap<>();
      for (int index = 0; index < stream.getShardCount(); index++) {
        ShardId shardId = new ShardId(stream.id(), index);
        BackupObject.ShardHead head =
            retry(() -> readLatestHead(requireNonNull(ShardDirectory.find(metadata, shardId))))
                .orElse(null);
        if (head == null) {
          shardsWithoutBackup.add(stream.name() + "/" + index);
        } else {
          heads.put(index, head);
          timeMillis = Math.min(timeMillis, head.timeMillis());
          greatestOffset = Math.max(greatestOffset, head.log().endOffset());
          lastEpoch = Math.max(lastEpoch, head.log().getLastEpoch());
          // An offset below the base stands for it, or for a group that waits for a parent shard.
          long startOffset = head.log().firstReadableOffset();
          logStartOffsets.put(
              shardId, startOffset > metadata.getBaseOffset(shardId) ? startOffset : 0);
        }
      }
      streams.add(UnsavedHandoffs.markAsPending(stream, heads::get));
    }
    RestorePoint point =
        new RestorePoint(
            metadata.getClusterId(),
            timeMillis,
            isRehearsal ? 0 : generation,
            OffsetGap.computeUnusedOffset(greatestOffset, nowMillis - timeMillis));
    // Each later owner may have backed up shards, with its own epochs, but not its controller.
    int skipCount = Math.max(1, generation - controller.ownerGeneration());
    return new Report(
        new BackupObject.RestorePlan(
            ControllerBackup.prepareSnapshot(
                controller.snapshot(), streams, logStartOffsets, lastEpoch),
            skipCount,
            point),
        logStartOffsets.size() + shardsWithoutBackup.size(),
        shardsWithoutBackup);
  }

  private BackupObject.ControllerSnapshot readControllerSnapshot() throws IOException {
    return readLatestObject(
            BackupObject.ControllerSnapshot.class, listKeys(BackupKeys.CONTROLLER_PREFIX))
        .orElseThrow(
            () ->
                new IOException(
                    "the object store has no backup under " + BackupKeys.CONTROLLER_PREFIX));
  }

  private int readLastGeneration() throws IOException {
    List<String> keys = listKeys(StoreKeys.OWNERS_PREFIX);
    return keys.isEmpty() ? 0 : StoreKeys.parseOwnerGeneration(keys.getLast());
  }

  /** Returns the generation of the fence, which the command on another node may have written. */
  private int fenceOwner() throws IOException {
    int generation = readLastGeneration();
    if (generation == 0 || !isFence(generation)) {
      store.putObject(
          StoreKeys.formatOwnerKey(++generation),
          List.of(StoreKeys.FENCE_OWNER.getBytes(UTF_8)),
          false);
      if (!isFence(generation)) {
        throw new IOException("a cluster has claimed " + StoreKeys.formatOwnerKey(generation));
      }
    }
    return generation;
  }

  private boolean isFence(int generation) throws IOException {
    String key = StoreKeys.formatOwnerKey(generation);
    String owner = new String(readObject(key), UTF_8);
    if (!owner.equals(StoreKeys.FENCE_OWNER) && !CLUSTER_ID.matcher(owner).matches()) {
      throw new IOException("expected a cluster id in " + key + ", got '" + owner + "'");
    }
    return owner.equals(StoreKeys.FENCE_OWNER);
  }

  private Optional<BackupObject.ShardHead> readLatestHead(ShardDirectory directory)
      throws IOException {
    return readLatestObject(
        BackupObject.ShardHead.class,
        listKeys(BackupKeys.formatShardPrefix(directory)).stream()
            .filter(BackupKeys::isHeadKey)
            .toList());
  }

  /** Passes over objects that are stored corrupt, as {@link HeadSearch} does. */
  private <T extends BackupObject> Optional<T> readLatestObject(Class<T> type, List<String> keys)
      throws IOException {
    for (String key : keys.reversed()) {
      byte[] bytes = readObject(key);
      if (BackupObject.isIntact(bytes) || !Arrays.equals(bytes, readObject(key))) {
        return Optional.of(BackupObject.decode(type, key, bytes));
      }
    }
    return Optional.empty();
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
