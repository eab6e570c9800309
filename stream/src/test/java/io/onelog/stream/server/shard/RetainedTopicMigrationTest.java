package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.retained.StoredMessageCodec;
import io.onelog.stream.server.state.StateChanges;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetainedTopicMigrationTest {
  private static final TopicTemplate TEMPLATE = TopicTemplate.parse("devices/{key}/#");
  private static final byte LEGACY_SNAPSHOT_CHANGE = 42;
  private static final byte LEGACY_ENTRY_CHANGE = 45;

  private final StreamShardState state = new StreamShardState(TEMPLATE);

  @ParameterizedTest
  @CsvSource({
    "'devices/a\tb/status', devices/%x610962/status",
    "'devices/a\tb', devices/%x610962",
    "devices/%x610962, devices/%x2578363130393632",
    "devices/%x612f62/status, devices/%x612f62/status",
    "devices/%null, devices/%null",
    "devices/%x41, devices/%x41",
    "'devices/d1/a\tb', 'devices/d1/a\tb'"
  })
  void shouldConvertKeyLevelOfEarlierReleaseOnce(String storedTopic, String expectedTopic) {
    applyChange(LEGACY_SNAPSHOT_CHANGE, createUpdate(storedTopic));
    StreamShardState restored = new StreamShardState(TEMPLATE);
    restored.apply(ByteBuffer.wrap(state.takeSnapshot()));

    assertThat(listTopics(state)).containsExactly(expectedTopic);
    assertThat(listTopics(restored)).containsExactly(expectedTopic);
    assertThat(restored.getRetainedTable().hasMessage(expectedTopic)).isTrue();
  }

  @Test
  void shouldApplyDeviceRemovalOfEarlierReleaseToConvertedTopic() {
    applyChange(LEGACY_SNAPSHOT_CHANGE, createUpdate("devices/a\tb/status"));

    applyChange(LEGACY_ENTRY_CHANGE, new RetainedChange.Removal(1, 7, "devices/a\tb"));
    state.getRetainedTable().commitChanges(1);

    assertThat(listTopics(state)).isEmpty();
  }

  private void applyChange(byte type, RetainedChange change) {
    state.apply(
        StateChanges.writeRecord(type, 0, RetainedChange.CODEC, change, new WireWriter())
            .getView());
  }

  private static RetainedChange createUpdate(String topic) {
    MqttMessage message = new MqttMessage(topic, 1, true, new byte[] {1}, MessageProperties.NONE);
    return new RetainedChange.Update(
        StoredMessageCodec.encodeMessage(new RetainedMessage(0, 0, message), 300),
        RetainedTable.Policy.UNLIMITED,
        Publication.NO_CLIENT);
  }

  private static List<String> listTopics(StreamShardState source) {
    return source.getRetainedTable().listMessages(Long.MAX_VALUE).stream()
        .map(retained -> retained.message().topic())
        .toList();
  }
}
