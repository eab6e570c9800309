package io.onelog.simulation.check;

import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;

/** P5: with one storage node left, no write is acknowledged and committed records stay readable. */
final class QuorumChecker extends Checker {
  private final History history;
  private final Coverage coverage;
  private long outageStartNanos = SimulatedMessage.NEVER;

  QuorumChecker(History history, Coverage coverage) {
    super("P5");
    this.history = history;
    this.coverage = coverage;
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.QuorumLost _ -> outageStartNanos = history.getNowNanos();
      case Event.FaultsRepaired _ -> outageStartNanos = SimulatedMessage.NEVER;
      case Event.Acknowledged(SimulatedMessage message) ->
          require(
              message.getSentNanos() <= outageStartNanos,
              message,
              " was acknowledged by one replica");
      case Event.SurvivorRead read -> {
        coverage.increment("check.read_without_quorum");
        require(read.isComplete(), read, " stops short of committed records");
      }
      default -> {}
    }
  }
}
