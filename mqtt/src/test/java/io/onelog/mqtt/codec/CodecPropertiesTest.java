package io.onelog.mqtt.codec;

import static io.netty.handler.codec.mqtt.MqttProperties.CONTENT_TYPE;
import static io.netty.handler.codec.mqtt.MqttProperties.CORRELATION_DATA;
import static io.netty.handler.codec.mqtt.MqttProperties.MAXIMUM_PACKET_SIZE;
import static io.netty.handler.codec.mqtt.MqttProperties.PAYLOAD_FORMAT_INDICATOR;
import static io.netty.handler.codec.mqtt.MqttProperties.PUBLICATION_EXPIRY_INTERVAL;
import static io.netty.handler.codec.mqtt.MqttProperties.RECEIVE_MAXIMUM;
import static io.netty.handler.codec.mqtt.MqttProperties.RESPONSE_TOPIC;
import static io.netty.handler.codec.mqtt.MqttProperties.SESSION_EXPIRY_INTERVAL;
import static io.netty.handler.codec.mqtt.MqttProperties.SUBSCRIPTION_IDENTIFIER;
import static io.netty.handler.codec.mqtt.MqttProperties.WILL_DELAY_INTERVAL;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.BinaryProperty;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption.RetainedHandlingPolicy;
import io.onelog.session.Delivery;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.UserProperty;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** Checks the codec against Netty's on random packets, and on random damage to them. */
@PropertyDefaults(edgeCases = EdgeCasesMode.NONE)
class CodecPropertiesTest {
  private static final TopicSyntax TOPIC_SYNTAX = new TopicSyntax(65_535, 1000);
  private static final int MAX_PACKET_BYTES = 1 << 20;

  @Property(tries = 300, seed = "1")
  void shouldDecodePublishEncodedByNetty(
      @ForAll ProtocolVersion version,
      @ForAll("generateMessages") MqttMessage message,
      @ForAll @IntRange(min = 1, max = 65_535) int packetId) {
    ByteBuffer packet = encodePublish(version, message, packetId);
    PublishDecoder decoder = new PublishDecoder(TOPIC_SYNTAX);

    MqttMessage decoded = decoder.decode(version, packet, measure(packet)).toMessage();

    assertThat(decoded).usingRecursiveComparison().isEqualTo(restrict(version, message));
    assertThat(decoder.getPacketId()).isEqualTo(message.qos() == 0 ? 0 : packetId);
  }

  @Property(tries = 300, seed = "2")
  void shouldEncodePublishThatNettyDecodes(
      @ForAll ProtocolVersion version,
      @ForAll("generateMessages") MqttMessage message,
      @ForAll @IntRange(min = 1, max = FixedHeader.MAX_VARINT) int subscriptionId) {
    Delivery delivery =
        new Delivery(7, message.qos(), true, message.retain(), List.of(subscriptionId), message);
    NettyCodec netty = new NettyCodec(version);
    ByteBuffer header = new PacketEncoder().encodePublishHeader(version, delivery);
    ByteBuffer packet = ByteBuffer.allocate(header.remaining() + message.payload().length);

    MqttPublishMessage decoded =
        (MqttPublishMessage)
            netty.decode(packet.put(header).put(message.payload()).flip()).getFirst();

    MqttProperties expectedProperties = toNetty(restrict(version, message).properties());
    if (version == MQTT_5) {
      expectedProperties.add(new IntegerProperty(SUBSCRIPTION_IDENTIFIER, subscriptionId));
    }
    assertThat(decoded.variableHeader().topicName()).isEqualTo(message.topic());
    assertThat(decoded.fixedHeader().qosLevel().value()).isEqualTo(message.qos());
    assertThat(decoded.fixedHeader().isDup()).isEqualTo(message.qos() > 0);
    assertThat(decoded.fixedHeader().isRetain()).isEqualTo(message.retain());
    assertThat(ByteBufUtil.getBytes(decoded.payload())).isEqualTo(message.payload());
    assertThat(decoded.variableHeader().properties().listAll())
        .usingRecursiveComparison()
        .ignoringCollectionOrder()
        .isEqualTo(expectedProperties.listAll());
  }

  @Property(tries = 200, seed = "3")
  void shouldDecodeConnectEncodedByNetty(
      @ForAll ProtocolVersion version,
      @ForAll("generateMessages") MqttMessage will,
      @ForAll("generateStrings") String userName,
      @ForAll @IntRange(min = 1, max = 65_535) int number) {
    ByteBuffer packet = encodeConnect(version, will, userName, number);
    ConnectDecoder decoder = new ConnectDecoder(TOPIC_SYNTAX);

    assertThat(decoder.decodeVersion(packet, measure(packet))).isEqualTo(version);
    boolean isVersion5 = version == MQTT_5;
    assertThat(decoder.decodeRemainder(version))
        .usingRecursiveComparison()
        .isEqualTo(
            new ConnectPacket(
                "d42",
                false,
                number,
                isVersion5 ? number : 0xFFFF_FFFFL,
                isVersion5 ? number : 65_535,
                isVersion5 ? number : FixedHeader.MAX_VARINT,
                0,
                new Will(restrict(version, will), isVersion5 ? number : 0),
                null,
                userName,
                userName.getBytes(UTF_8)));
  }

  @Property(tries = 100, seed = "4")
  void shouldDecodeSubscriptionOptionsEncodedByNetty(
      @ForAll @IntRange(max = 2) int qos,
      @ForAll boolean noLocal,
      @ForAll boolean retainAsPublished,
      @ForAll RetainedHandlingPolicy handling,
      @ForAll @IntRange(min = 1, max = FixedHeader.MAX_VARINT) int identifier) {
    MqttProperties properties = new MqttProperties();
    properties.add(new IntegerProperty(SUBSCRIPTION_IDENTIFIER, identifier));
    MqttSubscriptionOption option =
        new MqttSubscriptionOption(MqttQoS.valueOf(qos), noLocal, retainAsPublished, handling);
    ByteBuffer packet =
        new NettyCodec(MQTT_5)
            .encode(
                MqttMessageBuilders.subscribe()
                    .messageId(9)
                    .properties(properties)
                    .addSubscription("a/+/#", option)
                    .build());

    assertThat(new ControlDecoder(TOPIC_SYNTAX).decodeSubscribe(MQTT_5, packet, measure(packet)))
        .isEqualTo(
            new SubscribePacket(
                9,
                List.of(
                    new Subscription(
                        "a/+/#", qos, noLocal, retainAsPublished, handling.value(), identifier))));
  }

  @Property(tries = 50, seed = "5")
  void shouldReportEveryProperPrefixAsIncomplete(@ForAll("generateMessages") MqttMessage message) {
    ByteBuffer packet = encodePublish(MQTT_5, message, 1);
    for (int length = 0; length < packet.capacity(); length++) {
      assertThat(measure(packet.limit(length))).isEqualTo(FixedHeader.INCOMPLETE);
    }
    assertThat(measure(packet.clear())).isEqualTo(packet.capacity());
  }

  @Property(tries = 300, seed = "6")
  void shouldThrowOnlyProtocolViolationsForDamagedPackets(
      @ForAll ProtocolVersion version,
      @ForAll("generateMessages") MqttMessage message,
      @ForAll long seed) {
    Random random = new Random(seed);
    for (ByteBuffer intact :
        List.of(encodePublish(version, message, 1), encodeConnect(version, message, "user", 1))) {
      for (int i = 0; i < 50; i++) {
        byte[] bytes = intact.array().clone();
        bytes[random.nextInt(Math.min(bytes.length, 80))] = (byte) random.nextInt();
        Throwable thrown = catchThrowable(() -> decodeAnyPacket(version, ByteBuffer.wrap(bytes)));
        if (thrown != null) {
          assertThat(thrown).isInstanceOf(ProtocolViolationException.class);
        }
      }
    }
  }

  @Property(tries = 20, seed = "7")
  void shouldAcceptTheSameUtf8AsTheJdk(@ForAll long seed) {
    int[] boundaryBytes = {
      0x00, 0x41, 0x7F, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC0, 0xC2, 0xDF, 0xE0, 0xED, 0xEF,
      0xF0, 0xF4, 0xF5, 0xF8, 0xFF
    };
    Random random = new Random(seed);
    for (int i = 0; i < 5000; i++) {
      byte[] bytes = new byte[1 + random.nextInt(4)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) boundaryBytes[random.nextInt(boundaryBytes.length)];
      }
      String text = new String(bytes, UTF_8);
      boolean expected = UTF_8.encode(text).equals(ByteBuffer.wrap(bytes)) && !text.contains("\0");
      assertThat(Utf8.isValid(ByteBuffer.wrap(bytes), 0, bytes.length)).isEqualTo(expected);
    }
  }

  @Provide
  Arbitrary<String> generateStrings() {
    return Arbitraries.of("a", "Z", "0", " ", "é", "€", "😀")
        .list()
        .ofMinSize(1)
        .ofMaxSize(8)
        .map(characters -> String.join("", characters));
  }

  @Provide
  Arbitrary<MqttMessage> generateMessages() {
    Arbitrary<String> topics =
        generateStrings().list().ofMinSize(1).ofMaxSize(4).map(levels -> String.join("/", levels));
    Arbitrary<byte[]> bytes = Arbitraries.bytes().array(byte[].class).ofMaxSize(300);
    Arbitrary<MessageProperties> properties =
        Combinators.combine(
                Arbitraries.of(true, false),
                Arbitraries.longs().between(MessageProperties.NO_EXPIRY, 0xFFFF_FFFFL),
                generateStrings().injectNull(0.5),
                topics.injectNull(0.5),
                bytes.injectNull(0.5),
                Combinators.combine(generateStrings(), generateStrings())
                    .as(UserProperty::new)
                    .list()
                    .ofMaxSize(3),
                Arbitraries.just(MessageProperties.NO_PUBLISHER))
            .as(MessageProperties::new);
    return Combinators.combine(
            topics,
            Arbitraries.integers().between(0, 2),
            Arbitraries.of(true, false),
            bytes,
            properties)
        .as(MqttMessage::new);
  }

  private static void decodeAnyPacket(ProtocolVersion version, ByteBuffer packet) {
    int size = measure(packet);
    if (size == FixedHeader.INCOMPLETE) {
      return;
    }
    ConnectDecoder connects = new ConnectDecoder(TOPIC_SYNTAX);
    ControlDecoder controls = new ControlDecoder(TOPIC_SYNTAX);
    switch (FixedHeader.getType(packet)) {
      case CONNECT -> connects.decodeRemainder(connects.decodeVersion(packet, size));
      case PUBLISH -> new PublishDecoder(TOPIC_SYNTAX).decode(version, packet, size);
      case SUBSCRIBE -> controls.decodeSubscribe(version, packet, size);
      case UNSUBSCRIBE -> controls.decodeUnsubscribe(version, packet, size);
      case DISCONNECT -> controls.decodeDisconnect(version, packet, size);
      default -> controls.decodeAcknowledgment(version, packet, size);
    }
  }

  private static int measure(ByteBuffer packet) {
    return FixedHeader.measurePacket(packet, MAX_PACKET_BYTES, true);
  }

  /** Returns what remains of {@code message} in {@code version}. */
  private static MqttMessage restrict(ProtocolVersion version, MqttMessage message) {
    return version == MQTT_5 ? message : message.withProperties(MessageProperties.NONE);
  }

  private static ByteBuffer encodePublish(
      ProtocolVersion version, MqttMessage message, int packetId) {
    return new NettyCodec(version)
        .encode(
            MqttMessageBuilders.publish()
                .topicName(message.topic())
                .qos(MqttQoS.valueOf(message.qos()))
                .retained(message.retain())
                .messageId(packetId)
                .properties(toNetty(message.properties()))
                .payload(Unpooled.wrappedBuffer(message.payload()))
                .build());
  }

  private static ByteBuffer encodeConnect(
      ProtocolVersion version, MqttMessage will, String userName, int number) {
    MqttProperties properties = new MqttProperties();
    for (int id : new int[] {SESSION_EXPIRY_INTERVAL, RECEIVE_MAXIMUM, MAXIMUM_PACKET_SIZE}) {
      properties.add(new IntegerProperty(id, number));
    }
    MqttProperties willProperties = toNetty(will.properties());
    willProperties.add(new IntegerProperty(WILL_DELAY_INTERVAL, number));
    return new NettyCodec(version)
        .encode(
            NettyCodec.createConnect(version, "d42")
                .cleanSession(false)
                .keepAlive(number)
                .properties(properties)
                .username(userName)
                .password(userName.getBytes(UTF_8))
                .willFlag(true)
                .willTopic(will.topic())
                .willQoS(MqttQoS.valueOf(will.qos()))
                .willRetain(will.retain())
                .willMessage(will.payload())
                .willProperties(willProperties)
                .build());
  }

  private static MqttProperties toNetty(MessageProperties source) {
    MqttProperties target = new MqttProperties();
    if (source.utf8Payload()) {
      target.add(new IntegerProperty(PAYLOAD_FORMAT_INDICATOR, 1));
    }
    if (source.expirySeconds() != MessageProperties.NO_EXPIRY) {
      target.add(new IntegerProperty(PUBLICATION_EXPIRY_INTERVAL, (int) source.expirySeconds()));
    }
    if (source.contentType() != null) {
      target.add(new StringProperty(CONTENT_TYPE, source.contentType()));
    }
    if (source.responseTopic() != null) {
      target.add(new StringProperty(RESPONSE_TOPIC, source.responseTopic()));
    }
    if (source.correlationData() != null) {
      target.add(new BinaryProperty(CORRELATION_DATA, source.correlationData()));
    }
    for (UserProperty property : source.userProperties()) {
      target.add(new MqttProperties.UserProperty(property.name(), property.value()));
    }
    return target;
  }
}
