package io.onelog.metadata.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.LoadProfile;
import io.onelog.metadata.PlacementConfig;
import io.onelog.metadata.ShardLoad;
import io.onelog.metadata.protocol.LoadReport;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.Simulator;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadModelTest {
  private static final long MIB = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final ClusterMetadataBuilder builder =
      new ClusterMetadataBuilder().addNodes(3).addInitialStreams(3);
  private final LoadModel model =
      new LoadModel(simulator.getHost("voter").startProcess(), PlacementConfig.DEFAULT);

  @Test
  void shouldRecordProfileOnlyWhenTrafficHasShifted() {
    assertThat(reportInterval(1000, 2000, 3000)).as("below the minimum").isFalse();
    assertThat(reportInterval(10 * MIB, 10 * MIB, 10 * MIB)).isTrue();
    assertThat(reportInterval(40 * MIB, 40 * MIB, 40 * MIB)).as("even growth").isFalse();
    assertThat(reportInterval(12 * MIB, 9 * MIB, 9 * MIB)).as("noise").isFalse();
    assertThat(reportInterval(1000, 0, 0)).as("a quiet night").isFalse();
    assertThat(reportInterval(20 * MIB, 5 * MIB, 5 * MIB)).isTrue();

    assertThat(builder.build().getMembership().loadProfile().shards())
        .hasSize(3)
        .containsEntry(new ShardId(1, 0), new ShardLoad(0, 20 * MIB));
  }

  /**
   * Returns whether the interval gives a new profile. Followers report a rate that must not count.
   */
  private boolean reportInterval(long... bytesPerSecond) {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      Map<ShardId, ShardLoad> loads = new HashMap<>();
      for (int index = 0; index < 3; index++) {
        loads.put(
            new ShardId(1, index),
            new ShardLoad(1, index == nodeId ? bytesPerSecond[index] : 500 * MIB));
      }
      model.onReport(builder.build(), nodeId, new LoadReport(0, 1000, loads));
    }
    assertThat(model.closeIntervalIfDue(builder.build())).isEmpty();
    simulator.runFor(PlacementConfig.DEFAULT.profileInterval());
    if (model.closeIntervalIfDue(builder.build()).orElse(null)
        instanceof ControllerRecord.SetLoadProfile(LoadProfile profile)) {
      builder.updateMembership(membership -> membership.withLoadProfile(profile));
      return true;
    }
    return false;
  }
}
