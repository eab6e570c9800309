package io.onelog.server.process;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.server.Node;
import io.onelog.transport.netty.NativeEventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** The gauges of the process, and of the cluster as this node sees it. Each is read on a scrape. */
final class NodeMetrics {
  private final MeterRegistry registry;
  private final NativeEventLoop mainLoop;
  private final MetadataClient client;

  private NodeMetrics(MeterRegistry registry, NativeEventLoop mainLoop, MetadataClient client) {
    this.registry = registry;
    this.mainLoop = mainLoop;
    this.client = client;
  }

  static void registerGauges(MeterRegistry registry, NativeEventLoop mainLoop, Node node) {
    new JvmMemoryMetrics().bindTo(registry);
    new JvmGcMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    Path dataDirectory = node.getConfig().dataDirectory();
    if (dataDirectory != null) {
      new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
    }
    MetadataClient client = node.getMetadataService().getClient();
    NodeMetrics metrics = new NodeMetrics(registry, mainLoop, client);
    metrics.addGauge(
        "onelog.node.ready", () -> node.hasCurrentMetadata() && !node.isReleasingDevices() ? 1 : 0);
    metrics.addGauge(
        "onelog.node.controller.reachable", () -> client.isControllerReachable() ? 1 : 0);
    metrics.addGauge(
        "onelog.cluster.nodes.dead",
        () -> client.getMetadata().getNodes().stream().filter(info -> !info.alive()).count());
    metrics.addGauge(
        "onelog.cluster.nodes.demoted",
        () -> client.getMetadata().getMembership().demotions().size());
    metrics.addGauge(
        "onelog.cluster.nodes.replacing",
        () -> client.getMetadata().getMembership().replacements().size());
    metrics.addShardGauge(
        "onelog.cluster.shards.leaderless", (cluster, shard) -> !cluster.isAlive(shard.leaderId()));
    metrics.addShardGauge(
        "onelog.cluster.shards.without.spare.replica",
        (cluster, shard) -> {
          List<Integer> memberIds = cluster.listLiveInSyncReplicas(shard);
          return memberIds.isEmpty()
              || memberIds.stream()
                  .anyMatch(
                      failedId ->
                          !Quorums.canCommit(
                              cluster,
                              shard,
                              memberIds.stream().filter(id -> !id.equals(failedId)).toList(),
                              List.of()));
        });
  }

  private void addShardGauge(String name, BiPredicate<ClusterMetadata, ShardInfo> condition) {
    addGauge(
        name,
        () -> {
          ClusterMetadata cluster = client.getMetadata();
          return cluster.streamShards().filter(shard -> condition.test(cluster, shard)).count();
        });
  }

  private void addGauge(String name, Supplier<Number> value) {
    Gauge.builder(name, () -> mainLoop.call(value::get)).register(registry);
  }
}
