package io.onelog.simulation.fault;

import io.onelog.metadata.Command;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TieringConfig;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The faults of the object store, and an operator who keeps little of each stream on the disks. */
public final class StoreFaults {
  private static final Duration CONFIGURATION_INTERVAL = Duration.ofSeconds(2);

  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final Set<String> disabledStreamNames = new HashSet<>();

  StoreFaults(RandomGenerator random, SimulatedCluster cluster) {
    this.random = random;
    this.cluster = cluster;
  }

  /** From now on, gives each stream with the default settings a short local retention. */
  public void shortenLocalRetention() {
    if (cluster.getObjectStore() != null) {
      cluster.getSimulator().schedule(CONFIGURATION_INTERVAL, this::shortenLocalRetention);
      cluster.getMetadata().getStreams().stream()
          .filter(stream -> stream.config().tieringOverride() == null)
          .forEach(stream -> configureStream(stream, true));
    }
  }

  /** Returns what was struck, or null if the cluster has no store. */
  @Nullable Object applyFault(Fault fault) {
    SimulatedObjectStore store = cluster.getObjectStore();
    List<StreamInfo> streams = cluster.getMetadata().getStreams();
    if (store == null || streams.isEmpty()) {
      return null;
    }
    switch (fault) {
      case STORE_OUTAGE -> store.setFaultProbability(SimulatedObjectStore.Fault.REFUSED, 1);
      case SLOW_STORE ->
          store.setMaxLatency(Duration.ofMillis(Draws.drawValue(random, 200, 2_000)));
      case STORE_ERRORS -> {
        List<SimulatedObjectStore.Fault> kinds =
            Stream.of(SimulatedObjectStore.Fault.values())
                .filter(_ -> Draws.drawChance(random, 40))
                .toList();
        kinds.forEach(
            kind -> store.setFaultProbability(kind, Draws.drawValue(random, 5, 30) / 100.0));
        return kinds;
      }
      default -> configureStream(Draws.drawElement(random, streams), Draws.drawChance(random, 70));
    }
    return "the object store";
  }

  /** Returns whether the stream {@code name} has had records that no backup holds. */
  public boolean hasDisabledTiering(String name) {
    return disabledStreamNames.contains(name);
  }

  public void repairStore() {
    SimulatedObjectStore store = cluster.getObjectStore();
    if (store != null) {
      store.clearFaults();
      store.setMaxLatency(Duration.ofMillis(10));
    }
  }

  private void configureStream(StreamInfo stream, boolean isEnabled) {
    if (!isEnabled) {
      disabledStreamNames.add(stream.name());
    }
    TieringConfig tiering =
        new TieringConfig(
            isEnabled,
            Draws.drawValue(random, 0, 0, 3_000, -1),
            Draws.drawValue(random, 0, 16 << 10, -1));
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes());
    if (stream.id() != StreamInfo.SESSION_STREAM_ID) {
      cluster
          .followRedirect(node)
          .submitCommand(
              new Command.UpdateStreamConfig(
                  stream.id(), stream.config(), stream.config().withTiering(tiering)),
              _ -> {});
    }
  }
}
