package io.onelog.kafka;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.kafka.access.AclRefusalHandler;
import io.onelog.kafka.access.Guards;
import io.onelog.kafka.admin.AlterConfigsHandler;
import io.onelog.kafka.admin.ConfigHandler;
import io.onelog.kafka.admin.DeleteRecordsHandler;
import io.onelog.kafka.admin.TopicHandler;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.MetadataHandler;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.fetch.FetchHandler;
import io.onelog.kafka.fetch.LeaderEpochHandler;
import io.onelog.kafka.fetch.ListOffsetsHandler;
import io.onelog.kafka.group.GroupCoordinator;
import io.onelog.kafka.group.LogEndQueries;
import io.onelog.kafka.produce.ProduceHandler;
import io.onelog.kafka.produce.ProducerIdHandler;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ConnectionAcceptor;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.ReadableReplicas;
import io.onelog.security.Authorizer;
import io.onelog.security.UserAuthenticator;
import io.onelog.stream.server.BatchProducer;
import io.onelog.transport.Messenger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the Kafka protocol on one storage node. */
public final class KafkaService {
  private final int nodeId;
  private final MetadataView view;
  private final ConnectionAcceptor acceptor;
  private final Cancellable timeoutCheck;
  private @Nullable Listener listener;
  private boolean closed;

  /**
   * Creates the service.
   *
   * @param authenticator null if every client is anonymous
   */
  public KafkaService(
      Environment environment,
      KafkaConfig config,
      Messenger messenger,
      MetadataClient metadata,
      ReadableReplicas replicas,
      BatchProducer producer,
      @Nullable UserAuthenticator authenticator) {
    this.nodeId = metadata.getNodeId();
    this.view = replicas.getReadableView();
    EventLoop loop = environment.loop();
    ClusterView cluster =
        new ClusterView(loop, messenger, metadata, view, config.isolationTimeout());
    ShardResolver shards = new ShardResolver(cluster, replicas);
    ErrorCounter errors = new ErrorCounter(environment.metrics());
    GroupCoordinator coordinator = new GroupCoordinator(environment, config.groups(), cluster);

    ApiRegistry registry = new ApiRegistry();
    new MetadataHandler(cluster, shards, loop, config.topics()).registerApis(registry);
    new ProducerIdHandler(config.produce(), cluster, errors, loop).registerApis(registry);
    new ProduceHandler(environment, config.produce(), cluster, shards, producer, errors)
        .registerApis(registry);
    new FetchHandler(environment, config.fetch(), cluster, shards, replicas, errors)
        .registerApis(registry);
    new ListOffsetsHandler(loop, cluster, shards, new KafkaDecompressor(), errors)
        .registerApis(registry);
    new LeaderEpochHandler(cluster, shards, errors).registerApis(registry);
    new TopicHandler(cluster, config.topics(), errors).registerApis(registry);
    new ConfigHandler(cluster, errors).registerApis(registry);
    new AlterConfigsHandler(cluster, errors).registerApis(registry);
    new DeleteRecordsHandler(loop, cluster, shards, errors).registerApis(registry);
    coordinator.registerApis(
        registry, new LogEndQueries(loop, messenger, metadata, replicas), errors);
    new AclRefusalHandler(errors).registerApis(registry);
    new Guards(errors).registerGuards(registry, loop, cluster, config.topics());

    acceptor =
        new ConnectionAcceptor(
            environment,
            config.connections(),
            registry,
            metadata,
            new Authorizer(view),
            authenticator);
    timeoutCheck =
        loop.schedulePeriodic(
            config.timeoutCheckInterval(),
            () -> {
              cluster.checkControllerContact();
              coordinator.checkTimeouts();
            });
  }

  /**
   * Listens on {@code address} while this node has metadata to serve reads by. Otherwise it has
   * nothing to tell clients, and a refused connection sends them to another node at once.
   */
  public void listen(Network network, HostPort address) {
    Consumer<ClusterMetadata> updateListener =
        image -> {
          boolean isServing = !closed && image.getNode(nodeId) != null;
          if (listener == null && isServing) {
            listener = network.listen(address, acceptor::acceptConnection);
          } else if (listener != null && !isServing) {
            listener.close();
            listener = null;
            acceptor.closeConnections();
          }
        };
    view.addListener(updateListener);
    updateListener.accept(view.getMetadata());
  }

  /** Stops listening and closes every connection. */
  public void close() {
    closed = true;
    timeoutCheck.cancel();
    if (listener != null) {
      listener.close();
    }
    acceptor.close();
  }
}
