package io.onelog.server;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.LoopCalls;
import io.onelog.kafka.KafkaService;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.identity.DiskIdentity;
import io.onelog.metadata.identity.IdentityManager;
import io.onelog.metadata.load.ReplicaSample;
import io.onelog.metadata.service.MetadataService;
import io.onelog.replication.context.SharedReplicationState;
import io.onelog.server.admin.LogProbe;
import io.onelog.server.admin.RetentionMonitor;
import io.onelog.server.admin.ShardLoopAccess;
import io.onelog.server.admin.StorageAccess;
import io.onelog.server.config.ModuleConfigs;
import io.onelog.server.config.NodeConfig;
import io.onelog.session.server.source.UnreadRecordGuard;
import io.onelog.storage.log.SharedStore;
import io.onelog.storage.log.WalMark;
import io.onelog.stream.server.relay.WriteRelay;
import io.onelog.tiering.TieringService;
import io.onelog.tiering.keys.KeyIndexFiles;
import io.onelog.transport.Endpoint;
import io.onelog.transport.NetworkMessenger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The log store, the shard loops and the Kafka front end of one node. Confined to the main loop.
 */
final class StorageRole {
  /**
   * A handover makes Kafka clients request metadata. If KafkaJS loses a connection during that
   * request, it can assign one broker's id to another.
   */
  private static final Duration KAFKA_CLOSE_DELAY = Duration.ofSeconds(1);

  private record KafkaLoop(EventLoop loop, BooleanSupplier hasBatchesUnderOlderAccess) {}

  private final EventLoop mainLoop;
  private final List<ShardLoop> shardLoops = new ArrayList<>();
  private final List<KafkaLoop> kafkaLoops = new ArrayList<>();
  private final ReadableView readableView;
  private final KafkaService kafka;
  private final StorageAccess access;

  private final RetentionMonitor retentionMonitor;

  StorageRole(
      Node node,
      Environment environment,
      LoopFactory loopFactory,
      FileSystem fileSystem,
      @Nullable TieringService tiering,
      NetworkMessenger messenger,
      MetadataService metadata)
      throws IOException {
    NodeConfig config = node.getConfig();
    ModuleConfigs modules = config.modules();
    mainLoop = environment.loop();
    readableView = new ReadableView(mainLoop, metadata.getClient());
    List<Environment> environments =
        createEnvironments(environment, loopFactory, messenger.getShardLoopCount());
    IdentityManager identity = metadata.getIdentityManager();
    DiskIdentity.Evidence evidence = identity.getDurableIdentity().evidence();
    config.budget().checkStoredWal(SharedStore.readStoredWalBytes(fileSystem));
    SharedStore store =
        SharedStore.openOrReplace(
            environment,
            fileSystem,
            modules.storage(),
            new WalMark(evidence.walId(), evidence.walPosition()),
            environments,
            messenger::getShardLoopIndex);
    store.runWhenPermanent(() -> identity.setWal(store.getWalId(), store::getDurablePosition));
    UnreadRecordGuard guard =
        new UnreadRecordGuard(
            environment,
            modules.session().timeouts(),
            messenger,
            metadata.getClient(),
            metadata.getClient()::submit);
    KeyIndexFiles keyIndexFiles =
        new KeyIndexFiles(mainLoop, fileSystem, metadata.getClient(), config.nodeId());
    List<ShardLoopAccess> loopAccesses = new ArrayList<>();
    List<Endpoint> endpoints = messenger.listShardEndpoints(config.nodeId());
    for (int index = 0; index < endpoints.size(); index++) {
      Endpoint endpoint = endpoints.get(index);
      Environment loopEnvironment = environments.get(index);
      EventLoop loop = loopEnvironment.loop();
      ShardLoop shardLoop =
          ShardLoop.start(
              loopEnvironment,
              modules,
              store.getView(index),
              endpoint.isMain()
                  ? messenger
                  : messenger.attachEndpoint(loopEnvironment, endpoint.instance()),
              endpoint.isMain() ? metadata.getClient() : metadata.createLoopClient(loop),
              guard.createLoopGuard(loop));
      shardLoop
          .replication()
          .followSavedImages(MutableMetadataView.follow(metadata.getSavedView(), loop));
      readableView.addLoopView(shardLoop.replication().getReadableView());
      if (tiering != null) {
        tiering.addLoop(
            loopEnvironment, shardLoop.replication(), store.getView(index), KafkaDecompressor::new);
      }
      shardLoops.add(shardLoop);
      loopAccesses.add(shardLoop.startQueryAccess(modules.tiering().keys(), keyIndexFiles));
    }
    startRelay(config, environment, messenger);
    access =
        new StorageAccess(
            mainLoop,
            List.copyOf(loopAccesses),
            messenger::getShardLoopIndex,
            new LogProbe(mainLoop, store),
            tiering == null ? null : tiering.getStreamRestorer());
    retentionMonitor =
        new RetentionMonitor(
            environment, metadata.getClient(), access, modules.storage().minFreeBytes(), tiering);
    kafka =
        new KafkaService(
            environment,
            modules.kafka(),
            config.kafkaSitePorts(),
            messenger,
            metadata.getClient(),
            getReadableView(),
            shardLoops.stream().map(ShardLoop::describeForKafka).toList(),
            loopFactory.getWorkers(),
            new KafkaLocalNode(node, fileSystem, this::sampleReplicas));
    identity.addDivergenceListener(kafka::close);
    metadata.setReplicaSource(this::sampleReplicas, store::isDiskFull);
    for (int number = 1; number <= config.kafkaThreadCount(); number++) {
      startKafkaLoop(config, environment, loopFactory.createKafkaLoop("kafka-" + number));
    }
    kafkaLoops.forEach(io -> metadata.watchLoop(io.loop()));
  }

  /** The relay runs on the main loop, which all of its frames cross anyway. */
  private static void startRelay(NodeConfig config, Environment main, NetworkMessenger messenger) {
    SharedReplicationState replication =
        main.getShared(
            SharedReplicationState.class,
            () -> new SharedReplicationState(config.modules().replication()));
    new WriteRelay(
            main,
            config.modules().relay(),
            messenger.attachEndpoint(main, Endpoint.ofRelay(config.nodeId()).instance()),
            replication.getRoundClock())
        .start();
  }

  private void startKafkaLoop(NodeConfig config, Environment main, LoopFactory.IoLoop io) {
    BooleanSupplier hasBatchesUnderOlderAccess =
        kafka.listen(
            main.withLoop(io.loop()),
            io.network(),
            config.kafka().bind(),
            config.security().authenticatesKafka()
                ? view -> UserAuthenticators.create(io.loop(), view, null)
                : null);
    kafkaLoops.add(new KafkaLoop(io.loop(), hasBatchesUnderOlderAccess));
  }

  private static List<Environment> createEnvironments(
      Environment main, LoopFactory loopFactory, int shardLoopCount) {
    return shardLoopCount == 0
        ? List.of(main)
        : IntStream.rangeClosed(1, shardLoopCount)
            .mapToObj(number -> main.withLoop(loopFactory.createLoop("shard-" + number)))
            .toList();
  }

  List<ShardLoop> getShardLoops() {
    return shardLoops;
  }

  /** Adds the shard loops and the Kafka loops. */
  void addLoopsTo(AccessEnforcer enforcer) {
    for (int index = 0; index < shardLoops.size(); index++) {
      int loopIndex = index;
      enforcer.addLoop(
          shardLoops.get(index).getLoop(),
          request ->
              request.clientId() != null || !kafka.hasForwardedBatchesUnderOlderAccess(loopIndex));
    }
    for (KafkaLoop io : kafkaLoops) {
      enforcer.addLoop(
          io.loop(),
          request -> request.clientId() != null || !io.hasBatchesUnderOlderAccess().getAsBoolean());
    }
  }

  MetadataView getReadableView() {
    return readableView.getView();
  }

  StorageAccess getAccess() {
    return access;
  }

  RetentionMonitor getRetentionMonitor() {
    return retentionMonitor;
  }

  void findWritableShards(Consumer<Set<ShardId>> callback) {
    collectFromLoops(ShardLoop::listWritableShards, ids -> callback.accept(Set.copyOf(ids)));
  }

  private void sampleReplicas(Consumer<List<ReplicaSample>> callback) {
    collectFromLoops(shards -> shards.replication().sampleReplicas(), callback);
  }

  void findIncompleteShards(Consumer<List<ShardId>> callback) {
    collectFromLoops(shards -> shards.replication().listIncompleteShards(), callback);
  }

  private <T> void collectFromLoops(
      Function<ShardLoop, List<T>> query, Consumer<List<T>> callback) {
    LoopCalls.<ShardLoop, List<T>>collectResults(
        mainLoop,
        shardLoops,
        ShardLoop::getLoop,
        (shards, onResult) -> onResult.accept(query.apply(shards)),
        lists -> callback.accept(lists.stream().flatMap(List::stream).toList()));
  }

  /**
   * Follows {@link #handOverLeaderships}, and repeats it for those that an election has returned.
   */
  void closeAfterDelay(Runnable onDone) {
    Runnable closeKafka =
        () -> {
          kafka.close();
          onDone.run();
        };
    mainLoop.schedule(KAFKA_CLOSE_DELAY, () -> handOverLeaderships(closeKafka));
  }

  void handOverLeaderships(Runnable onDone) {
    LoopCalls.awaitAll(
        mainLoop,
        shardLoops,
        ShardLoop::getLoop,
        (shards, onHandedOver) -> shards.replication().handOverLeaderships(onHandedOver),
        onDone);
  }
}
