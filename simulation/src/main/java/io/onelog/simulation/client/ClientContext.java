package io.onelog.simulation.client;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The name and process of one client, and what it knows of the run. */
public record ClientContext(
    String name,
    SimulatedProcess process,
    ClusterShape shape,
    History history,
    Coverage coverage,
    Function<NodeRole, List<Integer>> nodeDirectory,
    KafkaLocation location) {
  private static final int MAX_PAYLOAD_BYTES = 2_000;

  public RandomGenerator getRandom() {
    return process.getRandom();
  }

  /** Returns a node with {@code role}, as a load balancer or a bootstrap list would. */
  public int drawNodeId(NodeRole role) {
    return Draws.drawElement(getRandom(), nodeDirectory.apply(role));
  }

  public long getNowNanos() {
    return process.getMonotonicNanos();
  }

  /** Creates a message whose payload is usually small. */
  public SimulatedMessage createMessage(SimulatedMessage.Origin origin) {
    RandomGenerator random = getRandom();
    return history.createMessage(
        origin, random.nextInt(Draws.drawChance(random, 5) ? MAX_PAYLOAD_BYTES : 100));
  }

  public void recordEvent(Event event) {
    history.recordEvent(event);
  }

  /** Records an {@link Event.InvalidResponse}, which ends the run. */
  public void reportInvalidResponse(String description) {
    recordEvent(new Event.InvalidResponse(name, description));
  }

  /** Runs {@code task} after a random delay below {@code maxDelay}. */
  public void scheduleWithin(Duration maxDelay, Runnable task) {
    process.schedule(Duration.ofNanos(getRandom().nextLong(maxDelay.toNanos())), task);
  }
}
