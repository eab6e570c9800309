package io.onelog.kafka.site;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.metadata.Command;
import io.onelog.metadata.FetchOffload;
import io.onelog.metadata.NodeInfo;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the reports of all {@link TransferMonitor}s to the {@link OffloadPlanner}, and its plan to
 * the controller. Confined to the main loop.
 */
public final class FetchBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(FetchBalancer.class);

  private final Environment environment;
  private final ClusterView cluster;
  private final OffloadPlanner planner;
  private final Map<EventLoop, TransferMonitor.Report> reportsByLoop = new LinkedHashMap<>();
  private Map<ShardId, Long> bytesByShard = Map.of();
  private volatile long transferNanos;
  private volatile int offloadedShardCount;
  private boolean isSubmitting;

  public FetchBalancer(Environment environment, ClusterView cluster) {
    this.environment = environment;
    this.cluster = cluster;
    this.planner =
        new OffloadPlanner(cluster, cluster.getNodeId(), environment.loop().getMonotonicNanos());
    environment
        .metrics()
        .gauge("onelog.kafka.fetch.transfer.seconds", this, self -> self.transferNanos / 1e9);
    environment
        .metrics()
        .gauge("onelog.kafka.offloaded.partitions", this, self -> self.offloadedShardCount);
  }

  /** Creates the monitor of an I/O loop, to which {@code directory} is confined. */
  TransferMonitor createMonitor(EventLoop ioLoop, TopicDirectory directory) {
    return new TransferMonitor(
        ioLoop, directory, report -> environment.loop().execute(() -> addReport(ioLoop, report)));
  }

  private void addReport(EventLoop ioLoop, TransferMonitor.Report latest) {
    reportsByLoop.put(ioLoop, latest);
    List<Long> times =
        reportsByLoop.values().stream()
            .flatMap(report -> report.transferNanos().stream())
            .sorted()
            .toList();
    // The median ignores a single consumer that scans, or that is behind a slow link.
    transferNanos = times.isEmpty() ? 0 : times.get((times.size() - 1) / 2);
    Map<ShardId, Long> totals = new HashMap<>();
    for (TransferMonitor.Report report : reportsByLoop.values()) {
      report.bytesByShard().forEach((shardId, bytes) -> totals.merge(shardId, bytes, Long::sum));
    }
    bytesByShard = totals;
  }

  /** Must be called several times a second. */
  public void updateOffload() {
    NodeInfo node = cluster.getMetadata().getNode(cluster.getNodeId());
    if (node == null
        || isSubmitting
        || !cluster.isRegistered()
        || !cluster.getClient().isControllerReachable()
        || !environment.getVersionGate().isActive(ClusterVersion.V5)) {
      return;
    }
    offloadedShardCount = node.getFetchOffload().targetIds().size();
    FetchOffload offload =
        planner.planOffload(environment.loop().getMonotonicNanos(), transferNanos, bytesByShard);
    if (offload.equals(node.getFetchOffload())) {
      return;
    }
    if (offload.targetIds().size() != offloadedShardCount) {
      LOG.info(
          "Other nodes of this site serve {} of this node's partitions; a Fetch response takes {}"
              + " ms to send",
          offload.targetIds().size(),
          TimeUnit.NANOSECONDS.toMillis(transferNanos));
    }
    isSubmitting = true;
    cluster.getClient().submit(new Command.SetFetchOffload(offload), _ -> isSubmitting = false);
  }
}
