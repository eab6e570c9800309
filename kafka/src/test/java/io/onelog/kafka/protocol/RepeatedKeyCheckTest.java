package io.onelog.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedKeyCheckTest {
  private static final int NAME_COUNT = 900;

  @ParameterizedTest
  @CsvSource({"1801, false", "20, true"})
  void shouldRefuseDistinctNamesThatShareFewHashSlots(int slotCount, boolean expectedRefused) {
    var create = new CreateTopicsRequestData();
    addElements(create.topics(), slotCount, name -> new CreatableTopic().setName(name));
    var produce = new ProduceRequestData();
    addElements(produce.topicData(), slotCount, name -> new TopicProduceData().setName(name));
    var alter = new AlterConfigsRequestData();
    addElements(
        alter.resources(),
        slotCount,
        name ->
            new AlterConfigsResource()
                .setResourceType((byte) name.hashCode())
                .setResourceName(name));

    for (ApiMessage request : List.of(create, produce, alter)) {
      ApiKeys api = ApiKeys.forId(request.apiKey());
      short version = api.oldestVersion();
      ByteBuffer body = MessageUtil.toByteBufferAccessor(request, version).buffer();
      Throwable refusal =
          catchThrowable(() -> new RequestReader(body, 100_000).readBody(api, version));
      assertThat(refusal != null).as("%s: %s", api, refusal).isEqualTo(expectedRefused);
    }
  }

  /** The codec grows a request's table through 4,003 slots, and a response's through 3,071. */
  @ParameterizedTest
  @CsvSource({
    "CREATE_TOPICS, 4003, true",
    "JOIN_GROUP, 4003, true",
    "CREATE_TOPICS, 3071, true",
    "METADATA, 3071, true",
    "METADATA, 4003, false",
    "CREATE_TOPICS, 5001, false"
  })
  void shouldRefuseOnlyCollisionsInTableSizesThatCodecUses(
      ApiKeys api, int slotCount, boolean expectedRefused) {
    Stream<String> names =
        new Random(1)
            .longs()
            .mapToObj(number -> "t" + number)
            .filter(name -> (name.hashCode() & Integer.MAX_VALUE) % slotCount < 20)
            .limit(2500);

    assertThat(isRefused(api, names)).isEqualTo(expectedRefused);
  }

  @ParameterizedTest
  @CsvSource({"tenant-%04d-events, 1892", "topic-%d, 9000", "t%04x, 9000"})
  void shouldAcceptConsecutivelyNumberedNames(String format, int nameCount) {
    for (ApiKeys api : List.of(ApiKeys.CREATE_TOPICS, ApiKeys.METADATA)) {
      assertThat(isRefused(api, IntStream.range(0, nameCount).mapToObj(format::formatted)))
          .isFalse();
    }
  }

  private static boolean isRefused(ApiKeys api, Stream<String> names) {
    ApiMessage request = api.messageType.newRequest();
    if (request instanceof CreateTopicsRequestData create) {
      // The default table would be resized through the colliding sizes.
      create.setTopics(new CreateTopicsRequestData.CreatableTopicCollection(10_000));
    }
    for (String name : names.toList()) {
      switch (request) {
        case CreateTopicsRequestData create ->
            create.topics().add(new CreatableTopic().setName(name));
        case JoinGroupRequestData join ->
            join.protocols().add(new JoinGroupRequestProtocol().setName(name));
        case MetadataRequestData metadata ->
            metadata.topics().add(new MetadataRequestTopic().setName(name));
        default -> throw new IllegalArgumentException("unsupported api=" + api);
      }
    }
    short version = api.oldestVersion();
    ByteBuffer body = MessageUtil.toByteBufferAccessor(request, version).buffer();
    return catchThrowable(() -> RepeatedKeyCheck.checkRequest(api, version, body, 100_000)) != null;
  }

  private static <T> void addElements(
      Collection<T> target, int slotCount, Function<String, T> factory) {
    new Random(1)
        .longs()
        .mapToObj(number -> factory.apply("t" + number))
        .filter(
            element -> (element.hashCode() & Integer.MAX_VALUE) % (2 * NAME_COUNT + 1) < slotCount)
        .limit(NAME_COUNT)
        .forEach(target::add);
  }
}
