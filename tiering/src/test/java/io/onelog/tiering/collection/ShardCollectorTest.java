package io.onelog.tiering.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.replication.remote.RecordBounds;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.storage.SegmentSummary;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.access.StoreMonitor;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.RangeManifest;
import io.onelog.tiering.layout.ShardDirectory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShardCollectorTest {
  private static final ShardDirectory DIRECTORY =
      new ShardDirectory(new ShardId(1, 0), new UUID(1, 1), 0);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulator);
  private final SimulatedProcess process = simulator.getHost("node0").startProcess();

  @Test
  void shouldKeepRangeWithoutRecordsThatStartsManifestAndEndsPage() {
    int endOffset = ObjectStore.MAX_KEY_COUNT - 1;
    List<RemoteRange> ranges = new ArrayList<>();
    for (int offset = 0; offset < endOffset; offset++) {
      ranges.add(storeRange(0, offset + 1, offset, offset + 1));
    }
    RemoteRange empty = storeRange(0, endOffset + 1, endOffset, endOffset);
    RemoteRange next = storeRange(0, endOffset + 2, endOffset, endOffset + 1);
    RemoteRange manifest = storeRange(1, endOffset + 2, endOffset, endOffset + 1);
    store
        .getObjects()
        .put(
            DIRECTORY.getKey(manifest),
            new RangeManifest(DIRECTORY, List.of(empty, next)).encode());
    ranges.add(manifest);
    assertThat(store.getObjects().headMap(DIRECTORY.getKey(empty), true))
        .hasSize(ObjectStore.MAX_KEY_COUNT);

    collectObjects(new RemoteIndex(ranges));

    assertThat(store.getObjects().containsKey(DIRECTORY.getKey(empty))).isTrue();
  }

  private RemoteRange storeRange(int level, long lastIndex, long baseOffset, long endOffset) {
    SegmentSummary entries =
        new SegmentSummary(lastIndex, lastIndex, baseOffset, endOffset, 0, 0, 1);
    RemoteRange range = new RemoteRange(level, entries, 1, 1, lastIndex, 1, 0, RecordBounds.EMPTY);
    store.getObjects().put(DIRECTORY.getKey(range), new byte[1]);
    return range;
  }

  private void collectObjects(RemoteIndex index) {
    process.getEnvironment().getVersionGate().markActive(ClusterVersion.NEWEST);
    MutableMetadataView view = new MutableMetadataView();
    StoreMonitor monitor =
        new StoreMonitor(process.getEnvironment(), store, view, process.getFileSystem(), 0);
    monitor.start(Duration.ofSeconds(1));
    view.publish(new ClusterMetadataBuilder().addNodes(1).build());
    simulator.runUntil(monitor::mayDelete, Duration.ofSeconds(30));
    StoreClient client =
        new StoreClient(
            process.getEnvironment(),
            store,
            monitor,
            process.getFileSystem().createExecutor("test"));
    List<Boolean> results = new ArrayList<>();
    new ShardCollector(
            client, new RangeFinder(process, store), createLog(index), DIRECTORY, () -> 0)
        .collectObjects(() -> results.add(true), _ -> results.add(false));
    simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(30));
    assertThat(results).containsExactly(true);
  }

  private static UploadableLog createLog(RemoteIndex index) {
    return (UploadableLog)
        Proxy.newProxyInstance(
            UploadableLog.class.getClassLoader(),
            new Class<?>[] {UploadableLog.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getRemoteIndex" -> index;
                  case "getTrimOffset" -> 0L;
                  case "getEpoch" -> 1;
                  case "isLeader", "hasEntry" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
