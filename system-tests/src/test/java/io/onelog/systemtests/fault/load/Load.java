package io.onelog.systemtests.fault.load;

import static org.awaitility.Awaitility.await;

import io.onelog.core.HostPort;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.LoadStopped;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.ScanEnded;
import io.onelog.systemtests.fault.history.Event.Stalled;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;

/**
 * The clients of a fault test: devices, an idempotent producer of their commands, a consumer group
 * with fixed members, a group whose member keeps restarting, a {@link StoppedGroupProbe}, an {@link
 * AbandoningProbe}, a {@link TransactionProbe}, and queries for the latest and the committed
 * offsets. A secured cluster also gets a {@link CredentialProbe}. The streams must be empty at the
 * start.
 */
public final class Load implements AutoCloseable {
  public static final String READINGS = "readings";
  public static final String COMMANDS = "commands";
  static final List<String> STREAMS = List.of(READINGS, COMMANDS);

  private static final String STABLE_GROUP = "stable";
  private static final String RESTARTING_GROUP = "restarting";

  /** By default a consumer that reaches no node drops its metadata, and then rejoins its group. */
  private static final Map<String, Object> STABLE_SETTINGS =
      Map.of("metadata.recovery.strategy", "none");

  /** The poll interval is also the timeout of a JoinGroup whose coordinator has lost power. */
  private static final Map<String, Object> RESTARTING_SETTINGS =
      Map.of("session.timeout.ms", 6000, "max.poll.interval.ms", 12_000);

  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(4);
  private static final Duration READING_INTERVAL = Duration.ofMillis(25);
  private static final Duration COMMAND_INTERVAL = Duration.ofMillis(100);
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(100);

  private interface Cycle {
    void run() throws InterruptedException;
  }

  private static final Duration SCAN_IDLE_TIMEOUT = Duration.ofSeconds(5);

  private final History history;
  private final ClusterSecurity security;
  private final KafkaSettings settings;
  private final KafkaRecorder recorder;
  private final Progress progress = new Progress(List.of(STABLE_GROUP, RESTARTING_GROUP));
  private final List<LoadDevice> devices = new ArrayList<>();
  private final List<GroupMember> stableMembers = new ArrayList<>();
  private final List<TopicPartition> shards = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private List<HostPort> gateways;
  private AbandoningProbe abandoningProbe;
  private TransactionProbe transactionProbe;
  private int offsetQueryCount;
  private volatile boolean isWriting = true;
  private volatile boolean isRunning = true;

  /** {@code security} is null for a cluster without TLS and authentication. */
  public Load(
      String bootstrapServers, ClusterSecurity security, ClientTimeouts timeouts, History history) {
    this.security = security;
    this.history = history;
    settings = new KafkaSettings(bootstrapServers, security, timeouts);
    recorder = new KafkaRecorder(history);
    history.addListener(progress::applyEvent);
  }

  /** Starts the clients and waits for their progress. A gateway's index is its node id. */
  public void start(List<HostPort> gateways, int deviceCount, long seed) throws Exception {
    this.gateways = gateways;
    if (security != null) {
      security.createUserAndRules();
      CredentialProbe probe = new CredentialProbe(security, gateways, history, seed);
      startLoop(QUERY_INTERVAL, probe::runCycle, () -> {});
    }
    createGroups();
    startStableGroup();
    startRestartingGroup();
    startQueries();
    StoppedGroupProbe stoppedGroup = new StoppedGroupProbe(settings, recorder);
    startLoop(QUERY_INTERVAL, stoppedGroup::runCycle, stoppedGroup::close);
    abandoningProbe = new AbandoningProbe(gateways, security, settings, history, seed);
    startLoop(READING_INTERVAL, abandoningProbe::runCycle, () -> {});
    transactionProbe = new TransactionProbe(settings, history, seed);
    startLoop(
        COMMAND_INTERVAL, transactionProbe::runProducerCycle, transactionProbe::closeProducer);
    startLoop(Duration.ZERO, transactionProbe::runConsumerCycle, transactionProbe::closeConsumer);
    Random random = new Random(seed);
    for (int index = 0; index < deviceCount; index++) {
      LoadDevice device =
          new LoadDevice(READINGS, index, gateways, security, history, random.nextLong());
      if (security != null) {
        security.createDevice(device.getId());
      }
      devices.add(device);
      device.start();
      startLoop(READING_INTERVAL, () -> device.runCycle(isWriting), () -> {});
    }
    startCommands();
    awaitProgress();
  }

  /**
   * Waits until a new message of every series is acknowledged and has reached all of its readers.
   */
  public void awaitProgress() {
    progress.awaitObservers(1);
  }

  /** Creates {@code stream} with {@code shardCount} shards, and starts other clients on it. */
  public GrowthTraffic startGrowthTraffic(String stream, int shardCount, long seed)
      throws Exception {
    String template = "devices/{key}/" + stream + "/#";
    if (security != null) {
      security.createDeviceStream(stream, shardCount, template);
    } else {
      try (Admin admin = settings.createAdmin()) {
        admin
            .createTopics(
                List.of(
                    new NewTopic(stream, shardCount, (short) 3)
                        .configs(Map.of("mqtt.topic.template", template))))
            .all()
            .get();
      }
    }
    return new GrowthTraffic(settings, gateways, stream, seed);
  }

  /** Stops the writers and waits until every reader has received what they sent. */
  public void drain() {
    transactionProbe.awaitCommit();
    isWriting = false;
    history.record(new LoadStopped());
    progress.awaitObservers(0);
  }

  /** Follows {@link #drain}, while the devices can still acknowledge their last commands. */
  public void scanEvents() {
    new EventScanner(
            settings, history, devices.stream().map(LoadDevice::getId).collect(Collectors.toSet()))
        .scanEvents();
  }

  /** Reads the streams from offset 0 to their current end. */
  public void scanLog(String reader) {
    abandoningProbe.scanLog(reader);
    if (!isRunning) {
      transactionProbe.scanLog(reader);
    }
    try (KafkaConsumer<String, byte[]> consumer =
        settings.createConsumer(Map.of("max.poll.records", 100_000))) {
      consumer.assign(shards);
      shards.forEach(shard -> consumer.seek(shard, 0));
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(shards);
      await("the end of the log for " + reader)
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                recorder.pollRecords(consumer, reader, reader);
                return shards.stream()
                    .allMatch(shard -> consumer.position(shard) >= endOffsets.get(shard));
              });
    }
  }

  /** Reads the commands from a node that reports no end, until none has arrived for a while. */
  public void scanAvailableCommands(String reader) {
    List<TopicPartition> commandShards =
        shards.stream().filter(shard -> shard.topic().equals(COMMANDS)).toList();
    try (KafkaConsumer<String, byte[]> consumer =
        settings.createConsumer(Map.of("max.poll.records", 100_000))) {
      consumer.assign(commandShards);
      commandShards.forEach(shard -> consumer.seek(shard, 0));
      readUntilIdle(
          reader,
          Duration.ofMillis(1),
          () -> {
            recorder.pollRecords(consumer, reader, reader);
            return commandShards.stream().mapToLong(consumer::position).sum();
          },
          recordCount -> recordCount > 0);
    }
    history.record(new ScanEnded(reader, COMMANDS));
  }

  /** Reads the commands with a new {@code kcat} process that knows only {@code broker}. */
  public void scanWithKcat(String reader, HostPort broker, boolean hasQuorum)
      throws IOException, InterruptedException {
    String command =
        "kcat -C -b %s%s -t %s -o beginning -e -u -f %%p,%%o,%%k,%%s\\n"
            .formatted(broker, security == null ? "" : security.getKcatOptions(), COMMANDS);
    for (String line : hasQuorum ? Program.run(command) : readWithoutEnd(command)) {
      String[] fields = line.split(",", 4);
      MessageId message =
          MessageId.decode(
              new Series(COMMANDS, fields[2]), fields[3].getBytes(StandardCharsets.UTF_8));
      history.record(
          new Read(
              reader,
              reader,
              new TopicPartition(COMMANDS, Integer.parseInt(fields[0])),
              Long.parseLong(fields[1]),
              message));
    }
    history.record(new ScanEnded(reader, COMMANDS));
  }

  /**
   * Returns the lines of {@code command} once every written shard has appeared and no more arrive.
   * It fails if kcat exits, because a survivor cannot know where the log ends.
   */
  private List<String> readWithoutEnd(String command) throws IOException {
    List<String> prefixes =
        history.getEntries().stream()
            .map(History.Entry::event)
            .filter(Produced.class::isInstance)
            .map(event -> ((Produced) event).shard())
            .filter(shard -> shard.topic().equals(COMMANDS))
            .map(shard -> shard.partition() + ",")
            .distinct()
            .toList();
    try (Program kcat = new Program(command)) {
      return readUntilIdle(
          "kcat",
          Duration.ofMillis(100),
          kcat::readOutput,
          lines ->
              prefixes.stream()
                  .allMatch(prefix -> lines.stream().anyMatch(line -> line.startsWith(prefix))));
    }
  }

  /** Returns the result of {@code read} once it is complete and has stopped changing. */
  private static <T> T readUntilIdle(
      String reader, Duration pollInterval, Callable<T> read, Predicate<T> isComplete) {
    AtomicReference<T> previous = new AtomicReference<>();
    return await("the last available command for " + reader)
        .atMost(LocalCluster.TIMEOUT)
        .during(SCAN_IDLE_TIMEOUT)
        .pollInSameThread()
        .pollInterval(pollInterval)
        .until(
            read, result -> result.equals(previous.getAndSet(result)) && isComplete.test(result));
  }

  /** Stops every client. Scans remain possible. */
  @Override
  public void close() throws IOException {
    // The first member to leave causes a rebalance, which the other one may still see.
    stableMembers.forEach(member -> member.setRebalanceExpected(true));
    isRunning = false;
    for (LoadDevice device : devices) {
      device.close();
    }
    await("exit of the client threads")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> threads.stream().noneMatch(Thread::isAlive));
  }

  /** Commits offset 0 for both groups, so that a missing offset is always an error. */
  private void createGroups() throws InterruptedException, ExecutionException {
    try (Admin admin = settings.createAdmin()) {
      admin
          .describeTopics(STREAMS)
          .allTopicNames()
          .get()
          .forEach(
              (name, topic) ->
                  topic
                      .partitions()
                      .forEach(shard -> shards.add(new TopicPartition(name, shard.partition()))));
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      shards.forEach(shard -> offsets.put(shard, new OffsetAndMetadata(0)));
      admin.alterConsumerGroupOffsets(STABLE_GROUP, offsets).all().get();
      admin.alterConsumerGroupOffsets(RESTARTING_GROUP, offsets).all().get();
    }
  }

  private void startStableGroup() {
    List<GroupMember> members =
        Stream.of("stable-0", "stable-1")
            .map(name -> new GroupMember(name, STABLE_GROUP, STABLE_SETTINGS, settings, recorder))
            .toList();
    members.forEach(member -> startLoop(Duration.ZERO, member::runCycle, member::close));
    await("an assignment for each member of " + STABLE_GROUP)
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () ->
                members.stream().allMatch(member -> member.getAssignedShardCount() > 0)
                    && members.stream().mapToInt(GroupMember::getAssignedShardCount).sum()
                        == shards.size());
    members.forEach(member -> member.setRebalanceExpected(false));
    stableMembers.addAll(members);
  }

  private void startRestartingGroup() {
    AtomicInteger memberCount = new AtomicInteger();
    startLoop(
        Duration.ZERO,
        () -> runRestartingMember("restarting-" + memberCount.getAndIncrement()),
        () -> {});
  }

  private void runRestartingMember(String name) {
    try (GroupMember member =
        new GroupMember(name, RESTARTING_GROUP, RESTARTING_SETTINGS, settings, recorder)) {
      while (isRunning && member.getAssignedShardCount() == 0) {
        member.runCycle();
      }
      long startNanos = System.nanoTime();
      while (isRunning && System.nanoTime() - startNanos < RESTART_INTERVAL.toNanos()) {
        member.runCycle();
      }
    }
  }

  private void startQueries() {
    KafkaConsumer<String, byte[]> latest = settings.createConsumer(Map.of());
    startLoop(
        QUERY_INTERVAL,
        () ->
            recorder.queryOffsets(
                Event.LATEST_OFFSET,
                shards,
                () -> latest.endOffsets(shards, KafkaSettings.REQUEST_TIMEOUT)),
        latest::close);
    KafkaConsumer<String, byte[]> committed =
        settings.createConsumer(Map.of("group.id", STABLE_GROUP));
    startLoop(
        QUERY_INTERVAL,
        () -> recorder.queryOffsets(STABLE_GROUP, shards, () -> fetchCommittedOffsets(committed)),
        committed::close);
  }

  /**
   * After a timeout the consumer keeps its request, and answers the next call for the same
   * partitions from it. A new, unknown partition in each call forces a new request.
   */
  private Map<TopicPartition, Long> fetchCommittedOffsets(KafkaConsumer<String, byte[]> consumer) {
    TopicPartition marker = new TopicPartition(READINGS, shards.size() + offsetQueryCount++);
    Set<TopicPartition> partitions = new HashSet<>(shards);
    partitions.add(marker);
    Map<TopicPartition, Long> offsets = new HashMap<>();
    consumer
        .committed(partitions, KafkaSettings.REQUEST_TIMEOUT)
        .forEach((shard, offset) -> offsets.put(shard, offset == null ? -1 : offset.offset()));
    offsets.remove(marker);
    return offsets;
  }

  private void startCommands() {
    KafkaProducer<String, byte[]> producer = settings.createProducer();
    AtomicLong nextSequence = new AtomicLong();
    Cycle sendCommands =
        () -> {
          if (isWriting) {
            long sequence = nextSequence.getAndIncrement();
            devices.forEach(
                device ->
                    recorder.sendMessage(
                        producer, new MessageId(new Series(COMMANDS, device.getId()), sequence)));
          }
        };
    startLoop(COMMAND_INTERVAL, sendCommands, () -> producer.close(KafkaSettings.REQUEST_TIMEOUT));
  }

  private void startLoop(Duration interval, Cycle cycle, Runnable onStop) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    while (isRunning) {
                      cycle.run();
                      Thread.sleep(interval);
                    }
                    onStop.run();
                  } catch (InterruptedException | RuntimeException e) {
                    history.record(new Stalled("a client thread failed with " + e));
                  }
                }));
  }
}
