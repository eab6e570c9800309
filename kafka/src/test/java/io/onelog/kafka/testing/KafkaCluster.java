package io.onelog.kafka.testing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.KafkaService;
import io.onelog.kafka.compression.KafkaCompressor;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.kafka.protocol.ConnectionLimits;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.replication.Replica;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.testing.SimulatedReplicationCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import io.onelog.security.UserAuthenticator;
import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.server.StreamService;
import io.onelog.stream.server.StreamServiceConfig;
import io.onelog.stream.server.compaction.CompactionConfig;
import io.onelog.stream.server.shard.ShardConfig;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transaction.server.TransactionConfig;
import io.onelog.transaction.server.TransactionService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Three simulated nodes with the production storage, replication, controller and front end. */
public final class KafkaCluster {
  public static final String TOPIC = "readings";
  public static final int PARTITION_COUNT = 3;
  public static final int NODE_COUNT = 3;
  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int KAFKA_PORT = 9092;

  /** Node N is in the site N modulo 3. */
  private static final Map<String, Integer> SITE_PORTS =
      Map.of("site0", 9100, "site1", 9101, "site2", 9102);

  /** With 0, the main loop does the work of these loops. */
  private static final int SHARD_LOOP_COUNT = Integer.getInteger("onelog.test.shardLoopCount", 3);

  private static final int IO_LOOP_COUNT = Integer.getInteger("onelog.test.ioLoopCount", 2);

  /** Retention is off, because test records carry timestamps near 1970. */
  private static final Options OPTIONS =
      Options.DEFAULT.withSettings(
          new ClusterSettings(
              NODE_COUNT,
              ClusterMetadata.DEFAULT_COMMIT_QUORUM,
              NODE_COUNT,
              PARTITION_COUNT,
              1,
              StreamConfig.UNLIMITED,
              StreamConfig.UNLIMITED));

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess clientProcess = simulator.getHost("client").startProcess();
  private final SimulatedReplicationCluster nodes;

  public KafkaCluster() {
    this(ConnectionLimits.DEFAULT);
  }

  public KafkaCluster(ConnectionLimits limits) {
    this(OPTIONS, KafkaConfig.DEFAULT.withConnections(limits), false);
  }

  public KafkaCluster(KafkaConfig config) {
    this(OPTIONS, config, false);
  }

  private KafkaCluster(Options options, KafkaConfig config, boolean authenticates) {
    this(options, config, authenticates, Map.of());
  }

  private KafkaCluster(
      Options options, KafkaConfig config, boolean authenticates, Map<String, Integer> sitePorts) {
    nodes =
        new SimulatedReplicationCluster(
            simulator,
            options,
            SHARD_LOOP_COUNT,
            (node, shardLoops) ->
                startServices(node, shardLoops, config, authenticates, sitePorts));
    if (!sitePorts.isEmpty()) {
      nodes.setRackNamer(KafkaCluster::getSite);
    }
    nodes.start();
    waitUntilWritable();
  }

  /** Returns a cluster whose controller outlives the storage nodes. */
  public static KafkaCluster createWithSeparateController() {
    return new KafkaCluster(OPTIONS.withSeparateController(), KafkaConfig.DEFAULT, false);
  }

  /** Returns a cluster whose clients must authenticate. It has no users. */
  public static KafkaCluster createAuthenticating(KafkaConfig config) {
    return new KafkaCluster(OPTIONS, config, true);
  }

  /** Returns a cluster with one node in each of three sites, and with site ports. */
  public static KafkaCluster createWithSites(boolean authenticates) {
    return createWithSites(KafkaConfig.DEFAULT, authenticates);
  }

  public static KafkaCluster createWithSites(KafkaConfig config, boolean authenticates) {
    KafkaCluster cluster = new KafkaCluster(OPTIONS, config, authenticates, SITE_PORTS);
    cluster.runFor(Duration.ofSeconds(1));
    return cluster;
  }

  public static String getSite(int nodeId) {
    return "site" + nodeId % NODE_COUNT;
  }

  public static int getSitePort(String site) {
    return requireNonNull(SITE_PORTS.get(site));
  }

  /** Connects to the port of {@code nodeId} for the clients of {@code site}. */
  public WireClient connect(int nodeId, String site) {
    return new WireClient(
        simulator, clientProcess, getProcess(nodeId).getHost().getAddress(getSitePort(site)));
  }

  /** Connects to {@code nodeId} as a client in that node's site. */
  public WireClient connectInSite(int nodeId) {
    return connect(nodeId, getSite(nodeId));
  }

  /** Starts node 3, which is in the site of node 0 and gets no replica. */
  public int addNodeWithoutReplicas() {
    nodes.getMetadataCluster().executeCommand(0, new Command.SetBalancing(false));
    nodes.startNode(NODE_COUNT);
    runFor(Duration.ofSeconds(3));
    return NODE_COUNT;
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public void runFor(Duration duration) {
    simulator.runFor(duration);
  }

  public WireClient connect(int nodeId) {
    return new WireClient(
        simulator, clientProcess, getProcess(nodeId).getHost().getAddress(KAFKA_PORT));
  }

  public WireClient connectToLeader(int partition) {
    return connect(getShard(partition).leaderId());
  }

  /** Changes a setting of {@code topic}, and runs until every node knows it. */
  public void setTopicSetting(String topic, String key, String value) {
    IncrementalAlterConfigsResponseData response =
        connect(nodes.getRunningNodes().getFirst().id())
            .call(Requests.createAlteration(topic, OpType.SET, key, value), 1);
    Requests.assertError(response.responses().getFirst().errorCode(), Errors.NONE);
    runFor(Duration.ofMillis(500));
  }

  public StreamInfo getStream() {
    return requireNonNull(nodes.getMetadata().getStreamByName(TOPIC));
  }

  public ShardInfo getShard(int partition) {
    return getStream().shards().get(partition);
  }

  public SimulatedProcess getProcess(int nodeId) {
    return nodes.getNode(nodeId).process();
  }

  public SimulatedReplicationCluster getNodes() {
    return nodes;
  }

  public void crashNode(int nodeId) {
    getProcess(nodeId).crash();
  }

  public void restartNode(int nodeId) {
    nodes.startNode(nodeId);
  }

  /** Crashes every other node, and runs until {@code survivorId} serves without a quorum. */
  public void crashAllExcept(int survivorId) {
    IntStream.range(0, NODE_COUNT).filter(id -> id != survivorId).forEach(this::crashNode);
    runFor(Duration.ofSeconds(5));
  }

  /** Runs until each partition has a writable leader that every running node knows. */
  public void waitUntilWritable() {
    simulator.runUntil(
        () -> IntStream.range(0, PARTITION_COUNT).allMatch(this::isWritable), TIMEOUT);
    runFor(Duration.ofMillis(100));
  }

  public double getCount(int nodeId, String name, String... tags) {
    return nodes.getNode(nodeId).getEnvironment().metrics().counter(name, tags).count();
  }

  public double getGauge(int nodeId, String name) {
    return nodes.getNode(nodeId).getEnvironment().metrics().get(name).gauge().value();
  }

  private boolean isWritable(int partition) {
    Replica leader = nodes.findLeader(new ShardId(getStream().id(), partition));
    return leader != null && leader.isWritable();
  }

  private static KafkaService.ShardLoop startStreams(StorageNode node) {
    Environment environment = node.getEnvironment();
    StreamService streams =
        new StreamService(
            environment,
            new StreamServiceConfig(
                // An entry and its last batch must fit half of the small write-ahead log.
                ShardConfig.DEFAULT.withEntryBytes(32 << 10),
                PublishConfig.DEFAULT,
                new CompactionConfig(2 << 10, 2 << 10)),
            node.messenger(),
            node.metadataClient(),
            node.replication(),
            new KafkaDecompressor(),
            new KafkaCompressor());
    TransactionService transactions =
        new TransactionService(
            environment,
            TransactionConfig.DEFAULT,
            node.messenger(),
            node.metadataClient(),
            node.replication());
    node.replication().start(transactions.extendFactory(streams), RetentionGuard.NONE);
    return new KafkaService.ShardLoop(
        environment, node.messenger(), node.metadataClient(), node.replication(), streams);
  }

  private static void startServices(
      SimulatedMetadataCluster.Node node,
      List<StorageNode> shardLoops,
      KafkaConfig config,
      boolean authenticates,
      Map<String, Integer> sitePorts) {
    MutableMetadataView view = new MutableMetadataView(node.getClient()::isUpToDate);
    node.getClient().addListener(view::publish);
    MutableMetadataView.follow(shardLoops.getLast().replication().getReadableView(), node.process())
        .addListener(
            image -> {
              if (node.getClient().getIncarnation() == 0) {
                view.publish(image);
              }
            });
    KafkaService kafka =
        new KafkaService(
            node.getEnvironment(),
            config,
            sitePorts,
            node.messenger(),
            node.getClient(),
            view,
            shardLoops.stream().map(KafkaCluster::startStreams).toList(),
            Runnable::run,
            new FakeLocalNode(node.getClient(), shardLoops));
    for (int index = 0; index < Math.max(1, IO_LOOP_COUNT); index++) {
      SimulatedLoop loop =
          IO_LOOP_COUNT == 0 ? node.process() : node.process().createLoop("kafka-" + index);
      kafka.listen(
          loop.getEnvironment(),
          loop.getNetwork(),
          node.process().getHost().getAddress(KAFKA_PORT),
          authenticates
              ? loopView -> new UserAuthenticator(loop, loopView, Runnable::run, loop.getRandom())
              : null);
    }
  }
}
