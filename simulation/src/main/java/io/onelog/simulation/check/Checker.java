package io.onelog.simulation.check;

import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.Violation;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one promise against the history. */
public abstract class Checker {
  private final String name;

  Checker(String name) {
    this.name = name;
  }

  /** Returns one checker for each promise, and those that go with them. */
  public static List<Checker> createAll(
      History history, SimulatedCluster cluster, NodeQueries queries, Coverage coverage) {
    return List.of(
        new ProtocolChecker(),
        new ConvergenceChecker(history, cluster),
        new DurabilityChecker(history, cluster, coverage),
        new OrderChecker(history, cluster.getShape().hasRetention()),
        new ConnectionOrderChecker(history),
        new ExactlyOnceChecker(history),
        new Qos2ExpiryChecker(),
        new SubscriptionStartChecker(),
        new ResumptionChecker(history),
        new SessionLifetimeChecker(cluster, coverage),
        new PresenceChecker(cluster, coverage),
        new OutcomeChecker(history, cluster, coverage),
        new SensorOutcomeChecker(cluster, coverage),
        new TransactionChecker(cluster, queries, coverage),
        new SavedGroupChecker(),
        new DeletionChecker(cluster, coverage),
        new QuorumChecker(history, coverage),
        new CredentialChecker(coverage),
        new NodeLossChecker(history),
        new RetainedChecker(history),
        new TimeChecker(history, cluster, coverage),
        new AgeChecker(history, cluster, coverage),
        new TieringChecker(cluster, coverage),
        new BackupChecker(cluster, coverage),
        new HistoryReadChecker(history, cluster, queries, coverage),
        new SessionListingChecker(cluster, queries, coverage),
        new MemoryChecker(cluster, coverage),
        new UpgradeChecker(cluster),
        new NodePrivilegeChecker(cluster),
        new IdentityChecker(cluster),
        new PlacementChecker(cluster));
  }

  public final String getName() {
    return name;
  }

  /** Throws {@link Violation} if {@code event} breaks the promise. */
  public abstract void onEvent(Event event);

  /** Returns what must still happen now that faults and load have stopped, or null if nothing. */
  public @Nullable String findObligation() {
    return null;
  }

  /** Checks the complete history, once no checker has an obligation. */
  public void checkHistory() {}

  /** Throws a {@link Violation} whose description is {@code parts} in sequence, unless it holds. */
  final void require(boolean condition, @Nullable Object... parts) {
    if (!condition) {
      throw new Violation(
          name, Stream.of(parts).map(String::valueOf).collect(Collectors.joining()));
    }
  }
}
