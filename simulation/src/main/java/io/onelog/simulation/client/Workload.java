package io.onelog.simulation.client;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.CommittedConsumer;
import io.onelog.simulation.client.kafka.CompactedTableClient;
import io.onelog.simulation.client.kafka.ConsumerProtocolMember;
import io.onelog.simulation.client.kafka.GroupLifecycleClient;
import io.onelog.simulation.client.kafka.GroupMember;
import io.onelog.simulation.client.kafka.LatestOffsetProbe;
import io.onelog.simulation.client.kafka.Producer;
import io.onelog.simulation.client.kafka.ReplayProbe;
import io.onelog.simulation.client.kafka.TransactionalProducer;
import io.onelog.simulation.client.mqtt.AbandoningClient;
import io.onelog.simulation.client.mqtt.Device;
import io.onelog.simulation.client.mqtt.DeviceProfile;
import io.onelog.simulation.client.mqtt.ExpiryProbe;
import io.onelog.simulation.client.mqtt.LimitClient;
import io.onelog.simulation.client.mqtt.MeterClients;
import io.onelog.simulation.client.mqtt.SessionFloodClient;
import io.onelog.simulation.client.mqtt.SessionProbe;
import io.onelog.simulation.client.mqtt.SlowQos2Subscriber;
import io.onelog.simulation.client.mqtt.TransactionSubscriber;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.LogContext;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.TransactionEvent;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The clients of one run, on two hosts, and their load. */
public final class Workload {
  private static final List<String> HOST_NAMES = List.of("clients0", "clients1");
  private static final Duration REDUCED_LOAD_INTERVAL = Duration.ofMillis(600);
  private static final Duration BURST_DURATION = Duration.ofMillis(20);

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final ClusterShape shape;
  private final History history;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final List<Client> clients = new ArrayList<>();
  private final Duration maxLoadInterval;
  private final int maxBurstSize;
  private Runnable burstListener = () -> {};
  private boolean isLoadEnabled;
  private boolean haveSitePortsOpened;
  private long fullLoadEndNanos = Long.MAX_VALUE;

  public Workload(
      Simulator simulator, SimulatedCluster cluster, History history, Coverage coverage) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.shape = cluster.getShape();
    this.history = history;
    this.coverage = coverage;
    this.random = simulator.getRandom().split();
    this.maxLoadInterval = Duration.ofMillis(Draws.drawValue(random, 30, 100, 100, 300, 300, 600));
    this.maxBurstSize = Draws.drawValue(random, 6, 12, 30, 60);
    generateBackgroundLoad();
  }

  /** Adds devices, producers, consumer groups and a probe, with random settings. */
  public void addRandomClients() {
    List<String> keys =
        IntStream.range(0, random.nextInt(2, 7)).mapToObj(index -> "d" + index).toList();
    for (String key : keys) {
      Device device =
          addClient(
              key, context -> new Device(context, DeviceProfile.drawProfile(random, key, keys)));
      // A late subscription starts amid load and faults.
      device
          .getContext()
          .scheduleWithin(
              Duration.ofSeconds(Draws.drawValue(random, 1, 15)), device::startSubscribing);
    }
    for (int index = random.nextInt(2); index >= 0; index--) {
      addClient("producer" + index, context -> new Producer(context, keys, drawRequestTimeout()));
    }
    for (int index = Draws.drawValue(random, 0, 1, 2, 2); index >= 0; index--) {
      GroupMember.Protocol protocol =
          Draws.drawElement(random, List.of(GroupMember.Protocol.values()));
      String groupId = protocol.name().toLowerCase(Locale.ROOT) + "-group";
      addClient(
          "consumer" + index,
          context -> new GroupMember(context, groupId, protocol, drawRequestTimeout()));
    }
    addClient("probe", LatestOffsetProbe::new);
    for (int index = Draws.drawValue(random, 0, 0, 0, 6); index > 0; index--) {
      addClient(
              "broadcast" + index,
              context -> new Device(context, DeviceProfile.drawBroadcastProfile(random, keys)))
          .startSubscribing();
    }
    if (Draws.drawChance(random, 30)) {
      addClient("ledger", GroupLifecycleClient::new);
    }
    if (Draws.drawChance(random, 40)) {
      addClient("expiry", ExpiryProbe::new);
      addClient("session", SessionProbe::new);
    }
    if (Draws.drawChance(random, 40)) {
      addClient("slow", SlowQos2Subscriber::new);
    }
    if (Draws.drawChance(random, 40)) {
      MeterClients.addClients(this);
    }
    if (Draws.drawChance(random, 30)) {
      addClient("table", CompactedTableClient::new);
    }
    if (Draws.drawChance(random, 20)) {
      addClient("limits", LimitClient::new);
    }
    if (shape.hasObjectStore()) {
      addClient("replay", ReplayProbe::new);
    }
    if (shape.hasSmallHeap()) {
      addClient("flood", SessionFloodClient::new);
    }
    if (Draws.drawChance(random, 40)) {
      addClient("abandoning", AbandoningClient::new);
    }
    if (Draws.drawChance(random, 30)) {
      List<ConsumerProtocolMember> group = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        addClient("member" + index, context -> new ConsumerProtocolMember(context, group));
      }
    }
    if (Draws.drawChance(random, 35)) {
      addTransactionClients();
    }
  }

  /** Adds transactional producers, and the readers of their stream. */
  public void addTransactionClients() {
    TransactionSubscriber device = addClient("orders-device", TransactionSubscriber::new);
    for (int index = random.nextInt(3); index >= 0; index--) {
      addClient(
          "transactional" + index,
          context -> new TransactionalProducer(context, device::hasSubscription));
    }
    for (int index = 0; index < TransactionEvent.PARTITION_COUNT; index++) {
      int partitionIndex = index;
      addClient("committed" + index, context -> new CommittedConsumer(context, partitionIndex));
    }
  }

  public <T extends Client> T addClient(String name, Function<ClientContext, T> factory) {
    T client = factory.apply(createContext(name));
    clients.add(client);
    return client;
  }

  /** Ends the process of {@code client}. */
  public void removeClient(Client client) {
    clients.remove(client);
    client.getContext().process().crash();
  }

  /** {@code listener} runs at the start of each burst, and so shortly before most faults. */
  public void setBurstListener(Runnable listener) {
    burstListener = listener;
  }

  /** Starts a process for a client. */
  public ClientContext createContext(String name) {
    return createContext(name, drawLocation());
  }

  /** Starts a process for a Kafka client that uses the site port of rack {@code rackIndex}. */
  public ClientContext createSiteContext(String name, int rackIndex) {
    return createContext(name, new KafkaLocation(rackIndex, this::areSitePortsOpen));
  }

  /** Returns whether each storage node has announced its site ports at some time. */
  public boolean areSitePortsOpen() {
    if (!haveSitePortsOpened) {
      ClusterMetadata metadata = cluster.getMetadata();
      haveSitePortsOpened =
          metadata.getSessionStream() != null
              && metadata.getNodes().stream()
                  .allMatch(
                      node ->
                          !node.hasRole(NodeRole.STORAGE)
                              || !node.descriptor().kafkaSitePorts().isEmpty());
    }
    return haveSitePortsOpened;
  }

  private KafkaLocation drawLocation() {
    if (shape.rackCount() == 0 || Draws.drawChance(random, 20)) {
      return KafkaLocation.NONE;
    }
    return new KafkaLocation(
        random.nextInt(shape.rackCount()),
        Draws.drawChance(random, 75) ? this::areSitePortsOpen : () -> false);
  }

  private ClientContext createContext(String name, KafkaLocation location) {
    SimulatedProcess process =
        simulator.getHost(Draws.drawElement(random, HOST_NAMES)).startProcess();
    process.setTaskRunner(
        task -> {
          LogContext.setLabel(simulator.getNowNanos(), name);
          task.run();
        });
    return new ClientContext(
        name, process, shape, history, coverage, cluster::listClientNodeIds, location);
  }

  public List<Client> getClients() {
    return clients;
  }

  /** Returns the number of {@link GroupMember} clients by group id. */
  public Map<String, Long> countGroupMembers() {
    Map<String, Long> counts = new TreeMap<>();
    for (Client client : clients) {
      if (client instanceof GroupMember member) {
        counts.merge(member.getGroupId(), 1L, Long::sum);
      }
    }
    return counts;
  }

  public List<String> getHostNames() {
    return HOST_NAMES;
  }

  public void setLoadEnabled(boolean enabled) {
    isLoadEnabled = enabled;
  }

  /** Lowers the background load from {@code delay} on, until {@link #restoreLoad}. */
  public void reduceLoadAfter(Duration delay) {
    fullLoadEndNanos = simulator.getNowNanos() + delay.toNanos();
  }

  public void restoreLoad() {
    fullLoadEndNanos = Long.MAX_VALUE;
  }

  /**
   * Adds load for a short time, so that a fault meets requests at every stage. Returns that time.
   */
  public Duration startBurst() {
    burstListener.run();
    for (int remaining = random.nextInt(maxBurstSize); remaining > 0; remaining--) {
      simulator.schedule(
          Duration.ofNanos(random.nextLong(BURST_DURATION.toNanos())), this::generateLoad);
    }
    return BURST_DURATION;
  }

  /** Returns what some client has been waiting for since before {@code sinceNanos}, or null. */
  public @Nullable String findPendingWork(long sinceNanos) {
    Map<String, List<TopicPartition>> assignments = new TreeMap<>();
    for (Client client : clients) {
      String pending = client.findPendingWork(sinceNanos);
      if (pending != null) {
        return client.getContext().name() + " " + pending;
      }
      if (client instanceof GroupMember member) {
        assignments
            .computeIfAbsent(member.getGroupId(), _ -> new ArrayList<>())
            .addAll(member.getAssignment());
      }
    }
    List<TopicPartition> partitions = shape.getPartitions();
    boolean isEachAssignedOnce =
        assignments.values().stream()
            .allMatch(
                assigned ->
                    assigned.size() == partitions.size() && assigned.containsAll(partitions));
    return isEachAssignedOnce ? null : "the groups' assignments are " + assignments;
  }

  private Duration drawRequestTimeout() {
    return Duration.ofMillis(Draws.drawValue(random, 800, 2_000, 5_000));
  }

  private void generateBackgroundLoad() {
    generateLoad();
    Duration maxInterval =
        simulator.getNowNanos() < fullLoadEndNanos ? maxLoadInterval : REDUCED_LOAD_INTERVAL;
    simulator.schedule(
        Duration.ofNanos(random.nextLong(maxInterval.toNanos())), this::generateBackgroundLoad);
  }

  private void generateLoad() {
    if (isLoadEnabled) {
      Client client = Draws.drawElement(random, clients);
      client.getContext().process().execute(client::generateLoad);
    }
  }
}
