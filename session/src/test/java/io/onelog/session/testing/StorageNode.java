package io.onelog.session.testing;

import io.onelog.metadata.MutableMetadataView;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.source.UnreadRecordGuard;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.List;

/** A process that runs the session service over {@link InMemoryReplica}s. */
final class StorageNode extends ClusterMember {

  final RetentionGuard retentionGuard;

  private final int nodeId;
  private final List<ShardLoop> shardLoops = new ArrayList<>();

  StorageNode(
      Simulator simulator,
      int nodeId,
      SessionConfig config,
      SessionCluster.Shape shape,
      InMemoryStreams streams,
      InMemoryController controller) {
    super(simulator, Endpoint.ofNode(nodeId), shape);
    this.nodeId = nodeId;
    retentionGuard =
        new UnreadRecordGuard(
                process.getEnvironment(),
                config.timeouts(),
                messenger,
                metadataView,
                controller.createSubmitter(this, process))
            .createLoopGuard(process);
    if (shape.shardLoopCount() == 0) {
      shardLoops.add(
          new ShardLoop(
              process.getEnvironment(),
              config,
              createCountingMessenger(messenger),
              metadataView,
              controller.createSubmitter(this, process),
              streams));
    }
    for (int index = 0; index < shape.shardLoopCount(); index++) {
      SimulatedLoop loop = process.createLoop("shard-" + index);
      Messenger loopMessenger =
          messenger.attachEndpoint(
              loop.getEnvironment(), Endpoint.ofShardLoop(nodeId, index).instance());
      shardLoops.add(
          new ShardLoop(
              loop.getEnvironment(),
              config,
              createCountingMessenger(loopMessenger),
              MutableMetadataView.follow(metadataView, loop),
              controller.createSubmitter(this, loop),
              streams));
    }
  }

  void addReplica(InMemoryShard shard) {
    InMemoryReplica replica =
        shardLoops.get(messenger.getShardLoopIndex(shard.shardId)).createReplica(shard);
    shard.replicas.put(nodeId, replica);
    if (shard.leaderId == nodeId) {
      replica.acquireLeadership();
    }
  }
}
