package io.onelog.systemtests.fault;

import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.check.HistoryChecker;
import io.onelog.systemtests.fault.check.Violations;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.FaultStarted;
import io.onelog.systemtests.fault.history.Event.Stalled;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.load.ClientTimeouts;
import io.onelog.systemtests.fault.load.ClusterSecurity;
import io.onelog.systemtests.fault.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;

/** One run: the load, the faults, a final read of the log, and the check of the history. */
record FaultRun(
    String bootstrapServers,
    List<HostPort> gateways,
    ClusterSecurity security,
    ClientTimeouts timeouts,
    int deviceCount,
    long seed) {
  /**
   * Tuning under which the write-ahead log wraps, segments close, snapshots are taken and
   * unprotected groups expire within seconds.
   */
  static final Map<String, String> SMALL_FILES =
      Map.of(
          "ONELOG_TUNING_STORAGE_WAL_BYTES",
          "16MiB",
          "ONELOG_TUNING_STORAGE_SEGMENT_BYTES",
          "256KiB",
          "ONELOG_TUNING_REPLICATION_LIMITS_SNAPSHOT_INTERVAL_BYTES",
          "128KiB",
          "ONELOG_TUNING_METADATA_GROUP_RETENTION",
          "10s",
          "ONELOG_TUNING_METADATA_GROUP_PROTECTION_AGE",
          "0ms",
          "ONELOG_TUNING_RAFT_SNAPSHOT_INTERVAL_ENTRIES",
          "256");

  /** Paho logs each PUBCOMP. The reference keeps the level from being collected. */
  private static final Logger PAHO_LOGGER = Logger.getLogger("org.eclipse.paho");

  /** Returns once all faults are over. */
  interface Schedule {
    void injectFaults(Load load, History history) throws Exception;
  }

  static FaultRun createLocal(
      LocalCluster cluster, ClientTimeouts timeouts, int deviceCount, long seed)
      throws IOException {
    return new FaultRun(
        cluster.hasSites() ? cluster.getBootstrapServers("a") : cluster.getBootstrapServers(),
        cluster.getNodes().stream().map(ClusterNode::getMqttAddress).toList(),
        cluster.getCredentials() == null
            ? null
            : new ClusterSecurity(
                cluster.getCredentials(),
                cluster.getNodes().stream().map(ClusterNode::getHttpAddress).toList()),
        timeouts,
        deviceCount,
        seed);
  }

  /**
   * Runs {@code schedule} under load, and writes {@code history.txt.gz} to {@code outputDirectory}.
   */
  Violations execute(Schedule schedule, Path outputDirectory) throws Exception {
    PAHO_LOGGER.setLevel(Level.OFF);
    History history = new History();
    history.addListener(
        event -> {
          if (event instanceof FaultStarted || event instanceof Stalled) {
            System.out.println(Instant.now() + " " + event);
          }
        });
    Load load = new Load(bootstrapServers, security, timeouts, history);
    try (load) {
      load.start(gateways, deviceCount, seed);
      schedule.injectFaults(load, history);
      load.drain();
      load.scanEvents();
    } catch (RuntimeException | AssertionError e) {
      history.record(new Stalled(e.toString()));
    }
    try {
      load.scanLog(Event.FINAL_READER);
    } catch (RuntimeException e) {
      history.record(new Stalled("the final read failed with " + e));
    }
    history.writeTo(outputDirectory.resolve("history.txt.gz"));
    List<Entry> entries = history.getEntries();
    System.out.println(
        "Events: "
            + entries.stream()
                .collect(
                    Collectors.groupingBy(
                        entry -> entry.event().getClass().getSimpleName(),
                        TreeMap::new,
                        Collectors.counting())));
    return HistoryChecker.checkHistory(entries);
  }
}
