package io.onelog.kafka.protocol;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.junit.jupiter.api.Test;

/** Sends requests that are generated from the protocol's schemas to every offered API version. */
class ApiCoverageTest {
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

  private final KafkaCluster cluster = new KafkaCluster();
  private final SplittableRandom random = new SplittableRandom(7);

  @Test
  void shouldAnswerEveryWellFormedRequestInItsOwnVersion() {
    appendValues(cluster.connectToLeader(0), "a", "b");
    List<WireClient.Call<?>> unanswered = new ArrayList<>();
    forEachRequest(
        (request, version) -> {
          if (request instanceof ProduceRequestData produce && produce.acks() == 0) {
            produce.setAcks((short) 1);
          }
          WireClient client = cluster.connect(random.nextInt(KafkaCluster.NODE_COUNT));
          WireClient.Call<?> call = client.send(request, version);
          // JoinGroup may wait for members of earlier requests, for as long as they asked.
          if (!(request instanceof JoinGroupRequestData)
              && !cluster.getSimulator().tryRunUntil(call::isDone, Duration.ofSeconds(61))) {
            unanswered.add(call);
          }
          cluster.runFor(Duration.ofMillis(1));
          assertThat(unanswered)
              .as("%s v%d", request.getClass().getSimpleName(), version)
              .isEmpty();
          client.close();
        });
    assertNoUnencodableResponse();
  }

  @Test
  void shouldSurviveCorruptedRequests() {
    forEachRequest(
        (request, version) -> {
          ByteBuffer frame = WireClient.encodeFrame(request, version, 0);
          for (int count = random.nextInt(1, 4); count > 0; count--) {
            frame.put(
                random.nextInt(Integer.BYTES, Math.min(frame.limit(), 200)),
                (byte) random.nextInt());
          }
          WireClient client = cluster.connect(random.nextInt(KafkaCluster.NODE_COUNT));
          client.setReadEnabled(false);
          client.sendBytes(frame);
          cluster.runFor(Duration.ofMillis(10));
          client.close();
        });
    assertNoUnencodableResponse();
    assertError(describeTopic(cluster.connect(0), "commands").errorCode(), Errors.NONE);
  }

  private void assertNoUnencodableResponse() {
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      assertThat(
              cluster.getCount(
                  nodeId, "onelog.kafka.connections.closed", "reason", "unencodable_response"))
          .isZero();
    }
  }

  private void forEachRequest(BiConsumer<ApiMessage, Short> action) {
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
      case "UUID" -> random.nextBoolean() ? Uuid.ZERO_UUID : new Uuid(1, number);
      case "STRING" -> STRINGS.get(random.nextInt(STRINGS.size()));
      case "BYTES" -> ByteBuffer.allocate(random.nextInt(8));
      case "RECORDS" -> createBatch("value");
      default -> throw new IllegalArgumentException("no generator for type=" + type);
    };
  }
}
