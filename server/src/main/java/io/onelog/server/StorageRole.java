package io.onelog.server;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.net.Network;
import io.onelog.kafka.KafkaCompressor;
import io.onelog.kafka.KafkaDecompressor;
import io.onelog.kafka.KafkaService;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.identity.IdentityManager;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.node.ReplicationService;
import io.onelog.server.admin.RetentionMonitor;
import io.onelog.server.admin.StorageAccess;
import io.onelog.server.config.ModuleConfigs;
import io.onelog.server.config.NodeConfig;
import io.onelog.session.server.SessionService;
import io.onelog.session.server.source.UnreadRecordGuard;
import io.onelog.storage.LogStore;
import io.onelog.storage.log.DiskLogStore;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.server.StreamService;
import io.onelog.transport.Messenger;
import java.io.IOException;

/** The log store, the replicas, their state machines and the Kafka front end of one node. */
final class StorageRole {
  private final ReplicationService replication;
  private final KafkaService kafka;
  private final StorageAccess access;

  StorageRole(
      NodeConfig config,
      Environment environment,
      Network network,
      FileSystem fileSystem,
      Messenger messenger,
      IdentityManager identity,
      MetadataClient metadata)
      throws IOException {
    ModuleConfigs modules = config.modules();
    LogStore logStore =
        DiskLogStore.open(
            environment,
            fileSystem,
            modules.storage(),
            identity.getDurableIdentity().evidence().walPosition());
    identity.setWalPositionSupplier(logStore::getDurablePosition);
    replication =
        new ReplicationService(environment, modules.replication(), logStore, messenger, metadata);
    Decompressor decompressor = new KafkaDecompressor();
    StreamService streams =
        new StreamService(
            environment,
            modules.stream(),
            messenger,
            metadata,
            replication,
            decompressor,
            new KafkaCompressor());
    SessionService sessions =
        new SessionService(
            environment,
            modules.session(),
            messenger,
            metadata,
            replication,
            streams::createFenceClient,
            decompressor);
    kafka =
        new KafkaService(
            environment,
            modules.kafka(),
            messenger,
            metadata,
            replication,
            streams,
            config.security().authenticatesKafka()
                ? UserAuthenticators.create(environment.loop(), replication.getReadableView())
                : null);
    access =
        new StorageAccess(
            replication,
            streams,
            new RetentionMonitor(
                environment, metadata, replication, modules.storage().minFreeBytes()));
    replication.start(
        (replica, stream) ->
            stream.isInternal()
                ? sessions.createStateMachine(replica)
                : streams.createStateMachine(replica, stream),
        new UnreadRecordGuard(environment, modules.session().timeouts(), messenger, metadata));
    identity.addDivergenceListener(kafka::close);
    kafka.listen(network, config.kafka().bind());
  }

  void followSavedImages(MetadataView savedView) {
    replication.followSavedImages(savedView);
  }

  MetadataView getReadableView() {
    return replication.getReadableView();
  }

  ReplicaManager getReplicaManager() {
    return replication;
  }

  StorageAccess getAccess() {
    return access;
  }

  boolean isAvailableForWrites(ShardId shardId) {
    Replica replica = replication.getReplica(shardId);
    return replica != null && replica.isAvailableForWrites();
  }

  void drain(Runnable onDone) {
    replication.handOverLeaderships(
        () -> {
          kafka.close();
          onDone.run();
        });
  }
}
