package io.onelog.kafka;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Network;
import io.onelog.kafka.access.Guards;
import io.onelog.kafka.access.QuotaTracker;
import io.onelog.kafka.admin.AlterConfigsHandler;
import io.onelog.kafka.admin.BrokerSettings;
import io.onelog.kafka.admin.ClusterAdminApis;
import io.onelog.kafka.admin.ConfigHandler;
import io.onelog.kafka.admin.DeleteRecordsHandler;
import io.onelog.kafka.admin.LocalNode;
import io.onelog.kafka.admin.TopicDeletionTimes;
import io.onelog.kafka.admin.TopicHandler;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.MetadataHandler;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.fetch.FetchHandler;
import io.onelog.kafka.fetch.LeaderEpochHandler;
import io.onelog.kafka.fetch.ListOffsetsHandler;
import io.onelog.kafka.group.GroupCoordinator;
import io.onelog.kafka.produce.ProduceService;
import io.onelog.kafka.produce.ProducerAdminHandler;
import io.onelog.kafka.produce.ProducerIdHandler;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ConnectionAcceptor;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.ForwardedMemory;
import io.onelog.kafka.protocol.MainLoopApis;
import io.onelog.kafka.protocol.NodeConnections;
import io.onelog.kafka.site.FetchBalancer;
import io.onelog.kafka.site.FetchRouter;
import io.onelog.kafka.site.ForwardedRequestServer;
import io.onelog.kafka.site.RequestForwarder;
import io.onelog.kafka.site.SitePortAnnouncer;
import io.onelog.kafka.site.SiteRouter;
import io.onelog.kafka.transaction.CoordinatorLocator;
import io.onelog.kafka.transaction.TransactionAdminHandler;
import io.onelog.kafka.transaction.TransactionHandler;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.replication.ReadableReplicas;
import io.onelog.security.Authorizer;
import io.onelog.security.UserAuthenticator;
import io.onelog.stream.server.BatchProducer;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the Kafka protocol on one storage node. I/O loops own the connections and serve Produce
 * and Fetch, the main loop serves all other APIs, and only shard loops touch replicas. Any of these
 * may be the same loop.
 */
public final class KafkaService {
  /** The components of one shard loop, all confined to it. */
  public record ShardLoop(
      Environment environment,
      Messenger messenger,
      MetadataClient metadata,
      ReadableReplicas replicas,
      BatchProducer producer) {
    private ProduceService.Target createTarget(ClusterView mainView) {
      ClusterView loopView =
          mainView.createLoopView(
              environment.loop(), messenger, metadata, replicas.getReadableView());
      return new ProduceService.Target(
          new ShardResolver(environment, loopView, replicas), producer);
    }
  }

  private final int nodeId;
  private final KafkaConfig config;
  private final MetadataView view;
  private final Map<String, Integer> sitePorts;
  private final ClusterView cluster;
  private final @Nullable SiteRouter siteRouter;
  private final @Nullable FetchBalancer fetchBalancer;
  private final Guards guards;
  private final QuotaTracker quotas;
  private final MainLoopApis mainLoopApis;
  private final NodeConnections connections;
  private final ProduceService produceService;
  private final FetchHandler fetchHandler;
  private final Cancellable timeoutCheck;
  private final List<KafkaListener> listeners = new ArrayList<>();

  /**
   * Creates the service on the main loop.
   *
   * @param sitePorts by site, a further port for its clients
   * @param view the main loop's counterpart of {@link ReadableReplicas#getReadableView}
   * @param shardLoops in the order of {@link Messenger#getShardLoopIndex}
   * @param validationWorkers runs at most one task at a time for each I/O loop and shard loop
   */
  public KafkaService(
      Environment environment,
      KafkaConfig config,
      Map<String, Integer> sitePorts,
      Messenger messenger,
      MetadataClient metadata,
      MetadataView view,
      List<ShardLoop> shardLoops,
      Executor validationWorkers,
      LocalNode node) {
    this.nodeId = metadata.getNodeId();
    this.config = config;
    this.view = view;
    this.sitePorts = sitePorts;
    EventLoop loop = environment.loop();
    cluster = new ClusterView(loop, messenger, metadata, view, config.isolationTimeout());
    List<EventLoop> loops = shardLoops.stream().map(owner -> owner.environment().loop()).toList();
    ShardLoops<ProduceService.Target> targets =
        new ShardLoops<>(loops, shardLoops, messenger::getShardLoopIndex)
            .mapComponents(owner -> owner.createTarget(cluster));
    ShardLoops<ShardResolver> shards = targets.mapComponents(ProduceService.Target::shards);
    ErrorCounter errors = new ErrorCounter(environment.metrics());
    GroupCoordinator coordinator = new GroupCoordinator(environment, config.groups(), cluster);
    guards = new Guards(errors);
    quotas = new QuotaTracker(loop, metadata);
    connections = new NodeConnections(environment, config.connections());
    produceService =
        new ProduceService(environment, config.produce(), targets, validationWorkers, errors);
    fetchHandler =
        new FetchHandler(config.fetch(), config.connections().maxMemoryBytes() / 4, shards, errors);

    ApiRegistry registry = new ApiRegistry();
    new MetadataHandler(cluster, shards, loop, config.topics()).registerApis(registry);
    CoordinatorLocator locator = new CoordinatorLocator(environment.getVersionGate(), cluster);
    TransactionClient transactions =
        TransactionClient.getForMainLoop(environment, messenger, metadata);
    ProducerIdHandler producerIds = new ProducerIdHandler(config.produce(), cluster, errors, loop);
    new TransactionHandler(loop, cluster, locator, transactions, producerIds, errors)
        .registerApis(registry);
    new TransactionAdminHandler(loop.getClock(), cluster, locator, transactions, errors)
        .registerApis(registry);
    new ListOffsetsHandler(loop, cluster, shards, errors).registerApis(registry);
    new LeaderEpochHandler(loop, cluster, shards, errors).registerApis(registry);
    new ProducerAdminHandler(loop, cluster, shards, transactions, errors).registerApis(registry);
    TopicDeletionTimes deletionTimes = new TopicDeletionTimes(loop, view);
    new TopicHandler(cluster, config.topics(), deletionTimes, errors).registerApis(registry);
    BrokerSettings settings =
        new BrokerSettings(cluster, config.connections(), config.groups(), config.topics(), node);
    new ConfigHandler(cluster, settings, errors).registerApis(registry);
    new AlterConfigsHandler(cluster, node, errors).registerApis(registry);
    new DeleteRecordsHandler(loop, cluster, shards, deletionTimes, errors).registerApis(registry);
    coordinator.registerApis(registry, errors, locator, transactions);
    ClusterAdminApis.registerApis(registry, cluster, node, errors);
    guards.registerGuards(registry, quotas, cluster, config.topics());
    Authorizer authorizer = new Authorizer(view);
    mainLoopApis =
        new MainLoopApis(loop, registry, metadata, authorizer, cluster::synchronizeMetadata);

    ApiRegistry forwardedFetches = new ApiRegistry();
    fetchHandler.registerApis(environment, cluster, forwardedFetches);
    RequestForwarder forwarder =
        sitePorts.isEmpty() ? null : new RequestForwarder(environment, cluster);
    new ForwardedRequestServer(
        loop,
        cluster,
        forwarder,
        authorizer,
        List.of(registry, forwardedFetches),
        new ForwardedMemory(config.connections()));
    siteRouter =
        forwarder == null
            ? null
            : new SiteRouter(loop, cluster, forwarder, coordinator::findCoordinatorId, errors);
    if (siteRouter != null) {
      registry.setRouter(siteRouter);
    }
    fetchBalancer =
        siteRouter == null || !config.fetch().offloadsPartitions()
            ? null
            : new FetchBalancer(environment, cluster);
    SitePortAnnouncer announcer =
        new SitePortAnnouncer(environment.getVersionGate(), metadata, sitePorts);

    timeoutCheck =
        loop.schedulePeriodic(
            config.timeoutCheckInterval(),
            () -> {
              cluster.checkControllerContact();
              coordinator.checkTimeouts();
              announcer.announcePorts();
              if (fetchBalancer != null) {
                fetchBalancer.updateOffload();
              }
            });
  }

  /**
   * Adds the I/O loop of {@code environment} and {@code network}, during the node's assembly. It
   * listens on {@code address} while this node has metadata to serve reads by. Otherwise it has
   * nothing to tell clients, and a refused connection sends them to another node at once.
   *
   * @param authenticatorFactory gets the I/O loop's view; null if every client is anonymous
   * @return tells on the I/O loop whether a batch that older users or rules allowed has no outcome
   */
  public BooleanSupplier listen(
      Environment environment,
      Network network,
      HostPort address,
      @Nullable Function<MetadataView, UserAuthenticator> authenticatorFactory) {
    MetadataView loopView = MutableMetadataView.follow(view, environment.loop());
    TopicDirectory directory = new TopicDirectory(loopView);
    ApiRegistry registry = new ApiRegistry(mainLoopApis);
    SiteAffinity affinity = new SiteAffinity(directory, nodeId, cluster::wasIsolated);
    if (siteRouter != null) {
      registry.setRouter(
          new FetchRouter(environment.loop(), directory, affinity, siteRouter, fetchBalancer));
    }
    BooleanSupplier hasBatchesUnderOlderAccess =
        produceService.registerApis(environment, directory, affinity, registry);
    fetchHandler.registerApis(environment, directory, registry);
    guards.registerGuards(registry, quotas, directory, config.topics());
    ConnectionAcceptor acceptor =
        new ConnectionAcceptor(
            environment,
            connections,
            registry,
            mainLoopApis,
            new Authorizer(loopView),
            authenticatorFactory == null ? null : authenticatorFactory.apply(loopView));
    KafkaListener listener =
        new KafkaListener(environment.loop(), acceptor, network, address, sitePorts, affinity);
    listeners.add(listener);
    Consumer<ClusterMetadata> updater = image -> listener.updateListeners(image.getNode(nodeId));
    loopView.addListener(updater);
    updater.accept(loopView.getMetadata());
    return hasBatchesUnderOlderAccess;
  }

  /** As the result of {@link #listen}, for other nodes' batches. Call it on that shard loop. */
  public boolean hasForwardedBatchesUnderOlderAccess(int loopIndex) {
    return produceService.hasForwardedBatchesUnderOlderAccess(loopIndex);
  }

  /** Stops listening and closes every connection. */
  public void close() {
    timeoutCheck.cancel();
    listeners.forEach(KafkaListener::close);
  }
}
