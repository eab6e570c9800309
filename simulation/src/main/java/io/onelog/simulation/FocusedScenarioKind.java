package io.onelog.simulation;

import io.onelog.simulation.cluster.ClusterShape;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A {@link FocusedScenario} and the cluster that it needs. */
record FocusedScenarioKind(
    Function<RandomGenerator, ClusterShape> shape, Function<Simulation, FocusedScenario> factory) {
  /** A seed runs the kind at the index {@code seed % ALL.size()}. */
  static final List<FocusedScenarioKind> ALL =
      List.of(
          new FocusedScenarioKind(ClusterShape::drawShape, ConnectionScenario::new),
          new FocusedScenarioKind(
              _ -> ClusterShape.createFixedShape(), UnreadableSpanScenario::new),
          createSeparated(3, LastCopyScenario::new),
          createSeparated(3, RestoredControllerScenario::new),
          createSeparated(2, ReplicationFactorScenario::new),
          createSeparated(3, UnreadReportScenario::new),
          createSeparated(3, FullWalScenario::new),
          createSeparated(3, DeposedLeaderScenario::new),
          createSeparated(3, IdleConnectionScenario::new),
          createSeparated(3, StalledDisconnectScenario::new),
          new FocusedScenarioKind(
              _ -> StaleGatewayScenario.createShape(), StaleGatewayScenario::new),
          createSeparated(6, StaleProducerScenario::new),
          createSeparated(3, SplitAfterTransactionScenario::new),
          createSeparated(3, ReferencedWillScenario::new),
          createSeparated(3, TailSearchScenario::new),
          createSeparated(6, WillAcrossSplitScenario::new),
          new FocusedScenarioKind(_ -> ClusterShape.createFixedShape(), VoterFilesScenario::new),
          createSeparated(6, ReadIntentScenario::new),
          new FocusedScenarioKind(
              _ -> ClusterShape.createFixedShape(), DeletedCommandScenario::new),
          new FocusedScenarioKind(_ -> BusyCommandScenario.createShape(), BusyCommandScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, UnalteredDeliveryScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, ClockStepScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, RetainedScanScenario::new),
          new FocusedScenarioKind(_ -> ClusterShape.createFixedShape(), RetainedWillScenario::new),
          new FocusedScenarioKind(
              _ -> ClusterShape.createFixedShape().withObjectStore(), TieringScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, LostTimelineScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, SparkplugOrderScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, GrowthScenario::new),
          createSeparated(
              TransactionCrashScenario.STORAGE_NODE_COUNT, TransactionCrashScenario::new),
          new FocusedScenarioKind(TransactionLossScenario::drawShape, TransactionLossScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, TransactionScenario::new),
          new FocusedScenarioKind(
              _ -> ClusterShape.createFixedShape().withObjectStore(), StreamRestoreScenario::new),
          new FocusedScenarioKind(ClusterShape::drawShape, TopicTakeoverScenario::new),
          new FocusedScenarioKind(StreamChangeScenario::drawShape, StreamChangeScenario::new),
          new FocusedScenarioKind(SiteMoveScenario::drawShape, SiteMoveScenario::new));

  private static FocusedScenarioKind createSeparated(
      int storageCount, Function<Simulation, FocusedScenario> factory) {
    return new FocusedScenarioKind(_ -> ClusterShape.createSeparatedShape(storageCount), factory);
  }
}
