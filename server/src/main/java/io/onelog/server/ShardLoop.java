package io.onelog.server;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.KafkaService;
import io.onelog.kafka.compression.KafkaCompressor;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.metadata.MetadataClient;
import io.onelog.replication.Replica;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.node.ReplicationService;
import io.onelog.server.admin.ShardLoopAccess;
import io.onelog.server.config.ModuleConfigs;
import io.onelog.session.server.SessionService;
import io.onelog.storage.LogStore;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.StreamService;
import io.onelog.tiering.keys.KeyIndexConfig;
import io.onelog.tiering.keys.KeyIndexFiles;
import io.onelog.tiering.keys.KeyIndexer;
import io.onelog.transaction.server.TransactionService;
import io.onelog.transport.Messenger;
import java.util.List;

/** The replicas and state machines of the shards that one loop owns. Confined to that loop. */
record ShardLoop(
    Environment environment,
    Messenger messenger,
    MetadataClient metadata,
    ReplicationService replication,
    StreamService streams) {

  static ShardLoop start(
      Environment environment,
      ModuleConfigs modules,
      LogStore store,
      Messenger messenger,
      MetadataClient metadata,
      RetentionGuard retentionGuard) {
    ReplicationService replication =
        new ReplicationService(environment, modules.replication(), store, messenger, metadata);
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
            metadata::submit,
            replication,
            streams::createFenceClient,
            decompressor,
            store.getMaxEntryBytes());
    TransactionService transactions =
        new TransactionService(
            environment, modules.transaction(), messenger, metadata, replication);
    replication.start(
        transactions.extendFactory(
            (replica, stream) ->
                stream.holdsSessions()
                    ? sessions.createStateMachine(replica)
                    : streams.createStateMachine(replica, stream)),
        retentionGuard);
    new WriteProgressReporter(
            messenger,
            metadata,
            replication,
            new GatewayLeaseGranter(environment.loop(), messenger, metadata, replication))
        .start();
    return new ShardLoop(environment, messenger, metadata, replication, streams);
  }

  /** Starts the index by key, and returns the parts that queries use. */
  ShardLoopAccess startQueryAccess(KeyIndexConfig config, KeyIndexFiles files) {
    KeyIndexer indexer =
        new KeyIndexer(environment, config, files, replication, metadata, KafkaDecompressor::new);
    return new ShardLoopAccess(
        getLoop(), replication, streams, indexer, new RecordReader(new KafkaDecompressor()));
  }

  EventLoop getLoop() {
    return environment.loop();
  }

  KafkaService.ShardLoop describeForKafka() {
    return new KafkaService.ShardLoop(environment, messenger, metadata, replication, streams);
  }

  List<ShardId> listWritableShards() {
    return replication.getReplicas().stream()
        .filter(Replica::isAvailableForWrites)
        .map(Replica::getShardId)
        .toList();
  }
}
