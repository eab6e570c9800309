package io.onelog.bench.fault;

import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.workload.Addresses;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** Kills, pauses and clock steps, one after another. */
public final class FaultSequence implements FaultPlan {
  /** Node 1's clock stays wrong through its restart, and while node 2 is paused. */
  private static final String ALL_STEPS =
      "kill:0,pause:1:0.7,clock:0:+21600,clock:0:+0,pause:0:10,clock:2:-21600,clock:2:+0,"
          + "clock:1:+3456000,kill:1,pause:2:10,clock:1:+0,kill:2";

  private static final String STEP_PATTERN =
      "kill:[0-9]{1,9}|pause:[0-9]{1,9}:[0-9]+(\\.[0-9]+)?|clock:[0-9]{1,9}:[+-][0-9]+";
  private static final Duration DOWNTIME = Duration.ofSeconds(2);

  private enum Kind {
    KILL,
    PAUSE,
    CLOCK
  }

  private record Step(String text, Kind kind, List<Integer> nodeIds, String seconds) {}

  /** Returns the steps for a cluster with the given node ids. */
  private final Function<List<Integer>, List<Step>> stepFactory;

  private final Duration interval;

  private FaultSequence(Function<List<Integer>, List<Step>> stepFactory, Duration interval) {
    this.stepFactory = stepFactory;
    this.interval = interval;
  }

  /** Parses the value of {@code --sequence}. {@code interval} separates the steps. */
  public static FaultSequence parse(String text, Duration interval) {
    List<Step> steps =
        Arrays.stream(text.replaceFirst("^all", ALL_STEPS).split(",", -1))
            .map(FaultSequence::parseStep)
            .toList();
    return new FaultSequence(_ -> steps, interval);
  }

  /** Returns the sequence that kills each node in turn, and then all nodes at once. */
  public static FaultSequence createKillsOfAllNodes(Duration interval) {
    return new FaultSequence(
        nodeIds ->
            Stream.concat(
                    nodeIds.stream().map(nodeId -> parseStep("kill:" + nodeId)),
                    Stream.of(new Step("kill:all", Kind.KILL, nodeIds, "")))
                .toList(),
        interval);
  }

  @Override
  public void prepareCluster(FaultContext context) throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    for (Step step : stepFactory.apply(brokers.listNodeIds())) {
      int nodeId = step.nodeIds().getFirst();
      if (!brokers.listNodeIds().contains(nodeId)) {
        throw new IllegalArgumentException(
            "--sequence: '" + step.text() + "' names no node of the cluster");
      }
      if (step.kind() == Kind.CLOCK && !brokers.hasAdjustableClock(nodeId)) {
        context.progress().accept("Restarting node " + nodeId + " with an adjustable clock");
        brokers.makeClockAdjustable(nodeId);
        brokers.killNodes(step.nodeIds());
        startNodes(brokers, step.nodeIds());
        Thread.sleep(interval);
      }
    }
  }

  @Override
  public void injectFaults(FaultContext context, LoadPeriod load)
      throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    load.waitForFirstSecond();
    Duration delay = Duration.ZERO;
    for (Step step : stepFactory.apply(brokers.listNodeIds())) {
      Thread.sleep(delay);
      delay = interval;
      load.checkRunning("the step " + step.text());
      context.progress().accept("Step: " + step.text());
      int nodeId = step.nodeIds().getFirst();
      switch (step.kind()) {
        case KILL -> restartNodes(context, step.nodeIds(), load);
        case CLOCK -> brokers.setClockOffset(nodeId, step.seconds());
        case PAUSE ->
            brokers.pauseNodes(
                step.nodeIds(),
                Duration.ofMillis(Math.round(1e3 * Double.parseDouble(step.seconds()))));
      }
    }
  }

  private static Step parseStep(String text) {
    if (!text.matches(STEP_PATTERN)) {
      throw new IllegalArgumentException(
          "--sequence: '"
              + text
              + "' is not kill:NODE, pause:NODE:SECONDS or clock:NODE:SIGNED_SECONDS");
    }
    String[] fields = (text + ":").split(":", -1);
    return new Step(
        text,
        Kind.valueOf(fields[0].toUpperCase(Locale.ROOT)),
        List.of(Integer.parseInt(fields[1])),
        fields[2]);
  }

  private static void restartNodes(FaultContext context, List<Integer> nodeIds, LoadPeriod load)
      throws IOException, InterruptedException {
    long killNanos = System.nanoTime();
    context.brokers().killNodes(nodeIds);
    Thread.sleep(DOWNTIME.minusNanos(System.nanoTime() - killNanos));
    load.checkRunning("the restart of nodes " + nodeIds);
    context.progress().accept("Restarting nodes " + nodeIds);
    startNodes(context.brokers(), nodeIds);
  }

  private static void startNodes(BrokerProcesses brokers, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    brokers.startNodes(nodeIds);
    for (int nodeId : nodeIds) {
      BrokerProcesses.waitUntil(
          "node " + nodeId + " to restart", () -> isListening(brokers.getHttpAddress(nodeId)));
    }
  }

  private static boolean isListening(String address) {
    try (Socket socket = new Socket()) {
      socket.connect(Addresses.resolve(address));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
