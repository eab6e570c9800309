package io.onelog.metadata.service;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.UpgradeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks the data directory with the cluster's target version, and then tells the controller. */
final class VersionPreparer {
  private static final Logger LOG = LoggerFactory.getLogger(VersionPreparer.class);

  private final VersionGate gate;
  private final MetadataClient client;
  private final @Nullable FileSystem fileSystem;
  private final CoalescingTimer retryTimer;
  private @Nullable IoExecutor executor;
  private int markedVersion;
  private boolean isBusy;
  private boolean hasLoggedFailure;

  /** {@code fileSystem} is null on a node that has no data directory. */
  VersionPreparer(
      Environment environment,
      MetadataConfig config,
      MetadataClient client,
      @Nullable FileSystem fileSystem) {
    this.gate = environment.getVersionGate();
    this.client = client;
    this.fileSystem = fileSystem;
    this.retryTimer =
        new CoalescingTimer(environment.loop(), config.retryInterval(), this::advancePreparation);
  }

  /** Reads the marker, which blocks. It throws if this build must not open the directory. */
  void start() {
    try {
      if (fileSystem != null) {
        setMarkedVersion(VersionMarker.readSupportedVersion(fileSystem, gate));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    client.addListener(_ -> advancePreparation());
  }

  private void advancePreparation() {
    UpgradeState upgrade = client.getMetadata().getMembership().upgrade();
    if (fileSystem == null) {
      setMarkedVersion(upgrade.targetVersion());
    }
    if (isBusy) {
      return;
    }
    if (fileSystem != null && markedVersion < upgrade.targetVersion()) {
      writeMarker(fileSystem, markedVersion, upgrade.targetVersion());
    } else if (upgrade.isWaitingFor(client.getNodeId())) {
      isBusy = true;
      client.submit(new Command.ReportVersionPrepared(upgrade.targetVersion()), _ -> finishStep());
    }
  }

  private void writeMarker(FileSystem directory, int previousVersion, int version) {
    isBusy = true;
    if (executor == null) {
      executor = directory.createExecutor("cluster-version");
    }
    executor.submit(
        () -> {
          VersionMarker.writeVersion(directory, previousVersion, version);
          return version;
        },
        written -> {
          setMarkedVersion(written);
          finishStep();
        },
        failure -> {
          if (!hasLoggedFailure) {
            hasLoggedFailure = true;
            LOG.warn(
                "Cannot mark cluster version {}, and will retry: {}", version, failure.toString());
          }
          finishStep();
        });
  }

  private void setMarkedVersion(int version) {
    markedVersion = version;
    if (version != VersionMarker.NO_VERSION) {
      gate.markPrepared(ClusterVersion.of(version));
    }
  }

  private void finishStep() {
    isBusy = false;
    retryTimer.request();
  }
}
