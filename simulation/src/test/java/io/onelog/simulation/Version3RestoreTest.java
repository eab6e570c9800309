package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Restores of a cluster whose upgrade to cluster version 4 has not been finalized. */
class Version3RestoreTest extends RestoreFixture {
  /** The key belongs to shard 3 of 4. */
  private static final String METER_TOPIC = "$streams/" + TOPIC + "/meter11";

  Version3RestoreTest() {
    super(ClusterVersion.V3);
  }

  @Test
  void shouldKeepNewerRetainedMessageOfSiblingInRepeatedHandoff() {
    createTopic(Map.of());
    ScriptedDevice dispatcher =
        new ScriptedDevice(
            scenario.simulator,
            cluster
                .getNodes(NodeRole.GATEWAY)
                .getFirst()
                .getHost()
                .getAddress(ClusterShape.MQTT_PORT));
    assertThat(dispatcher.connect("dispatcher", false, null)).isZero();
    dispatcher.publish(METER_TOPIC, "old", true);
    cluster
        .getNodes()
        .getFirst()
        .submitCommand(new Command.AddShards(TOPIC, 4, false, List.of()), _ -> {});
    runUntil(
        () ->
            requireNonNull(cluster.getMetadata().getStreamByName(TOPIC))
                    .getRouting()
                    .getSettledShardCount()
                == 4);
    dispatcher.publish(METER_TOPIC, "new", true);
    scenario.simulator.runFor(BACKUP_DELAY);
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, getBackupPrefix().replace("/0-0/", "/1-0/"), new TreeMap<>());

    ScriptedDevice reader = restoreCluster(restored).openDevice(ClusterShape.MQTT_PORT);
    assertThat(reader.connect("reader", false, null)).isZero();
    reader.subscribe(METER_TOPIC);
    restored.simulator.runUntil(() -> !reader.getPayloads().isEmpty(), TIMEOUT);

    assertThat(reader.getPayloads()).containsExactly("new");
  }
}
