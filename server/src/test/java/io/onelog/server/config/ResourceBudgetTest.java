package io.onelog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.server.StartupChecks;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceBudgetTest {
  private static final long MIB = 1 << 20;
  private static final NodeResources SMALL = new NodeResources(160 * MIB, 1024 * MIB, 20_000);

  private static NodeConfig parseConfig(NodeResources resources, String lines) {
    return NodeConfigReader.parseConfig(
        "node_id = 1\ndata_dir = 'data'\ncluster.controllers = ['0@127.0.0.1:7070']\n" + lines,
        Map.of(),
        Path.of("/"),
        resources);
  }

  private static int getMaxMqttConnections(NodeConfig config) {
    return config.gatewayThreadCount() * config.modules().mqtt().capacity().maxConnections();
  }

  @Test
  void shouldFitTheBuffersOfAllListenersIntoASmallHeap() {
    NodeConfig config = parseConfig(SMALL, "");

    assertThat(
            config.gatewayThreadCount() * config.modules().mqtt().capacity().maxInputBytes()
                + config.modules().kafka().connections().maxMemoryBytes()
                + config.modules().storage().maxIndexBytes())
        .isLessThan(SMALL.heapBytes() / 4);
    assertThat(config.toDescriptor().heapBytes()).isEqualTo(SMALL.heapBytes());
  }

  @Test
  void shouldFitLiveRangesOfKeyIndexIntoSmallHeap() {
    long keyCount = parseConfig(SMALL, "").modules().tiering().keys().rangeKeyCount();

    assertThat(4 * 16 * keyCount * Integer.BYTES).isLessThan(SMALL.heapBytes() / 25);
  }

  @Test
  void shouldFitHeldBatchesIntoASmallHeap() {
    assertThat((long) parseConfig(SMALL, "").modules().kafka().produce().maxHeldBytes())
        .isLessThanOrEqualTo(SMALL.heapBytes() / 16);
  }

  @Test
  void shouldFitTheQueuesOfTwoStalledPeersIntoASmallHeap() {
    ModuleConfigs modules = parseConfig(SMALL, "").modules();

    assertThat(2L * modules.transport().maxQueuedBytes()).isLessThan(SMALL.heapBytes() / 2);
    assertThat(modules.replication().limits().peerWindowBytes())
        .isLessThan(modules.transport().maxQueuedBytes() / 2);
  }

  @Test
  void shouldLeaveDescriptorsForDataFilesWhenEveryListenerIsFull() {
    NodeConfig config = parseConfig(SMALL, "");
    int httpDescriptorCount = HttpConfig.DEFAULT.maxConnections();

    assertThat(
            config.limits().kafka().maxDescriptor()
                + config.limits().cluster().maxUnauthenticated()
                + httpDescriptorCount)
        .isLessThanOrEqualTo(SMALL.descriptorCount() - 256);
  }

  @Test
  void shouldUseAnExplicitSettingAsItIs() {
    NodeConfig config = parseConfig(SMALL, "tuning.kafka.connections.max_memory_bytes = '100MiB'");

    assertThat(config.modules().kafka().connections().maxMemoryBytes()).isEqualTo(100 * MIB);
  }

  @Test
  void shouldLowerOnlySettingsThatExist() {
    NodeConfig derived = parseConfig(SMALL, "");
    String lines =
        derived.budget().computeMaxDefaults(derived.gatewayThreadCount()).entrySet().stream()
            .map(setting -> setting.getKey() + " = " + setting.getValue())
            .collect(Collectors.joining("\n"));

    assertThat(parseConfig(SMALL, lines).modules().kafka()).isEqualTo(derived.modules().kafka());
  }

  @ParameterizedTest
  @CsvSource({
    "'storage,gateway', 1024, 20000, 18500",
    "gateway, 256, 20000, 18500",
    "gateway, 256, 4096, 2596"
  })
  void shouldDeriveTheConnectionLimit(
      String roles, long heapMib, int descriptorCount, int expectedCount) {
    NodeResources resources = new NodeResources(heapMib * MIB, heapMib * MIB, descriptorCount);

    assertThat(
            getMaxMqttConnections(
                parseConfig(resources, "mqtt.threads = 2\nroles = '" + roles + "'")))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "96, 1024, 20000, the heap is 96 MiB",
    "256, 256, 20000, -XX:MaxDirectMemorySize",
    "1024, 1024, 1024, may open 1024 files"
  })
  void shouldNameTheResourceThatIsTooSmall(
      long heapMib, long directMib, int descriptorCount, String expectedText) {
    NodeResources resources = new NodeResources(heapMib * MIB, directMib * MIB, descriptorCount);

    assertThatThrownBy(parseConfig(resources, "").budget()::checkMinimums)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "storage.wal_bytes, 4MiB, wal_bytes=4194304 must be at least 16777216",
    "storage.wal_bytes, 100000000, wal_bytes=100000000 must be a multiple of 4096",
    "publish.max_record_bytes, 64MiB, wal_bytes=268435456 must be at least 536870912",
    "replication.limits.frame_bytes, 16MiB, must be at most 33554432",
    "replication.limits.chunk_bytes, 32MiB, must be at most 33554432",
    "publish.frame_bytes, 16MiB, must be at most 33554432",
    "stream.shards.entry_bytes, 30MiB, must be at most 33554432",
    "mqtt.client.max_packet_bytes, 4MiB, max_record_bytes of at least 4259840"
  })
  void shouldRefuseSizeThatCannotBeStored(String key, String value, String expectedText) {
    NodeConfig config = parseConfig(SMALL, "tuning.%s = '%s'".formatted(key, value));

    assertThatThrownBy(() -> StartupChecks.checkHost(config))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "384, 1, 12MiB, needs a heap of 576 MiB",
    "4096, 8, 16MiB, needs a heap of 6144 MiB",
    "4096, 1, 32MiB, must be at most 25165824"
  })
  void shouldRefuseRecordSizeThatGatewayCannotForward(
      long heapMib, int threadCount, String recordSize, String expectedText) {
    NodeConfig config =
        parseConfig(
            new NodeResources(heapMib * MIB, 1024 * MIB, 20_000),
            "mqtt.threads = %d%ntuning.publish.max_record_bytes = '%s'"
                .formatted(threadCount, recordSize));

    assertThatThrownBy(() -> StartupChecks.checkHost(config))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void shouldNameDirectMemoryThatStoredWalNeeds() {
    ResourceBudget budget =
        new ResourceBudget(new NodeResources(192 * MIB, 192 * MIB, 20_000), true, 64 * MIB);

    budget.checkStoredWal(128 * MIB);
    assertThatThrownBy(() -> budget.checkStoredWal(256 * MIB))
        .hasMessageContaining("-XX:MaxDirectMemorySize=316m");
  }
}
