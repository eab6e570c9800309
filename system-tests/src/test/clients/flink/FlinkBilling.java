import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Writes each device's running total exactly once, and resumes from the last checkpoint.
 *
 * <p>Arguments: BOOTSTRAP_SERVERS CHECKPOINT_DIRECTORY OUTPUT_TOPIC NAMING_STRATEGY
 */
public final class FlinkBilling {
  private static final class ReadingDecoder
      implements KafkaRecordDeserializationSchema<Tuple2<String, Long>> {
    @Override
    public void deserialize(
        ConsumerRecord<byte[], byte[]> record, Collector<Tuple2<String, Long>> output) {
      long reading = Long.parseLong(new String(record.value(), UTF_8));
      output.collect(Tuple2.of(new String(record.key(), UTF_8), reading));
    }

    @Override
    public TypeInformation<Tuple2<String, Long>> getProducedType() {
      return Types.TUPLE(Types.STRING, Types.LONG);
    }
  }

  private static final class FieldEncoder implements SerializationSchema<Tuple2<String, Long>> {
    private final int fieldIndex;

    FieldEncoder(int fieldIndex) {
      this.fieldIndex = fieldIndex;
    }

    @Override
    public byte[] serialize(Tuple2<String, Long> bill) {
      return bill.getField(fieldIndex).toString().getBytes(UTF_8);
    }
  }

  public static void main(String[] arguments) throws Exception {
    String servers = arguments[0];
    Path checkpointDirectory = Path.of(arguments[1]);
    String outputTopic = arguments[2];
    Configuration settings =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval", "300ms",
                "execution.checkpointing.dir", checkpointDirectory.toUri().toString(),
                "execution.checkpointing.externalized-checkpoint-retention",
                    "RETAIN_ON_CANCELLATION",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "1000",
                "rest.bind-address", "127.0.0.1",
                "parallelism.default", "2"));
    findLastCheckpoint(checkpointDirectory)
        .ifPresent(path -> settings.setString("execution.state-recovery.path", path.toString()));
    var environment = StreamExecutionEnvironment.createLocalEnvironment(settings);
    var source =
        KafkaSource.<Tuple2<String, Long>>builder()
            .setBootstrapServers(servers)
            .setTopics("readings")
            .setGroupId(outputTopic)
            .setDeserializer(new ReadingDecoder())
            .build();
    var sink =
        KafkaSink.<Tuple2<String, Long>>builder()
            .setBootstrapServers(servers)
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setTransactionalIdPrefix(outputTopic)
            .setTransactionNamingStrategy(TransactionNamingStrategy.valueOf(arguments[3]))
            // Flink's default of one hour exceeds the brokers' limit, as on Kafka.
            .setProperty("transaction.timeout.ms", "900000")
            .setRecordSerializer(
                KafkaRecordSerializationSchema.<Tuple2<String, Long>>builder()
                    .setTopic(outputTopic)
                    .setKeySerializationSchema(new FieldEncoder(0))
                    .setValueSerializationSchema(new FieldEncoder(1))
                    .build())
            .build();
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "readings")
        .keyBy(reading -> reading.f0)
        .sum(1)
        .sinkTo(sink);
    environment.execute();
  }

  /** Checkpoint ids continue across restarts, and only a complete checkpoint has its metadata. */
  private static Optional<Path> findLastCheckpoint(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.endsWith("_metadata"))
          .map(Path::getParent)
          .max(Comparator.comparingLong(FlinkBilling::parseCheckpointId));
    }
  }

  private static long parseCheckpointId(Path checkpoint) {
    return Long.parseLong(checkpoint.getFileName().toString().substring("chk-".length()));
  }
}
