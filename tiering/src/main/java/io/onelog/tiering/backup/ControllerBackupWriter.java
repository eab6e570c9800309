package io.onelog.tiering.backup;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the state of this node's voter to the store. Every voter with a store does so, so the
 * backups do not depend on which of them leads. It runs on the main loop.
 */
public final class ControllerBackupWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerBackupWriter.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int LASTING_FAILURE_COUNT = 3;

  private final EventLoop loop;
  private final StoreClient client;
  private final MetadataClient metadata;
  private final Duration interval;
  private final Supplier<@Nullable ControllerStateMachine> states;

  private boolean isWriting;
  private long dueAtNanos = Long.MIN_VALUE;
  private int failureCount;
  private boolean isHistoryLatest;
  private volatile @Nullable String problem;

  /** {@code states} supplies null unless the voter is current. */
  public ControllerBackupWriter(
      EventLoop loop,
      StoreClient client,
      MetadataClient metadata,
      Duration interval,
      Supplier<@Nullable ControllerStateMachine> states) {
    this.loop = loop;
    this.client = client;
    this.metadata = metadata;
    this.interval = interval;
    this.states = states;
  }

  /** Returns why the last few backups have failed, or null. Thread-safe. */
  public @Nullable String getProblem() {
    return problem;
  }

  /** Returns whether a new backup or cut is known to get a greater key than any in the store. */
  public boolean isHistoryLatest() {
    return isHistoryLatest;
  }

  public void startBackupIfDue() {
    long startNanos = loop.getMonotonicNanos();
    if (isWriting || startNanos < dueAtNanos || !client.getMonitor().mayUpload()) {
      return;
    }
    ControllerStateMachine state = states.get();
    if (state == null || state.getMetadata().getSessionStream() == null) {
      problem = null;
      return;
    }
    isWriting = true;
    client.listAllKeys(
        BackupKeys.CONTROLLER_PREFIX,
        backupKeys ->
            client.listAllKeys(
                BackupKeys.CUTS_PREFIX,
                cutKeys ->
                    passBarrier(
                        Stream.concat(backupKeys.stream(), cutKeys.stream()).toList(), startNanos),
                this::onFailure),
        this::onFailure);
  }

  /** After the barrier, this voter has every state of its own history in {@code storedKeys}. */
  private void passBarrier(List<String> storedKeys, long startNanos) {
    long timeMillis = BackupObject.readBackupTime(loop.getClock());
    metadata.submit(
        new Command.Barrier(),
        result -> {
          if (result.isOk()) {
            writeBackupOnceApplied(
                storedKeys, metadata.getReceivedVersion(), startNanos, timeMillis);
          } else {
            isWriting = false;
          }
        });
  }

  /** The state at {@code version} has everything that was committed at {@code timeMillis}. */
  private void writeBackupOnceApplied(
      List<String> storedKeys, long version, long startNanos, long timeMillis) {
    ControllerStateMachine state = states.get();
    if (state == null || !client.getMonitor().mayUpload()) {
      isWriting = false;
      return;
    }
    if (state.getVersion() < version) {
      loop.schedule(
          POLL_INTERVAL, () -> writeBackupOnceApplied(storedKeys, version, startNanos, timeMillis));
      return;
    }
    int generation = client.getMonitor().getOwnerGeneration();
    int skipCount = state.getMetadata().getIdentifierSkips().size();
    isHistoryLatest =
        storedKeys.stream()
            .noneMatch(
                stored ->
                    BackupKeys.isAfterVersion(stored, generation, skipCount, state.getVersion()));
    if (!isHistoryLatest) {
      client.getMonitor().supersedeGeneration(generation);
      onFailure(new IOException("an abandoned history has later keys in generation=" + generation));
      return;
    }
    String key =
        BackupKeys.CONTROLLER_PREFIX
            + BackupKeys.formatSnapshotName(
                generation, skipCount, state.getVersion(), timeMillis, metadata.getNodeId());
    Supplier<byte[]> encoder = state.captureSnapshot();
    // A cluster version without cuts has abandoned the history of any that the store has.
    List<String> abandonedCutKeys =
        storedKeys.stream()
            .filter(stored -> stored.startsWith(BackupKeys.CUTS_PREFIX))
            .filter(
                _ ->
                    state.getMetadata().getMembership().upgrade().activeVersion()
                        < ClusterVersion.V4.getNumber())
            .toList();
    Runnable deleteEarlierBackups =
        () ->
            client.deleteSelectedObjects(
                BackupKeys.CONTROLLER_PREFIX,
                other -> other.compareTo(key) < 0,
                () ->
                    client.deleteObjects(
                        abandonedCutKeys, () -> onWritten(startNanos), this::onFailure),
                this::onFailure);
    client.compute(
        () -> new BackupObject.ControllerSnapshot(generation, timeMillis, encoder.get()).encode(),
        bytes ->
            client.putVerifiedObject(key, List.of(bytes), deleteEarlierBackups, this::onFailure),
        this::onFailure);
  }

  private void onWritten(long startNanos) {
    isWriting = false;
    dueAtNanos = startNanos + interval.toNanos();
    failureCount = 0;
    problem = null;
  }

  private void onFailure(IOException cause) {
    isWriting = false;
    // Another voter may delete this backup as obsolete before it is read back.
    if (++failureCount >= LASTING_FAILURE_COUNT) {
      if (problem == null) {
        LOGGER.warn("Cannot back up the controller: {}", cause.toString());
      }
      problem = "the controller's backup keeps failing: " + cause;
    }
  }
}
