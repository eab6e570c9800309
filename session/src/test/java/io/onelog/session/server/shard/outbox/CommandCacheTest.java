package io.onelog.session.server.shard.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {0, 16, 4_000})
  void shouldKeepLatestCommandsWithinCapacity(int correlationBytes) {
    CommandCache cache = new CommandCache(CAPACITY_BYTES);
    int commandCount = 50_000;
    assertThat(cache.findCommand(getSource(0), 0)).isNull();
    for (int number = 0; number < commandCount; number++) {
      cache.putCommand(getSource(number), createCommand(number, correlationBytes));
    }

    int keptCount = 0;
    for (int number = 0; number < commandCount; number++) {
      SourceMessage found = cache.findCommand(getSource(number), number / 4);
      if (found != null || number >= commandCount - 100) {
        assertThat(found)
            .usingRecursiveComparison()
            .isEqualTo(createCommand(number, correlationBytes));
        keptCount++;
      }
    }
    assertThat((long) keptCount * (48 + correlationBytes))
        .isBetween(CAPACITY_BYTES / 4L, (long) CAPACITY_BYTES);
  }

  private static ShardId getSource(int number) {
    return new ShardId(number % 2, number / 2 % 2);
  }

  private static SourceMessage createCommand(int number, int correlationBytes) {
    byte[] data =
        correlationBytes == 0
            ? null
            : ("%0" + correlationBytes + "d").formatted(number).getBytes(UTF_8);
    MessageProperties properties =
        new MessageProperties(
            false, number, null, null, data, List.of(), MessageProperties.NO_PUBLISHER);
    return new SourceMessage(
        number / 4,
        number + 1L,
        new MqttMessage("", 0, false, new byte[0], properties),
        false,
        number + 2L);
  }
}
