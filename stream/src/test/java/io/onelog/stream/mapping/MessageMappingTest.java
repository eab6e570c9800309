package io.onelog.stream.mapping;

import static io.onelog.stream.KafkaBatches.DECOMPRESSOR;
import static io.onelog.stream.KafkaBatches.createBatch;
import static io.onelog.stream.KafkaBatches.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageMappingTest {
  private static final int SHARD_COUNT = 8;

  private final ClusterMetadataBuilder metadata =
      new ClusterMetadataBuilder()
          .addNodes(3)
          .addInitialStreams(SHARD_COUNT)
          .addStream(4, "status", "{key}/é", SHARD_COUNT)
          .addStream(5, "sites", "é/a/{key}/#", SHARD_COUNT);
  private final MutableMetadataView view = new MutableMetadataView();
  private final TopicResolver resolver = new TopicResolver(view);

  MessageMappingTest() {
    view.publish(metadata.build());
  }

  /** Stream 3 is the catch-all stream, and 6 does not exist yet. */
  @ParameterizedTest
  @CsvSource({
    "4, 3, true",
    "3, 6, true",
    "1, 3, false",
    "3, 3, false",
    "3, 4, false",
    "5, 4, false"
  })
  void shouldShareTopicsOnlyWithOlderCatchAllOrUnknownStream(
      int streamId, int otherStreamId, boolean expected) {
    assertThat(resolver.mayShareTopic(streamId, otherStreamId)).isEqualTo(expected);
  }

  @Provide
  Arbitrary<MqttMessage> provideMessages() {
    Arbitrary<String> levels = Arbitraries.of("devices", "readings", "é", "a", "", "%null", "%x2f");
    Arbitrary<String> topics =
        Combinators.combine(
                Arbitraries.of("", "devices/", "devices/d42/readings/", "é/a/", "$sessions/"),
                levels.list().ofMaxSize(3))
            .as((prefix, rest) -> prefix + String.join("/", rest))
            .filter(topic -> !topic.isEmpty());
    Arbitrary<String> texts = Arbitraries.of("", "é", "mqtt.qos", "mqtt.user.mqtt.a", "mqtt.", "a");
    Arbitrary<byte[]> bytes = Arbitraries.bytes().array(byte[].class).ofMaxSize(20);
    Arbitrary<MessageProperties> properties =
        Combinators.combine(
                Arbitraries.of(true, false),
                Arbitraries.longs().between(MessageProperties.NO_EXPIRY, 0xFFFF_FFFFL),
                texts.injectNull(0.5),
                topics.injectNull(0.5),
                bytes.injectNull(0.5),
                Combinators.combine(texts, texts).as(UserProperty::new).list().ofMaxSize(4),
                Arbitraries.longs().greaterOrEqual(0))
            .as(MessageProperties::new);
    return Combinators.combine(
            topics, Arbitraries.of(0, 1, 2), Arbitraries.of(true, false), bytes, properties)
        .as(MqttMessage::new);
  }

  @Property(seed = "1")
  void shouldRestoreEveryMessageFromItsRecord(@ForAll("provideMessages") MqttMessage message) {
    Publication publication = new Publication().setMessage(message);
    ShardId shard = requireNonNull(resolver.resolve(publication));
    StreamInfo stream = requireNonNull(view.getMetadata().findStreamForTopic(message.topic()));
    RecordReader reader = readFirstRecord(encodeBatch(publication));

    assertThat(shard.streamId()).isEqualTo(stream.id());
    assertThat(shard.index()).isEqualTo(Partitioner.selectShard(reader.getKey(), SHARD_COUNT));
    // A copy made by a Kafka client must be accepted too.
    new ProducedRecordCheck(resolver, stream, shard.index()).accept(reader);
    assertThat(RecordDecoder.decodeMessage(stream.config().template(), reader))
        .usingRecursiveComparison()
        .isEqualTo(message);
  }

  @Test
  void shouldDeliverStoredRecordAboveHeaderLimitWithItsFirstUserProperties() {
    Header[] headers = new Header[200_000];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    headers[headers.length - 1] = new RecordHeader("mqtt.qos", new byte[] {'1'});

    MqttMessage message =
        requireNonNull(
            RecordDecoder.decodeMessage(
                getStream("commands").config().template(), produce("d42", headers)));

    assertThat(message.qos()).isOne();
    assertThat(message.properties().userProperties().size()).isEqualTo(1024);
  }

  @Test
  void shouldRefuseRecordWithTooManyTopicLevels() {
    String levels = "a/".repeat(128);
    RecordReader deepHeader =
        produce("d42", new RecordHeader("mqtt.topic", levels.getBytes(UTF_8)));

    assertThatThrownBy(
            () -> new ProducedRecordCheck(resolver, getStream("commands"), 0).accept(deepHeader))
        .hasMessageContaining("levelCount=129");
    assertThatThrownBy(
            () -> new ProducedRecordCheck(resolver, getStream("mqtt"), 0).accept(produce(levels)))
        .hasMessageContaining("levelCount=129");
  }

  @Test
  void shouldLimitRetainedRecordsPerBatch() {
    RecordReader reader = produce("d42", new RecordHeader("mqtt.retain", new byte[] {'1'}));
    int keyShard = Partitioner.selectShard(reader.getKey(), SHARD_COUNT);
    ProducedRecordCheck check = new ProducedRecordCheck(resolver, getStream("commands"), keyShard);
    for (int count = 0; count < 10_000; count++) {
      check.accept(reader);
      reader.rewindHeaders();
    }

    assertThatThrownBy(() -> check.accept(reader)).hasMessageContaining("maxRetainedRecordCount");
  }

  @Test
  void shouldWriteNoHeaderForDefaults() {
    Record record = publish("devices/d42/readings", 2, false, MessageProperties.NONE);

    assertThat(record.key()).isEqualTo(UTF_8.encode("d42"));
    assertThat(record.headers()).isEmpty();
  }

  @Test
  void shouldWriteDocumentedHeaders() {
    List<UserProperty> userProperties =
        List.of(new UserProperty("unit", "kWh"), new UserProperty("mqtt.qos", "0"));
    MessageProperties properties =
        new MessageProperties(true, 60, "json", "a/b", "id".getBytes(UTF_8), userProperties, 9);

    Record record = publish("devices/d42/readings/x/y", 1, true, properties);

    assertThat(Arrays.stream(record.headers()))
        .map(header -> header.key() + "=" + new String(header.value(), UTF_8))
        .containsExactly(
            "mqtt.topic=x/y",
            "mqtt.qos=1",
            "mqtt.retain=1",
            "mqtt.payload-format=1",
            "mqtt.message-expiry=60",
            "mqtt.content-type=json",
            "mqtt.response-topic=a/b",
            "mqtt.correlation-data=id",
            "mqtt.publisher=9",
            "mqtt.origin=1210866599,24912673,49,563,820,278122,2144446655,108266488,2113",
            "unit=kWh",
            "mqtt.user.mqtt.qos=0");
  }

  @Test
  void shouldFollowStreamCreationAndDeletion() {
    Publication publication = createPublication("orders/k1", 1, false, MessageProperties.NONE);
    assertThat(requireNonNull(resolver.resolve(publication)).streamId()).isEqualTo(3);

    view.publish(metadata.addStream(6, "orders", "orders/{key}/x", 1).build());
    publication = createPublication("orders/k1/x", 1, false, MessageProperties.NONE);
    assertThat(resolver.resolve(publication)).isEqualTo(new ShardId(6, 0));

    view.publish(metadata.removeStream(6).removeStream(3).build());
    assertThat(resolver.resolve(publication)).isNull();
  }

  @Test
  void shouldDeliverKafkaRecordAtQos2WithoutItsBinaryHeaders() {
    RecordReader reader =
        produce(
            null,
            new RecordHeader("binary", new byte[] {(byte) 0xFF}),
            new RecordHeader("absent", null),
            new RecordHeader("text", new byte[] {'a'}));

    MqttMessage message =
        requireNonNull(
            RecordDecoder.decodeMessage(getStream("commands").config().template(), reader));

    assertThat(message.topic()).isEqualTo("devices/%null/commands");
    assertThat(message.qos()).isEqualTo(2);
    assertThat(message.payload()).isEmpty();
    assertThat(message.properties().userProperties())
        .containsExactly(new UserProperty("text", "a"));
  }

  @Test
  void shouldHaveNoTopicLongerThanMqttAllows() {
    RecordReader reader = produce("k".repeat(65_530));

    assertThat(RecordDecoder.decodeTopic(getStream("commands").config().template(), reader))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "commands, d42, mqtt.qos, 3",
    "commands, d42, mqtt.qos, ''",
    "commands, d42, mqtt.retain, yes",
    "commands, d42, mqtt.topic, a/#",
    "commands, d42, mqtt.message-expiry, 4294967296",
    "commands, d42, mqtt.publisher, 99999999999999999999",
    "commands, d42, mqtt.response-topic, ''",
    "mqtt, devices/d42/commands, name, value",
  })
  void shouldRefuseRecordWithoutFaithfulMqttView(
      String streamName, String key, String name, String value) {
    RecordReader reader = produce(key, new RecordHeader(name, value.getBytes(UTF_8)));
    ProducedRecordCheck check = new ProducedRecordCheck(resolver, getStream(streamName), 0);

    assertThatThrownBy(() -> check.accept(reader)).isInstanceOf(InvalidBatchException.class);
  }

  @Test
  void shouldAcceptRetainedRecordOnlyInShardOfItsKey() {
    RecordReader reader = produce("d42", new RecordHeader("mqtt.retain", new byte[] {'1'}));
    int keyShard = Partitioner.selectShard(reader.getKey(), SHARD_COUNT);
    StreamInfo stream = getStream("commands");

    assertThatCode(() -> new ProducedRecordCheck(resolver, stream, keyShard).accept(reader))
        .doesNotThrowAnyException();
    reader.rewindHeaders();
    assertThatThrownBy(() -> new ProducedRecordCheck(resolver, stream, keyShard ^ 1).accept(reader))
        .hasMessageContaining("belongs in partition " + keyShard);
  }

  @Property(seed = "1")
  void shouldApplyOnlyCorrelationDataAndUserPropertiesOfCopiedHeaders(
      @ForAll("provideMessages") MqttMessage reading) {
    MessageProperties properties = reading.properties();
    Header[] headers =
        publish(reading.topic(), reading.qos(), reading.retain(), properties).headers();

    assertThat(decodeCommand(headers))
        .usingRecursiveComparison()
        .isEqualTo(
            new MqttMessage(
                "devices/d42/commands",
                2,
                false,
                new byte[0],
                new MessageProperties(
                    false,
                    MessageProperties.NO_EXPIRY,
                    null,
                    null,
                    properties.correlationData(),
                    properties.userProperties(),
                    MessageProperties.NO_PUBLISHER)));
  }

  @Test
  void shouldNotTakeDerivedCommandForMessageOfReadingsPublisher() {
    Record reading =
        publish("devices/d42/readings", 2, false, MessageProperties.NONE.withPublisherId(9));

    assertThat(decodeCommand(reading.headers()).properties().publisherId())
        .isEqualTo(MessageProperties.NO_PUBLISHER);
  }

  @ParameterizedTest
  @CsvSource({"commands", "status", "mqtt"})
  void shouldAcceptCopiedRetainAndSubtopicInEveryShard(String streamName) {
    Record reading = publish("devices/d42/readings/power", 1, true, MessageProperties.NONE);

    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      var check = new ProducedRecordCheck(resolver, getStream(streamName), shardIndex);
      check.accept(produce("d42", reading.headers()));
      assertThat(check.hasRetainedRecord()).isFalse();
    }
  }

  @Test
  void shouldApplyHeadersThatProducerAddsToOrChangesInCopy() {
    MessageProperties expiring = MessageProperties.NONE.withExpirySeconds(10);
    Header[] copied = publish("devices/d42/readings/power", 0, true, expiring).headers();
    Header[] headers = Arrays.copyOf(copied, copied.length + 1);
    headers[0] = new RecordHeader("mqtt.topic", "limit".getBytes(UTF_8));
    headers[copied.length] = new RecordHeader("mqtt.retain", new byte[] {'1'});

    assertThat(decodeCommand(headers))
        .usingRecursiveComparison()
        .isEqualTo(
            new MqttMessage(
                "devices/d42/commands/limit", 2, true, new byte[0], MessageProperties.NONE));
  }

  private MqttMessage decodeCommand(Header... headers) {
    return requireNonNull(
        RecordDecoder.decodeMessage(
            getStream("commands").config().template(), produce("d42", headers)));
  }

  private StreamInfo getStream(String name) {
    return requireNonNull(view.getMetadata().getStreamByName(name));
  }

  private Record publish(String topic, int qos, boolean retain, MessageProperties properties) {
    Publication publication = createPublication(topic, qos, retain, properties);
    resolver.resolve(publication);
    return readRecords(encodeBatch(publication)).getFirst();
  }

  private static Publication createPublication(
      String topic, int qos, boolean retain, MessageProperties properties) {
    return new Publication()
        .setMessage(new MqttMessage(topic, qos, retain, new byte[1], properties));
  }

  private static RecordReader produce(@Nullable String key, Header... headers) {
    byte[] keyBytes = key == null ? null : key.getBytes(UTF_8);
    return readFirstRecord(
        createBatch(Compression.NONE, new SimpleRecord(1, keyBytes, null, headers)));
  }

  private static ByteBuffer encodeBatch(Publication publication) {
    WireWriter body = new WireWriter();
    new RecordEncoder().writeBody(publication, body);
    BatchWriter writer = new BatchWriter();
    writer.appendRecord(1, new Slice().wrap(body.toByteArray()));
    return writer.finish();
  }

  private static RecordReader readFirstRecord(ByteBuffer batch) {
    RecordReader reader = new RecordReader(DECOMPRESSOR).wrap(batch);
    assertThat(reader.next()).isTrue();
    return reader;
  }
}
