package io.onelog.mqtt.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.net.RateLimit;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebSocketAdapterTest {
  /** The key is the example of RFC 6455. */
  static final String REQUEST =
      "GET /mqtt HTTP/1.1\r\nHost: gateway\r\nupgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: chat, mqtt\r\nSec-WebSocket-Version: 13\r\n\r\n";

  private final AdapterFixture fixture = AdapterFixture.createWebSocket();

  private void openWebSocket() {
    fixture.receive(REQUEST.getBytes(UTF_8), REQUEST.length()).written.clear();
  }

  @Test
  void shouldSelectMqttSubprotocol() {
    fixture.receive(REQUEST.getBytes(UTF_8), 1);

    assertThat(fixture.written.toByteArray())
        .asString(UTF_8)
        .startsWith("HTTP/1.1 101 ")
        .contains(
            "Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n",
            "Sec-WebSocket-Protocol: mqtt\r\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {", mqtt", "upgrade:", ", Upgrade", "13", "jZQ==", " HTTP/1.1"})
  void shouldRefuseRequestThatLacks(String part) {
    fixture.receive(REQUEST.replace(part, "").getBytes(UTF_8), 7);

    assertThat(fixture.written.toByteArray()).asString(UTF_8).startsWith("HTTP/1.1 400 ");
    assertThat(fixture.isClosed).isTrue();
  }

  @Test
  void shouldBoundRequest() {
    assertThat(fixture.receive("G".repeat(8192).getBytes(UTF_8), 100).isClosed).isTrue();
  }

  @Test
  void shouldPassPlainMqttThrough() {
    fixture.receive(new byte[] {16, 1}, 1).adapted.write(ByteBuffer.wrap(new byte[] {32}));

    assertThat(fixture.received.toByteArray()).containsExactly(16, 1);
    assertThat(fixture.written.toByteArray()).containsExactly(32);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void shouldJoinFramesIntoOneStreamAndAnswerPingBetweenFragments(int pieceBytes) {
    openWebSocket();

    fixture.receive(
        AdapterFixture.parseHex(
            "02 85 37fa213d 7f9f4d5158 89 81 01000000 06 80 fe 0001 01000000 20 82 80 00000000 82 ff 0000000000000001 00000000 3f"),
        pieceBytes);

    assertThat(fixture.received.toByteArray()).asString(UTF_8).isEqualTo("Hello!?");
    assertThat(fixture.written.toByteArray()).asHexString().isEqualTo("8A0107");
  }

  @ParameterizedTest
  @CsvSource({"125, 827D", "126, 827E007E", "65535, 827EFFFF", "65536, 827F0000000000010000"})
  void shouldWriteBinaryFrames(int length, String header) {
    openWebSocket();

    fixture.adapted.write(ByteBuffer.allocate(length));

    assertThat(fixture.written.toByteArray())
        .startsWith(AdapterFixture.parseHex(header))
        .hasSize(header.length() / 2 + length);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
      close,                88 80 00000000,                   880203E8
      text,                 81 80 00000000,                   880203EA
      not masked,           82 00,                            880203EA
      reserved bit,         c2 80 00000000,                   880203EA
      stray continuation,   80 80 00000000,                   880203EA
      unfinished message,   02 80 00000000 82 80 00000000,    880203EA
      fragmented ping,      09 80 00000000,                   880203EA
      long ping,            89 fe,                            880203EA
      negative length,      82 ff 8000000000000000 00000000,  880203EA
      """)
  void shouldCloseOnFrameOtherThanBinaryOrPing(String description, String frames, String reply) {
    openWebSocket();

    fixture.receive(AdapterFixture.parseHex(frames), 1);

    assertThat(fixture.written.toByteArray()).asHexString().isEqualTo(reply);
    assertThat(fixture.isClosed).isTrue();
  }

  @Test
  void shouldHoldFramesWhileReadingIsDisabled() {
    openWebSocket();
    fixture.adapted.setReadEnabled(false);
    fixture.receive(AdapterFixture.parseHex("82 81 00000000 01"), 7);
    assertThat(fixture.received.getSize()).isZero();

    fixture.adapted.setReadEnabled(true);

    assertThat(fixture.received.toByteArray()).containsExactly(1);
  }

  @Test
  void shouldBoundPongsOfClientThatNeverReads() {
    openWebSocket();

    fixture.receive(AdapterFixture.parseHex("89 80 00000000".repeat(20_000)), 600);
    fixture.simulator.runFor(Duration.ofSeconds(20));

    assertThat(fixture.written.getSize()).isEqualTo(16 << 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"89 80 00000000", "8a 80 00000000", "82 80 00000000"})
  void shouldDelayFramesBehindTooManyControlOrEmptyFrames(String frameHex) {
    openWebSocket();
    int frameCount = 3 * RateLimit.DEFAULT.controlPerSecond() + 1;
    byte[] frames = AdapterFixture.parseHex(frameHex.repeat(frameCount) + "82 81 00000000 2a");
    fixture.receive(frames, frames.length);

    fixture.simulator.runFor(Duration.ofMillis(2500));
    assertThat(fixture.received.toByteArray()).isEmpty();

    fixture.simulator.runFor(Duration.ofSeconds(1));
    assertThat(fixture.received.toByteArray()).containsExactly(42);
  }

  @Test
  void shouldReportMemoryOfIncompleteHeaderAndOfUnconsumedPayload() {
    openWebSocket();
    fixture.consumesInput = false;

    fixture.receive(AdapterFixture.parseHex("82 fe 2710"), 4);
    assertThat(fixture.inputMemoryBytes).isPositive();

    fixture.receive(new byte[4 + 10_000], 1000);
    assertThat(fixture.inputMemoryBytes).isBetween(10_000, 30_000);

    fixture.consumesInput = true;
    fixture.receive(AdapterFixture.parseHex("82 81 00000000 00"), 7);
    assertThat(fixture.received.getSize()).isEqualTo(10_001);
    assertThat(fixture.inputMemoryBytes).isZero();
  }
}
