package io.onelog.kafka.testing;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.createBatch;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/** Generates well-formed requests from the schemas of every offered API version. */
public final class RequestGenerator {
  private static final int ROUND_COUNT = 12;
  private static final List<String> STRINGS =
      List.of(
          TOPIC,
          TOPIC,
          "orders",
          "",
          "consumer",
          "retention.ms",
          "-1",
          "x".repeat(Short.MAX_VALUE));
  private static final long[] NUMBERS = {
    0, 0, 0, 1, 1, 2, -1, -1, -2, 5_000, Integer.MIN_VALUE, Integer.MAX_VALUE
  };

  private final KafkaCluster cluster;
  private final SplittableRandom random;

  public RequestGenerator(KafkaCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  public void forEachRequest(BiConsumer<ApiMessage, Short> action) {
    ApiVersionsResponseData offered = cluster.connect(0).call(new ApiVersionsRequestData(), 4);
    for (ApiVersion api : offered.apiKeys()) {
      ApiKeys key = ApiKeys.forId(api.apiKey());
      for (short version = key.oldestVersion(); version <= api.maxVersion(); version++) {
        for (int round = 0; round < ROUND_COUNT; round++) {
          Schema schema = key.messageType.requestSchemas()[version];
          Struct struct = generateStruct(schema);
          ByteBuffer bytes = ByteBuffer.allocate(struct.sizeOf());
          struct.writeTo(bytes);
          ApiMessage request = key.messageType.newRequest();
          request.read(new ByteBufferAccessor(bytes.flip()), version);
          action.accept(request, version);
        }
      }
    }
  }

  private Struct generateStruct(Schema schema) {
    Struct struct = new Struct(schema);
    for (BoundField field : schema.fields()) {
      struct.set(field, generateValue(field.def.type));
    }
    return struct;
  }

  private Object generateValue(Type type) {
    if (type.isArray()) {
      Type elementType = type.arrayElementType().orElseThrow();
      return Stream.generate(() -> generateValue(elementType)).limit(random.nextInt(3)).toArray();
    }
    if (type.isNullable() && random.nextBoolean()) {
      return null;
    }
    if (type instanceof Schema schema) {
      return generateStruct(schema);
    }
    if (type instanceof TaggedFields) {
      return new TreeMap<>();
    }
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
      case "BOOLEAN" -> random.nextBoolean();
      case "INT8" -> (Object) (byte) number;
      case "INT16" -> (Object) (short) number;
      case "INT32" -> (Object) (int) number;
      case "INT64" -> (Object) number;
      case "FLOAT64" -> (Object) (double) number;
      case "UUID" -> random.nextBoolean() ? Uuid.ZERO_UUID : new Uuid(1, number);
      case "STRING" -> STRINGS.get(random.nextInt(STRINGS.size()));
      case "BYTES" -> ByteBuffer.allocate(random.nextInt(8));
      case "RECORDS" -> createBatch("value");
      default -> throw new IllegalArgumentException("no generator for type=" + type);
    };
  }

  /** Adds a partition to a request that has none, and would therefore close its connection. */
  public static void addMissingPartition(ProduceRequestData request) {
    if (request.topicData().stream().allMatch(topic -> topic.partitionData().isEmpty())) {
      request
          .topicData()
          .add(
              new ProduceRequestData.TopicProduceData()
                  .setName("added")
                  .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData())));
    }
  }
}
