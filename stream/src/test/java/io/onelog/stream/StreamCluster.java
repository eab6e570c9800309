package io.onelog.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.testing.SimulatedReplicationCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.stream.protocol.WriteResponse;
import io.onelog.stream.server.StreamService;
import io.onelog.stream.server.StreamServiceConfig;
import io.onelog.stream.server.compaction.CompactionConfig;
import io.onelog.stream.server.shard.ShardConfig;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three storage nodes and two gateways, on the real controller, replication and storage, with small
 * buffers. {@code readings} has one shard.
 */
final class StreamCluster {
  static final int STORAGE_NODE_COUNT = 3;
  static final int FIRST_GATEWAY = 3;
  static final int SECOND_GATEWAY = 4;
  static final PublishConfig PUBLISH_CONFIG = PublishConfig.DEFAULT.withSizes(512, 4096, 8192);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulator simulator;
  final SimulatedMetadataCluster metadata;
  final ShardId shard;

  /** The gap that publishes report, which sets how long a gateway batches. */
  Duration publishGap = Duration.ZERO;

  /** Stream services do not send messages of this type. */
  Class<?> droppedMessageType = Void.class;

  /** Each sends one dropped {@link WriteResponse}. */
  final List<Runnable> droppedResponses = new ArrayList<>();

  /** A {@link WriteRequest} that contains this text waits in {@link #delayedRequests}. */
  @Nullable String delayedValue;

  /** Each sends one request, as a relay does that was frozen. */
  final List<Runnable> delayedRequests = new ArrayList<>();

  /** The answers, if any, to each {@link RetentionGuard#findReferencedEndOffset}. */
  List<Long> referencedEndOffsets = List.of(0L);

  private final PublishConfig gatewayConfig;
  private final ShardConfig shardConfig;
  private final CompactionConfig compactionConfig;
  final SimulatedReplicationCluster storage;
  private final Map<Integer, StreamService> services = new TreeMap<>();
  private final Map<Integer, PublishClient> clients = new TreeMap<>();

  StreamCluster(long seed) {
    this(seed, PUBLISH_CONFIG);
  }

  StreamCluster(long seed, PublishConfig gatewayConfig) {
    this(seed, gatewayConfig, ShardConfig.DEFAULT.withMaxRetainedBytes(1000));
  }

  StreamCluster(long seed, PublishConfig gatewayConfig, ShardConfig shardConfig) {
    this(seed, gatewayConfig, shardConfig, CompactionConfig.DEFAULT);
  }

  StreamCluster(
      long seed,
      PublishConfig gatewayConfig,
      ShardConfig shardConfig,
      CompactionConfig compactionConfig) {
    this.compactionConfig = compactionConfig;
    this.gatewayConfig = gatewayConfig;
    this.shardConfig = shardConfig;
    simulator = new Simulator(seed);
    Options options = Options.DEFAULT.withSettings(ClusterSettings.DEFAULT.withShardCounts(1, 1));
    storage = new SimulatedReplicationCluster(simulator, options, this::startStreamService);
    metadata = storage.getMetadataCluster();
    storage.start();
    startGateway(FIRST_GATEWAY);
    startGateway(SECOND_GATEWAY);
    shard = new ShardId(getReadings().id(), 0);
  }

  private void startStreamService(StorageNode node) {
    StreamService service =
        new StreamService(
            node.getEnvironment(),
            new StreamServiceConfig(
                shardConfig.withEntryBytes(300), PUBLISH_CONFIG, compactionConfig),
            wrapMessenger(node.messenger()),
            node.metadataClient(),
            node.replication(),
            KafkaBatches.DECOMPRESSOR,
            (compression, _) -> {
              throw new AssertionError("no stream prescribes compression=" + compression);
            });
    node.replication()
        .start(
            service,
            new RetentionGuard() {
              @Override
              public void limitLogStart(ShardId shardId, long offset, LongConsumer callback) {
                callback.accept(offset);
              }

              @Override
              public void findReferencedEndOffset(ShardId shardId, LongConsumer callback) {
                referencedEndOffsets.forEach(callback::accept);
              }
            });
    services.put(node.id(), service);
  }

  private Messenger wrapMessenger(Messenger messenger) {
    return (Messenger)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Messenger.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send")
                  && arguments[arguments.length - 1] instanceof WriteRequest request
                  && delayedValue != null
                  && ISO_8859_1
                      .decode(request.shardBatches().duplicate())
                      .toString()
                      .contains(delayedValue)) {
                ByteBuffer batches = request.shardBatches();
                ByteBuffer copy = ByteBuffer.allocate(batches.remaining()).put(batches).flip();
                delayedRequests.add(
                    () -> messenger.send((Endpoint) arguments[0], new WriteRequest(copy, 0)));
                return null;
              }
              if (!method.getName().equals("send")
                  || !droppedMessageType.isInstance(arguments[arguments.length - 1])) {
                return method.invoke(messenger, arguments);
              }
              if (arguments[arguments.length - 1] instanceof WriteResponse(ByteBuffer results)) {
                ByteBuffer copy = ByteBuffer.allocate(results.remaining()).put(results).flip();
                droppedResponses.add(
                    () -> messenger.send((Endpoint) arguments[0], new WriteResponse(copy)));
              }
              return null;
            });
  }

  /** Starts or restarts a gateway, and runs until it has registered. */
  void startGateway(int gatewayId) {
    Node node = metadata.startNode(gatewayId);
    clients.put(
        gatewayId,
        PublishClient.create(
            node.getEnvironment(),
            gatewayConfig,
            wrapMessenger(node.messenger()),
            node.getClient()));
    metadata.waitUntilReady();
  }

  StreamInfo getReadings() {
    return requireNonNull(metadata.getLatestMetadata().getStreamByName("readings"));
  }

  SimulatedProcess getProcess(int nodeId) {
    return metadata.getNode(nodeId).process();
  }

  StreamService getService(int nodeId) {
    return requireNonNull(services.get(nodeId));
  }

  PublishClient getClient(int gatewayId) {
    return requireNonNull(clients.get(gatewayId));
  }

  Replica getReplica(int nodeId) {
    return getReplica(nodeId, shard);
  }

  Replica getReplica(int nodeId, ShardId shardId) {
    return requireNonNull(storage.getNode(nodeId).replication().getReplica(shardId));
  }

  void waitUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  /** Runs {@code request} and the simulation until the request reports its only result. */
  <T> T waitForResult(Consumer<Consumer<T>> request) {
    List<T> results = new ArrayList<>();
    request.accept(results::add);
    waitUntil(() -> !results.isEmpty());
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** Returns the id of the shard's leader, once it runs and is writable. */
  int waitForLeader() {
    waitForLeaderReplica(shard);
    return metadata.getLatestMetadata().getLeaderId(shard);
  }

  Replica waitForLeaderReplica(ShardId shardId) {
    waitUntil(
        () -> {
          Replica replica = storage.findLeader(shardId);
          return replica != null && replica.isWritable();
        });
    return requireNonNull(storage.findLeader(shardId));
  }

  /** Cuts the power of every storage node at once, and restarts them. */
  void restartAllAfterPowerLoss() {
    for (int nodeId = 0; nodeId < STORAGE_NODE_COUNT; nodeId++) {
      getProcess(nodeId).getHost().losePower();
    }
    metadata.startVoters();
  }

  /** Continues from the disk of {@code survivorId} alone, which misses {@code lostWrites}. */
  void acceptLossOfTwoReplicas(int survivorId, Runnable lostWrites) {
    List<Integer> lostIds = Stream.of(0, 1, 2).filter(id -> id != survivorId).toList();
    Duration settleDuration = Duration.ofSeconds(10);
    simulator.runFor(settleDuration);
    getProcess(survivorId).crash();
    lostWrites.run();
    for (int nodeId : lostIds) {
      var process = getProcess(nodeId);
      process.crash();
      process.getHost().getDisk().erase();
    }
    List.of(0, 1, 2).forEach(storage::startNode);
    simulator.runFor(settleDuration);
    for (int attempt = 0; attempt < 20; attempt++) {
      metadata.getNode(survivorId).getClient().stopWaitingFor(lostIds);
      simulator.runFor(Duration.ofMillis(500));
    }
    metadata.executeCommand(survivorId, new Command.AcceptDataLoss(lostIds));
    simulator.runFor(settleDuration);
  }

  void openSession(long sessionId, long connectionEpoch, int sessionLeaderEpoch) {
    var client = getService(waitForLeader()).createFenceClient(0, sessionLeaderEpoch);
    waitForResult(
        done -> client.openSession(shard, sessionId, connectionEpoch, () -> done.accept(1)));
  }

  /** One device connection, through which a test publishes and releases. */
  final class Connection {
    private final PublishClient client;
    private final long sessionId;
    private final long epoch;
    private long clientKey = Publication.NO_CLIENT;
    private long ownershipEpoch;
    private boolean isResent = true;

    Connection(int gatewayId, long sessionId, long epoch) {
      this.client = getClient(gatewayId);
      this.sessionId = sessionId;
      this.epoch = epoch;
      this.ownershipEpoch = epoch;
    }

    Connection setOwnershipEpoch(long ownershipEpoch) {
      this.ownershipEpoch = ownershipEpoch;
      return this;
    }

    Connection setClientKey(long clientKey) {
      this.clientKey = clientKey;
      return this;
    }

    /** Makes the later publishes and probes lack the DUP flag. */
    Connection clearDuplicateFlag() {
      isResent = false;
      return this;
    }

    private Publication createPublication(String value, int packetId) {
      return new Publication()
          .setSender(clientKey, 1, ownershipEpoch)
          .setResent(isResent)
          .setGapNanos(publishGap.toNanos())
          .setMessage(
              new MqttMessage(
                  "devices/d42/readings",
                  packetId == PublishClient.NO_PACKET_ID ? 1 : 2,
                  false,
                  value.getBytes(UTF_8),
                  MessageProperties.NONE));
    }

    void submitPublish(String value, int packetId, Consumer<PublishOutcome> callback) {
      assertThat(tryPublish(value, packetId, callback)).isTrue();
    }

    boolean tryPublish(String value, int packetId, Consumer<PublishOutcome> callback) {
      Publication publication = createPublication(value, packetId);
      assertThat(client.resolve(publication)).isEqualTo(shard);
      return client.publish(
          shard,
          publication,
          sessionId,
          epoch,
          packetId,
          (_, outcome) -> callback.accept(outcome),
          0);
    }

    void submitRelease(int packetId, Consumer<PublishOutcome> callback) {
      client.release(
          shard, sessionId, epoch, packetId, (_, outcome) -> callback.accept(outcome), 0);
    }

    PublishOutcome publish(String value, int packetId) {
      return waitForResult(callback -> submitPublish(value, packetId, callback));
    }

    PublishOutcome probe(String value, int packetId) {
      return waitForResult(
          callback ->
              client.probe(
                  shard,
                  createPublication(value, packetId),
                  sessionId,
                  epoch,
                  packetId,
                  (_, outcome) -> callback.accept(outcome),
                  0));
    }

    PublishOutcome probeHeldCount(int knownCount) {
      return waitForResult(
          callback ->
              client.probeHeldCount(
                  shard, sessionId, epoch, knownCount, (_, outcome) -> callback.accept(outcome)));
    }

    PublishOutcome release(int packetId) {
      return waitForResult(callback -> submitRelease(packetId, callback));
    }
  }

  /**
   * Returns the values in the leader's log as Kafka reads them, and checks that offsets are dense.
   */
  List<String> readValues() {
    Replica leader = getReplica(waitForLeader());
    waitUntil(() -> leader.getCommitOffset() == leader.getEndOffset());
    List<String> values = new ArrayList<>();
    while (values.size() < leader.getCommitOffset()) {
      waitForResult(
          done ->
              leader.readRecords(
                  values.size(),
                  4096,
                  IoClass.HISTORICAL,
                  new ReadListener() {
                    @Override
                    public boolean visitEntry(Entry entry) {
                      for (var record : KafkaBatches.readRecords(entry.sliceRecords())) {
                        assertThat(record.offset()).isEqualTo(values.size());
                        values.add(UTF_8.decode(record.value()).toString());
                      }
                      return true;
                    }

                    @Override
                    public void onReadCompleted(long nextOffset) {
                      done.accept(nextOffset);
                    }

                    @Override
                    public void onReadFailed() {
                      throw new AssertionError("read failed at offset=" + values.size());
                    }
                  }));
    }
    return values;
  }

  void shrinkFollower(long heapBytes) {
    int nodeId = (waitForLeader() + 1) % StreamCluster.STORAGE_NODE_COUNT;
    getProcess(nodeId).crash();
    metadata.startNode(
        ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.values())
            .withHeapBytes(heapBytes));
    simulator.runFor(Duration.ofSeconds(10));
  }
}
