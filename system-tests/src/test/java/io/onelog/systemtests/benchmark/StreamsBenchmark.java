package io.onelog.systemtests.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.Stores;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a Kafka Streams job with {@code exactly_once_v2}. See scripts/benchmark-transactions. */
@Command(name = "benchmark-transactions", mixinStandardHelpOptions = true)
public final class StreamsBenchmark implements Callable<Integer> {
  private static final String INPUT_TOPIC = "charges";
  private static final String OUTPUT_TOPIC = "totals";
  private static final int KEY_COUNT = 100_000;
  private static final int VALUE_BYTES = 100;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);

  @Option(names = "--cluster", required = true, description = "The cluster.json of the brokers.")
  private Path clusterFile;

  @Option(names = "--rate", defaultValue = "20000", description = "Input records per second.")
  private int rate;

  @Option(names = "--partitions", defaultValue = "12", description = "Of each topic.")
  private int partitionCount;

  @Option(names = "--threads", defaultValue = "4", description = "Each commits every 100 ms.")
  private int threadCount;

  @Option(names = "--warmup-seconds", defaultValue = "45")
  private int warmupSeconds;

  @Option(names = "--seconds", defaultValue = "30", description = "The measured time.")
  private int measuredSeconds;

  @Option(names = "--kill-node", description = "Kills this node after the measured time.")
  private Integer killedNodeId;

  @Option(names = "--kill-coordinator", description = "Kills a transaction coordinator instead.")
  private boolean killsCoordinator;

  private final long[] sentCounts = new long[KEY_COUNT];
  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong committedCount = new AtomicLong();
  private final CommitTimer commits = new CommitTimer();
  private final long[] totals = new long[KEY_COUNT];
  private final List<ProcessHandle> brokers = new ArrayList<>();
  private String servers;
  private volatile boolean isSending = true;
  private volatile boolean isReading = true;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StreamsBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    readClusterFile();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      admin
          .createTopics(
              Stream.of(INPUT_TOPIC, OUTPUT_TOPIC)
                  .map(name -> new NewTopic(name, partitionCount, (short) 3))
                  .toList())
          .all()
          .get();
    }
    KafkaStreams streams = createStreams();
    streams.start();
    Thread sender = Thread.ofPlatform().start(this::sendRecords);
    Thread reader = Thread.ofPlatform().start(this::readTotals);
    Thread.sleep(Duration.ofSeconds(warmupSeconds));
    measureSteadyState();
    if (killsCoordinator) {
      killedNodeId = findCoordinatorId();
    }
    if (killedNodeId != null) {
      commits.takeSummary();
      brokers.get(killedNodeId).destroyForcibly();
      Thread.sleep(Duration.ofSeconds(15));
      System.out.println("After the kill: " + commits.takeSummary());
    }
    isSending = false;
    sender.join();
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (committedCount.get() < sentCount.get() && System.nanoTime() < deadlineNanos) {
      Thread.sleep(100);
    }
    isReading = false;
    reader.join();
    streams.close(Duration.ofSeconds(5));
    boolean isExact = Arrays.equals(totals, sentCounts);
    System.out.printf(
        "Counted %,d of %,d records; the totals are %s%n",
        committedCount.get(), sentCount.get(), isExact ? "exact" : "NOT exact");
    return isExact ? 0 : 1;
  }

  private int findCoordinatorId() throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      String id = admin.listTransactions().all().get().iterator().next().transactionalId();
      return admin.describeTransactions(List.of(id)).description(id).get().coordinatorId();
    }
  }

  private void readClusterFile() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (JsonNode node : new ObjectMapper().readTree(clusterFile.toFile()).get("nodes")) {
      addresses.add(node.get("kafka").asText());
      String pid = Files.readString(Path.of(node.get("pid_file").asText())).strip();
      brokers.add(ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
    }
    servers = String.join(",", addresses);
  }

  private void measureSteadyState() throws InterruptedException {
    commits.takeSummary();
    long startCount = committedCount.get();
    double startCpuSeconds = sumBrokerCpuSeconds();
    Thread.sleep(Duration.ofSeconds(measuredSeconds));
    double cpuSeconds = sumBrokerCpuSeconds() - startCpuSeconds;
    long recordCount = committedCount.get() - startCount;
    System.out.printf(
        "%,d records/s, %.2f broker cores, %.0f records per broker CPU-second%n%s%n",
        recordCount / measuredSeconds,
        cpuSeconds / measuredSeconds,
        recordCount / cpuSeconds,
        commits.takeSummary());
  }

  private double sumBrokerCpuSeconds() {
    return brokers.stream()
        .mapToDouble(broker -> broker.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }

  /** Counts the records of each key, in a store with a changelog. */
  private KafkaStreams createStreams() throws IOException {
    StreamsBuilder builder = new StreamsBuilder();
    builder.stream(INPUT_TOPIC, Consumed.with(Serdes.String(), Serdes.ByteArray()))
        .groupByKey()
        .count(Materialized.as(Stores.inMemoryKeyValueStore("counts")))
        .toStream()
        .to(OUTPUT_TOPIC);
    Properties settings = new Properties();
    settings.put("application.id", "benchmark");
    settings.put("bootstrap.servers", servers);
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("commit.interval.ms", 100);
    settings.put("num.stream.threads", threadCount);
    settings.put(
        "state.dir", Files.createTempDirectory(clusterFile.getParent(), "state").toString());
    return new KafkaStreams(
        builder.build(),
        settings,
        new DefaultKafkaClientSupplier() {
          @Override
          public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
            return commits.createProducer(config);
          }
        });
  }

  /** A tenth of the keys get about half of the records. */
  private void sendRecords() {
    SplittableRandom random = new SplittableRandom();
    long startNanos = System.nanoTime();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers", servers, "linger.ms", 20, "batch.size", 256 << 10),
            new StringSerializer(),
            new ByteArraySerializer())) {
      while (isSending) {
        while (sentCount.get() < (System.nanoTime() - startNanos) / 1e9 * rate && isSending) {
          int key = (int) (Math.pow(random.nextDouble(), 3) * KEY_COUNT);
          byte[] value = new byte[VALUE_BYTES];
          random.nextBytes(value);
          var _ = producer.send(new ProducerRecord<>(INPUT_TOPIC, Integer.toString(key), value));
          sentCounts[key]++;
          sentCount.incrementAndGet();
        }
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  private void readTotals() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            servers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new LongDeserializer())) {
      consumer.assign(
          IntStream.range(0, partitionCount)
              .mapToObj(index -> new TopicPartition(OUTPUT_TOPIC, index))
              .toList());
      while (isReading) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          int key = Integer.parseInt(record.key());
          committedCount.addAndGet(record.value() - totals[key]);
          totals[key] = record.value();
        }
      }
    }
  }
}
