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
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads a backup of the controller and the heads of all shards, and plans a restore. It blocks. */
public final class RestorePlanner {
  /** A running cluster deletes a backup when it has written the next, and a read may be corrupt. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final Pattern CLUSTER_ID = Pattern.compile("[0-9a-f]+");

  /**
   * What the cluster will be restored to.
   *
   * @param shardsWithoutBackup the shards that start empty, as {@code STREAM/INDEX}
   * @param latestTimeMillis the time of the oldest backup that {@link Selection#LATEST} would
   *     restore
   * @param latestShardTimes the time of each shard's latest backup, by {@code STREAM/INDEX}
   */
  public record Report(
      BackupObject.RestorePlan plan,
      int shardCount,
      List<String> shardsWithoutBackup,
      long latestTimeMillis,
      Map<String, Long> latestShardTimes) {}

  /** Which backups are restored. */
  public enum Selection {
    /** The state of one instant. It does not advance while any shard is unavailable. */
    CUT,
    /**
     * The latest backup of each shard and of the controller. One may depend on what another lacks.
     */
    LATEST
  }

  /** {@code latestTimeMillis} is that of the controller's latest backup, in a cut or not. */
  private record ControllerPart(
      BackupObject.ControllerSnapshot snapshot, String cutName, long latestTimeMillis) {}

  @FunctionalInterface
  private interface Decoder<T> {
    T decode(String key, byte[] bytes) throws IOException;
  }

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
   * A store without a cut of the latest history gives the latest backups.
   */
  public Report planRestore(boolean isRehearsal, Selection selection, long nowMillis)
      throws IOException {
    retry(() -> readControllerPart(selection));
    int generation = retry(isRehearsal ? this::readLastGeneration : this::fenceOwner);
    return retry(
        () -> createReport(readControllerPart(selection), generation, isRehearsal, nowMillis));
  }

  private Report createReport(
      ControllerPart part, int generation, boolean isRehearsal, long nowMillis) throws IOException {
    BackupObject.ControllerSnapshot controller = part.snapshot();
    boolean isCut = !part.cutName().isEmpty();
    ClusterMetadata metadata = decodeMetadata(controller);
    Map<ShardId, Long> logStartOffsets = new TreeMap<>();
    List<String> shardsWithoutBackup = new ArrayList<>();
    Map<String, Long> latestShardTimes = new TreeMap<>();
    long timeMillis = controller.timeMillis();
    long latestTimeMillis = part.latestTimeMillis();
    long greatestOffset = ControllerBackup.findGreatestOffset(controller.snapshot());
    int lastEpoch = 0;
    List<StreamInfo> streams = new ArrayList<>();
    for (StreamInfo stream :
        metadata.getStreams().stream()
            .filter(isCut ? StreamInfo::isInCuts : StreamInfo::isBackedUp)
            .toList()) {
      Map<Integer, BackupObject.ShardHead> heads = new TreeMap<>();
      boolean hasWholeCut = isCut;
      for (int index = 0; index < stream.getShardCount(); index++) {
        ShardId shardId = new ShardId(stream.id(), index);
        ShardDirectory directory = requireNonNull(ShardDirectory.find(metadata, shardId));
        HeadSearch.Result latest =
            retry(() -> readLatestHead(directory, BackupKeys::isHeadKey)).orElse(null);
        HeadSearch.Result restored = isCut ? readCutHead(directory, part.cutName()) : latest;
        if (restored == null) {
          shardsWithoutBackup.add(stream.name() + "/" + index);
          continue;
        }
        heads.put(index, restored.head());
        if (restored.cut() == null || restored.cut().isLocal()) {
          timeMillis = Math.min(timeMillis, restored.head().getCompleteTimeMillis());
        }
        // The source has used the offsets and epochs of both.
        for (HeadSearch.Result head :
            latest == null ? List.of(restored) : List.of(restored, latest)) {
          greatestOffset = Math.max(greatestOffset, head.getEndOffset());
          lastEpoch = Math.max(lastEpoch, head.head().log().getLastEpoch());
        }
        long shardTimeMillis = (latest == null ? restored : latest).head().timeMillis();
        latestShardTimes.put(stream.name() + "/" + index, shardTimeMillis);
        latestTimeMillis = Math.min(latestTimeMillis, shardTimeMillis);
        hasWholeCut &= restored.cut() != null && !restored.cut().isLocal();
        // An offset below the base stands for it, or for a group that waits for a parent shard.
        BackupObject.LogExtent log = restored.head().log();
        logStartOffsets.put(
            shardId,
            log.hasDeletedRecords(metadata.getBaseOffset(shardId), stream.gaps())
                ? log.firstReadableOffset()
                : 0);
      }
      // A child may learn of its hand-off after the cut, which has its entries all the same.
      streams.add(hasWholeCut ? stream : UnsavedHandoffs.markAsPending(stream, heads::get));
    }

    RestorePoint point =
        new RestorePoint(
            metadata.getClusterId(),
            timeMillis,
            isRehearsal ? 0 : generation,
            OffsetGap.computeUnusedOffset(greatestOffset, nowMillis - timeMillis),
            part.cutName());
    // Each later owner may have backed up shards, with its own epochs, but not its controller.
    int skipCount = Math.max(1, generation - controller.ownerGeneration());
    return new Report(
        new BackupObject.RestorePlan(
            ControllerBackup.prepareSnapshot(
                controller.snapshot(), streams, logStartOffsets, lastEpoch, isCut),
            skipCount,
            point),
        logStartOffsets.size() + shardsWithoutBackup.size(),
        shardsWithoutBackup,
        latestTimeMillis,
        latestShardTimes);
  }

  private ControllerPart readControllerPart(Selection selection) throws IOException {
    Decoder<ControllerPart> decoder =
        (key, bytes) -> {
          BackupObject.ControllerSnapshot snapshot =
              BackupObject.decode(BackupObject.ControllerSnapshot.class, key, bytes);
          return new ControllerPart(
              snapshot,
              key.startsWith(BackupKeys.CUTS_PREFIX) ? BackupKeys.getCutName(key) : "",
              snapshot.timeMillis());
        };
    Optional<ControllerPart> latest =
        retry(() -> readLatestObject(listKeys(BackupKeys.CONTROLLER_PREFIX), decoder));
    Optional<ControllerPart> cut =
        selection == Selection.CUT
            ? retry(() -> readLatestObject(listKeys(BackupKeys.CUTS_PREFIX), decoder))
            : Optional.empty();
    return cut.filter(part -> latest.isEmpty() || !isAbandoned(part, latest.get()))
        .map(
            part ->
                new ControllerPart(
                    part.snapshot(), part.cutName(), latest.orElse(part).latestTimeMillis()))
        .or(() -> latest)
        .orElseThrow(
            () ->
                new IOException(
                    "the object store has no backup under " + BackupKeys.CONTROLLER_PREFIX));
  }

  /** Returns whether a restore or an accepted loss may have given up the history of {@code cut}. */
  private static boolean isAbandoned(ControllerPart cut, ControllerPart latest) {
    ClusterMetadata metadata = decodeMetadata(latest.snapshot());
    RestorePoint point = metadata.getRestorePoint();
    int order =
        Integer.compare(latest.snapshot().ownerGeneration(), cut.snapshot().ownerGeneration());
    boolean isLaterHistory =
        order == 0
            ? metadata.getIdentifierSkips().size()
                > decodeMetadata(cut.snapshot()).getIdentifierSkips().size()
            : order > 0;
    return isLaterHistory && (point == null || !point.cutName().equals(cut.cutName()));
  }

  private static ClusterMetadata decodeMetadata(BackupObject.ControllerSnapshot controller) {
    ControllerStateMachine state = new ControllerStateMachine();
    state.restoreSnapshot(controller.snapshot());
    return state.getMetadata();
  }

  private HeadSearch.Result readCutHead(ShardDirectory directory, String cutName)
      throws IOException {
    return retry(() -> readLatestHead(directory, key -> BackupKeys.isCutHeadKey(key, cutName)))
        .orElseThrow(
            () ->
                new IOException(
                    "%s lacks its part of cutName=%s; --latest restores the latest backups instead"
                        .formatted(BackupKeys.formatShardPrefix(directory), cutName)));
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

  private Optional<HeadSearch.Result> readLatestHead(
      ShardDirectory directory, Predicate<String> isHeadKey) throws IOException {
    return readLatestObject(
        listKeys(BackupKeys.formatShardPrefix(directory)).stream().filter(isHeadKey).toList(),
        HeadSearch.Result::decode);
  }

  /** Passes over objects that are stored corrupt, as {@link HeadSearch} does. */
  private <T> Optional<T> readLatestObject(List<String> keys, Decoder<T> decoder)
      throws IOException {
    for (String key : keys.reversed()) {
      byte[] bytes = readObject(key);
      if (BackupObject.isIntact(bytes) || !Arrays.equals(bytes, readObject(key))) {
        return Optional.of(decoder.decode(key, bytes));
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
