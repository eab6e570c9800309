package io.onelog.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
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
