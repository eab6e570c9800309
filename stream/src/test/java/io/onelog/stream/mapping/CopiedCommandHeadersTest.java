package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.stream.KafkaBatches;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that a stream processor derives from a Kafka producer's have no {@code mqtt.origin}. */
class CopiedCommandHeadersTest {
  private static final int SHARD_COUNT = 8;
  private static final long WINDOW_START_MILLIS = 1_800_000_000_000L;
  private static final byte[] KEY = "d42".getBytes(UTF_8);
  private static final int KEY_SHARD_INDEX =
      Partitioner.selectShard(new Slice().wrap(KEY), SHARD_COUNT);
  private static final Header RETAIN = new RecordHeader("mqtt.retain", new byte[] {'1'});
  private static final Header SUBTOPIC = new RecordHeader("mqtt.topic", "limit".getBytes(UTF_8));

  @ParameterizedTest
  @ValueSource(ints = {8, 12, 16})
  void shouldAcceptWindowedKeysWithoutRetainingThem(int suffixBytes) {
    ProducedRecordCheck check = createCheck("hourly/{key}/#", KEY_SHARD_INDEX);

    for (int windowIndex = 0; windowIndex < 20; windowIndex++) {
      check.accept(createRecord(createWindowedKey(windowIndex, suffixBytes), RETAIN));
    }

    assertThat(check.hasRetainedRecord()).isFalse();
  }

  @Test
  void shouldAcceptWindowedKeysInTheirShardFromBeforeSplit() {
    MutableMetadataView view = new MutableMetadataView();
    view.publish(
        new ClusterMetadataBuilder()
            .addNodes(3)
            .addInitialStreams(SHARD_COUNT)
            .addStream(4, "output", "hourly/{key}/#", SHARD_COUNT)
            .build());
    StreamInfo split =
        requireNonNull(view.getMetadata().getStreamByName("output"))
            .withGrowth(
                List.of(new GrowthStep(1, SHARD_COUNT, List.of(0L), Map.of(), Set.of())), null);
    ProducedRecordCheck check = new ProducedRecordCheck(new TopicResolver(view), split, 0);

    for (int windowIndex = 0; windowIndex < 20; windowIndex++) {
      check.accept(createRecord(createWindowedKey(windowIndex, 8), RETAIN));
    }

    assertThat(KEY_SHARD_INDEX).isNotZero();
    assertThat(check.hasRetainedRecord()).isFalse();
  }

  @Test
  void shouldRefuseBatchThatWouldRetainWindowedKey() {
    ProducedRecordCheck check = createCheck("hourly/{key}/#", KEY_SHARD_INDEX);
    check.accept(createRecord(KEY, RETAIN));

    assertThatThrownBy(() -> check.accept(createRecord(createWindowedKey(0, 8), RETAIN)))
        .hasMessageContaining("windowed");
  }

  @Test
  void shouldIgnoreRetainAndSubtopicInStreamWithoutMqttTopics() {
    ProducedRecordCheck check = createCheck("none", KEY_SHARD_INDEX ^ 1);

    check.accept(createRecord(KEY, RETAIN, SUBTOPIC));

    assertThat(check.hasRetainedRecord()).isFalse();
  }

  @Test
  void shouldAcceptCopiedSubtopicInTemplateWithoutWildcard() {
    ProducedRecordCheck check = createCheck("totals/{key}", KEY_SHARD_INDEX);
    RecordReader derived = createRecord(KEY, SUBTOPIC);

    check.accept(derived);

    assertThat(RecordDecoder.decodeTopic(TopicTemplate.parse("totals/{key}"), derived))
        .isEqualTo("totals/d42");
    assertThat(RecordDecoder.decodeTopic(TopicTemplate.CATCH_ALL, derived)).isEqualTo("d42");
  }

  @Test
  void shouldRefuseControlCharacterInSubtopicExceptInRetainedDeletion() {
    ProducedRecordCheck check = createCheck("hourly/{key}/#", KEY_SHARD_INDEX);
    Header subtopic = new RecordHeader("mqtt.topic", "a\nb".getBytes(UTF_8));

    assertThatThrownBy(() -> check.accept(createRecord(KEY, subtopic, RETAIN)))
        .hasMessageContaining("control character");
    assertThatThrownBy(() -> check.accept(createRecord(KEY, new byte[0], subtopic)))
        .hasMessageContaining("control character");
    check.startBatch(false, 0);
    check.accept(createRecord(KEY, new byte[0], subtopic, RETAIN));
    assertThat(check.hasRetainedRecord()).isTrue();
  }

  @Test
  void shouldRefuseControlCharacterInKeyThatIsWholeTopic() {
    ProducedRecordCheck check = createCheck("mqtt", "none", 0);

    assertThatThrownBy(() -> check.accept(createRecord("a\nb".getBytes(UTF_8))))
        .hasMessageContaining("control character");
    check.accept(createRecord(new byte[] {0, '\n'}));
  }

  /** The copy equals, byte for byte, a command that is forwarded on purpose. */
  @Test
  void shouldApplyCopiedSubtopicInTemplateWithWildcard() {
    RecordReader derived = createRecord(KEY, SUBTOPIC);

    createCheck("hourly/{key}/#", KEY_SHARD_INDEX).accept(derived);

    assertThat(RecordDecoder.decodeTopic(TopicTemplate.parse("hourly/{key}/#"), derived))
        .isEqualTo("hourly/d42/limit");
  }

  private static byte[] createWindowedKey(int windowIndex, int suffixBytes) {
    return ByteBuffer.allocate(KEY.length + suffixBytes)
        .put(KEY)
        .putLong(WINDOW_START_MILLIS + windowIndex * 3_600_000L)
        .array();
  }

  private static ProducedRecordCheck createCheck(String template, int shardIndex) {
    return createCheck("output", template, shardIndex);
  }

  private static ProducedRecordCheck createCheck(
      String streamName, String template, int shardIndex) {
    MutableMetadataView view = new MutableMetadataView();
    view.publish(
        new ClusterMetadataBuilder()
            .addNodes(3)
            .addInitialStreams(SHARD_COUNT)
            .addStream(4, "output", template, SHARD_COUNT)
            .build());
    return new ProducedRecordCheck(
        new TopicResolver(view),
        requireNonNull(view.getMetadata().getStreamByName(streamName)),
        shardIndex);
  }

  private static RecordReader createRecord(byte[] key, Header... headers) {
    return createRecord(key, new byte[1], headers);
  }

  private static RecordReader createRecord(byte[] key, byte[] value, Header... headers) {
    RecordReader reader = new RecordReader(KafkaBatches.DECOMPRESSOR);
    reader.wrap(
        KafkaBatches.createBatch(Compression.NONE, new SimpleRecord(0, key, value, headers)));
    assertThat(reader.next()).isTrue();
    return reader;
  }
}
