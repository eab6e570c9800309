package io.onelog.testkit;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.SharedObjects;
import io.onelog.core.time.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What the loops of one {@link SimulatedProcess} share. */
final class ProcessState {
  final Simulator simulator;
  final SimulatedHost host;
  final ClusterClock clock;
  final MeterRegistry metrics = new SimpleMeterRegistry();
  final SharedObjects sharedObjects = new SharedObjects();
  final List<SimulatedLoop> loops = new ArrayList<>();
  Executor taskRunner = Runnable::run;
  boolean isAlive = true;
  boolean isPaused;

  /** Null while a test or another process runs. */
  @Nullable SimulatedLoop runningLoop;

  private int nextPort = 32_768;

  ProcessState(Simulator simulator, SimulatedHost host) {
    this.simulator = simulator;
    this.host = host;
    this.clock = new ClusterClock(host::getUptimeNanos, host::getWallClockMillis, host.getBootId());
  }

  int allocatePort() {
    nextPort = nextPort % 60_000 + 1;
    return nextPort;
  }
}
