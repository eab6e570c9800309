package io.onelog.tiering.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.RestorePoint;
import io.onelog.tiering.layout.StoreKeys;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically checks that the store answers, that this cluster owns it, that all storage nodes see
 * the same one, and that no copy of this node uses it. It runs on the main loop, and its public
 * methods are thread-safe.
 *
 * <p>A cluster that was started from copies of the disks has the owner's id. Two processes of one
 * node keep overwriting each other's marker, so neither deletes, and the later one never uploads. A
 * node whose own original is stopped notices that in the markers of its peers, which count writes.
 */
public final class StoreMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMonitor.class);

  /** The consecutive checks after which a marker counts as unchanged, or a problem as lasting. */
  private static final int STABLE_CHECK_COUNT = 3;

  /** A peer's marker, and the consecutive checks that have read it. */
  private record PeerMarker(String text, int checkCount) {}

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final ObjectStore store;
  private final MetadataView view;
  private final OwnerFile ownerFile;
  private final int nodeId;
  private final long processToken;

  /** By node id. A node may restart with another store, so each incarnation is verified. */
  private final Map<Integer, Long> verifiedIncarnations = new HashMap<>();

  /** By node id. An entry is final once it has {@link #STABLE_CHECK_COUNT} checks. */
  private final Map<Integer, PeerMarker> peerMarkers = new HashMap<>();

  private long checkedIncarnation;
  private long markerWriteCount;
  private boolean isChecking;
  private boolean isOwned;
  private boolean wasExclusive;
  private boolean hasWrittenMarker;
  private int unchangedCheckCount;
  private int failedCheckCount;
  private int skippedCheckCount;
  private volatile @Nullable String ownerKey;
  private volatile boolean isReadable;
  private volatile boolean mayUpload;
  private volatile boolean mayDelete;
  private volatile @Nullable String problem;

  public StoreMonitor(
      Environment environment,
      ObjectStore store,
      MetadataView view,
      FileSystem fileSystem,
      int nodeId) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.store = store;
    this.view = view;
    this.ownerFile = new OwnerFile(fileSystem);
    this.nodeId = nodeId;
    this.processToken = loop.getRandom().nextLong();
  }

  /** Without this call, the node only reads. */
  public void start(Duration checkInterval) {
    loop.schedulePeriodic(checkInterval, this::startCheck);
    view.addListener(
        image -> {
          updatePermissions();
          // The other nodes upload nothing until they find the marker of this incarnation.
          if (!isChecking && image.getIncarnation(nodeId) != checkedIncarnation) {
            startCheck();
          }
        });
  }

  /**
   * Returns whether a replica may rely on the uploaded objects. Unlike {@link #mayUpload}, that
   * holds while a restarted node awaits its verification, which is when it catches up.
   */
  public boolean isReadable() {
    return isReadable;
  }

  public boolean mayUpload() {
    return mayUpload;
  }

  public boolean mayDelete() {
    return mayDelete;
  }

  /** Returns the generation in which this cluster owns the store. Requires {@link #mayUpload}. */
  public int getOwnerGeneration() {
    return StoreKeys.parseOwnerGeneration(requireNonNull(ownerKey));
  }

  /** Returns a random number that identifies this process. */
  public long getProcessToken() {
    return processToken;
  }

  /** Returns why the last few checks have failed, or null. */
  public @Nullable String getProblem() {
    return problem;
  }

  /**
   * Succeeds if the store still names this cluster as its owner. After a write, that also proves
   * that it has not gone to the empty mount point of a directory.
   */
  public void confirmOwnership(
      Executor executor, Runnable onConfirmed, Consumer<IOException> onFailure) {
    String expectedKey = ownerKey;
    store.listKeys(
        StoreKeys.OWNERS_PREFIX,
        "",
        ObjectStore.MAX_KEY_COUNT,
        executor,
        keys -> {
          if (!keys.isEmpty() && keys.getLast().equals(expectedKey)) {
            onConfirmed.run();
          } else {
            onFailure.accept(new IOException("the last owner of the store is not " + expectedKey));
          }
        },
        onFailure);
  }

  /**
   * Claims the generation after {@code generation}, in which the store has backups of a history
   * that this cluster has abandoned. All later backups then have greater keys than those.
   */
  public void supersedeGeneration(int generation) {
    loop.execute(
        () -> {
          if (mayDelete && getOwnerGeneration() == generation) {
            store.putObjectIfAbsent(
                StoreKeys.formatOwnerKey(generation + 1),
                view.getMetadata().getClusterId().getBytes(UTF_8),
                loop::execute,
                () ->
                    LOGGER.warn(
                        "The store has backups from after the state that this cluster continues, so later backups get generation={}",
                        generation + 1),
                _ -> {});
          }
        });
  }

  private void startCheck() {
    if (isChecking) {
      if (++skippedCheckCount >= STABLE_CHECK_COUNT) {
        recordResult(false, "the store does not answer");
      }
    } else if (versionGate.isActive(ClusterVersion.V3)
        && view.getMetadata().getIncarnation(nodeId) != 0) {
      isChecking = true;
      skippedCheckCount = 0;
      checkedIncarnation = view.getMetadata().getIncarnation(nodeId);
      listOwners();
    }
  }

  private void listOwners() {
    store.listKeys(
        StoreKeys.OWNERS_PREFIX,
        "",
        ObjectStore.MAX_KEY_COUNT,
        loop::execute,
        this::onOwnersListed,
        this::failCheck);
  }

  private void onOwnersListed(List<String> keys) {
    RestorePoint point = view.getMetadata().getRestorePoint();
    if (keys.isEmpty() && ownerKey != null) {
      failCheck(describeLostKey(ownerKey));
    } else if (keys.isEmpty() && point == null) {
      createUnlessLost(StoreKeys.formatOwnerKey(1), () -> claimGeneration(1));
    } else if (keys.isEmpty()) {
      failCheck("the store has no owner, so this cluster was restored from another one");
    } else if (point != null
        && keys.getLast().equals(StoreKeys.formatOwnerKey(point.fenceGeneration()))) {
      claimGeneration(point.fenceGeneration() + 1);
    } else if (keys.getLast().equals(ownerKey)) {
      checkOwnMarker();
    } else {
      readOwner(keys.getLast());
    }
  }

  /** Runs {@code creation} for the absent {@code key}, unless this node has used a store before. */
  private void createUnlessLost(String key, Runnable creation) {
    ownerFile.checkExistence(
        exists -> {
          if (exists) {
            failCheck(describeLostKey(key));
          } else {
            creation.run();
          }
        },
        this::failCheck);
  }

  private void claimGeneration(int generation) {
    String key = StoreKeys.formatOwnerKey(generation);
    store.putObjectIfAbsent(
        key,
        view.getMetadata().getClusterId().getBytes(UTF_8),
        loop::execute,
        () -> readOwner(key),
        this::failCheck);
  }

  private void readOwner(String key) {
    readText(
        key,
        ownerId -> {
          if (ownerId.equals(view.getMetadata().getClusterId())) {
            ownerKey = key;
            checkOwnMarker();
          } else if (ownerId.equals(StoreKeys.FENCE_OWNER)) {
            failCheck(
                "`onelog restore` has taken the store for a new cluster; stop the previous one");
          } else {
            failCheck(
                "the store belongs to cluster '" + ownerId + "'; give each cluster its own prefix");
          }
        });
  }

  private void checkOwnMarker() {
    ClusterMetadata metadata = view.getMetadata();
    String key = StoreKeys.formatNodeKey(metadata.getClusterId(), nodeId);
    String expected = metadata.getIncarnation(nodeId) + " " + processToken + " ";
    readText(
        key,
        marker -> {
          if (marker.startsWith(expected)) {
            unchangedCheckCount = Math.min(STABLE_CHECK_COUNT, unchangedCheckCount + 1);
            wasExclusive |= unchangedCheckCount == STABLE_CHECK_COUNT;
            ownerFile.createIfAbsent(requireNonNull(ownerKey));
            verifyNodes(listUnverifiedNodeIds().iterator(), null);
          } else {
            // An earlier process, or this one in an earlier incarnation, is no copy.
            boolean isOverwritten = hasWrittenMarker && !marker.contains(" " + processToken + " ");
            unchangedCheckCount = 0;
            updatePermissions();
            if (marker.isEmpty()) {
              createUnlessLost(key, () -> writeMarker(key, expected, isOverwritten));
            } else {
              writeMarker(key, expected, isOverwritten);
            }
          }
        });
  }

  private void writeMarker(String key, String prefix, boolean isOverwritten) {
    store.putObject(
        key,
        List.of((prefix + ++markerWriteCount).getBytes(UTF_8)),
        loop::execute,
        () -> {
          hasWrittenMarker = true;
          endCheck(true, isOverwritten ? describeChangingMarker(key) : null);
        },
        this::failCheck);
  }

  private static String describeLostKey(String key) {
    return "the store has lost " + key + "; it was emptied, or is no longer mounted";
  }

  private static String describeChangingMarker(String key) {
    return key + " keeps changing; a copy of this cluster needs object_store.read_only";
  }

  /** {@code changedKey} is a peer's marker that this check has found changed, or null. */
  private void verifyNodes(Iterator<Integer> nodeIds, @Nullable String changedKey) {
    if (!nodeIds.hasNext()) {
      endCheck(
          true, changedKey == null ? describeAbsentMarkers() : describeChangingMarker(changedKey));
      return;
    }
    int peerId = nodeIds.next();
    String key = StoreKeys.formatNodeKey(view.getMetadata().getClusterId(), peerId);
    readText(
        key,
        marker -> {
          long incarnation = view.getMetadata().getIncarnation(peerId);
          if (marker.startsWith(incarnation + " ")) {
            verifiedIncarnations.put(peerId, incarnation);
          }
          verifyNodes(nodeIds, recordPeerMarker(peerId, marker) ? key : changedKey);
        });
  }

  /** Returns whether the marker has changed before it became stable. */
  private boolean recordPeerMarker(int peerId, String marker) {
    PeerMarker previous = peerMarkers.get(peerId);
    if (isPeerStable(peerId) || marker.isEmpty()) {
      return false;
    }
    int earlierCount =
        previous != null && previous.text().equals(marker) ? previous.checkCount() : 0;
    peerMarkers.put(peerId, new PeerMarker(marker, earlierCount + 1));
    return previous != null && earlierCount == 0;
  }

  private boolean isPeerStable(int peerId) {
    PeerMarker marker = peerMarkers.get(peerId);
    return marker != null && marker.checkCount() == STABLE_CHECK_COUNT;
  }

  private boolean hasCurrentMarker(int peerId) {
    return view.getMetadata().getIncarnation(peerId)
        == verifiedIncarnations.getOrDefault(peerId, 0L);
  }

  private @Nullable String describeAbsentMarkers() {
    List<Integer> nodeIds =
        listUnverifiedNodeIds().stream().filter(id -> !hasCurrentMarker(id)).toList();
    return nodeIds.isEmpty()
        ? null
        : "nodes " + nodeIds + " have not written to this store; all storage nodes must share one";
  }

  private List<Integer> listUnverifiedNodeIds() {
    return view.getMetadata().getLiveNodes(NodeRole.STORAGE).stream()
        .map(NodeInfo::id)
        .filter(id -> id != nodeId && !(hasCurrentMarker(id) && isPeerStable(id)))
        .toList();
  }

  /** An absent object reads as empty. */
  private void readText(String key, Consumer<String> callback) {
    store.getObject(
        key,
        0,
        ObjectStore.TO_END,
        loop::execute,
        bytes -> callback.accept(new String(bytes, UTF_8)),
        failure -> {
          if (failure instanceof NoSuchFileException) {
            callback.accept("");
          } else {
            failCheck(failure);
          }
        });
  }

  private void failCheck(IOException failure) {
    failCheck(failure.toString());
  }

  private void failCheck(String reason) {
    endCheck(false, reason);
  }

  private void endCheck(boolean isStoreOwned, @Nullable String reason) {
    isChecking = false;
    recordResult(isStoreOwned, reason);
  }

  private void recordResult(boolean isStoreOwned, @Nullable String reason) {
    isOwned = isStoreOwned;
    failedCheckCount = reason == null ? 0 : Math.min(STABLE_CHECK_COUNT, failedCheckCount + 1);
    String lastingProblem = failedCheckCount == STABLE_CHECK_COUNT ? reason : null;
    if (lastingProblem != null && problem == null) {
      LOGGER.warn("The object store is unusable, so records stay on the disks: {}", lastingProblem);
    } else if (lastingProblem == null && problem != null) {
      LOGGER.info("The object store is usable again");
    }
    problem = lastingProblem;
    updatePermissions();
  }

  private void updatePermissions() {
    mayUpload = isOwned && wasExclusive && listUnverifiedNodeIds().isEmpty();
    isReadable = mayUpload || (isOwned && wasExclusive && problem == null);
    mayDelete = mayUpload && unchangedCheckCount == STABLE_CHECK_COUNT;
  }
}
