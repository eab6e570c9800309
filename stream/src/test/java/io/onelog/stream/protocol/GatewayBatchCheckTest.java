package io.onelog.stream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.transport.Endpoint;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayBatchCheckTest {
  private static final int GATEWAY_ID = 100;
  private static final long CLIENT_KEY = 7;

  /** The lengths are zigzag varints: 01 is null, and 02 is one byte. */
  @ParameterizedTest
  @CsvSource({
    "026b 0276 00, true",
    "01 01 02 0268 01, true",
    "'', false",
    "026b 0276, false",
    "026b 0276 00 00, false",
    "03 0276 00, false",
    "026b 7e76 00, false",
    "01 01 01, false",
    "01 01 02 01 01, false"
  })
  void shouldAcceptOnlyCompleteRecordBody(String body, boolean isValid) {
    ByteBuffer batches = createBatch(HexFormat.of().parseHex(body.replace(" ", "")), 0);

    assertThat(new WriteRequest(batches, 0).isAllowedFromGateway(GATEWAY_ID)).isEqualTo(isValid);
    assertThat(batches.position()).isZero();
  }

  @Test
  void shouldRefuseOperationThatExceedsItsBatch() {
    ByteBuffer batches = createBatch(new byte[] {1, 1, 0}, 1);

    assertThat(new WriteRequest(batches, 0).isAllowedFromGateway(GATEWAY_ID)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "PUBLISH, 1, 65535, true",
    "PUBLISH, 1, 65536, false",
    "PUBLISH, 1, -1, false",
    "PUBLISH, 0, 0, false",
    "PUBLISH, -1, 0, false",
    "PUBLISH, 9223372036854775807, 0, false",
    "RELEASE, 1, 1, true",
    "OPEN_SESSION, 1, 0, false",
    "CLOSE_SESSION, 1, 0, false",
    "RESERVE_WILL, 1, 0, false",
    "RELEASE_WILL, 1, 0, false"
  })
  void shouldAcceptOnlyOperationsOfGatewaysWithValuesInRange(
      WriteOperationType type, long connectionEpoch, int packetId, boolean isValid) {
    WireWriter operation = new WireWriter();
    WriteOperation.writeHeader(operation, type, 1, connectionEpoch, packetId);
    if (packetId != 0 && type.isPublish()) {
      operation.writeLong(0).writeByte(0);
    }
    if (type.hasRecord()) {
      writeRecord(operation, new byte[] {1, 1, 0});
    }

    assertThat(GatewayBatchCheck.isValid(createBatch(operation, 0), false, GATEWAY_ID))
        .isEqualTo(isValid);
  }

  @Test
  void shouldNotThrowForDamagedBatch() {
    Random random = new Random(1);
    int refusedCount = 0;
    for (int count = 0; count < 100_000; count++) {
      ByteBuffer batches = createBatch(new byte[] {1, 1, 0}, 0);
      for (int changeCount = random.nextInt(8); changeCount >= 0; changeCount--) {
        batches.put(random.nextInt(batches.limit()), (byte) random.nextInt());
      }
      refusedCount += GatewayBatchCheck.isValid(batches, random.nextBoolean(), GATEWAY_ID) ? 0 : 1;
    }
    assertThat(refusedCount).isPositive();
  }

  /** Returns a batch with one publish, whose stated length omits {@code omittedBytes}. */
  private static ByteBuffer createBatch(byte[] body, int omittedBytes) {
    WireWriter operation = new WireWriter();
    WriteOperation.writeHeader(operation, WriteOperationType.PUBLISH, 1, 1, 0);
    writeRecord(operation, body);
    return createBatch(operation, omittedBytes);
  }

  private static void writeRecord(WireWriter operation, byte[] body) {
    operation.writeLong(CLIENT_KEY).writeLong(0).writeUnsignedVarint(0);
    int bodyStart = WriteOperation.startBody(operation, 0);
    operation.writeRaw(ByteBuffer.wrap(body), 0, body.length);
    WriteOperation.finishBody(operation, bodyStart);
  }

  private static ByteBuffer createBatch(WireWriter operation, int omittedBytes) {
    WireWriter output = new WireWriter();
    long writerId = ChannelHeader.getEndpointWriterId(Endpoint.ofNode(GATEWAY_ID));
    ChannelHeader.writeChannel(output, 1, 0, writerId, 1);
    ShardBatch.writeClock(output, 0, 0, 0, 0);
    ShardBatch.writeHeader(
        output, 0, 0, 0, 0, SequenceList.EMPTY, operation.getSize() - omittedBytes);
    output.writeRaw(ByteBuffer.wrap(operation.toByteArray()), 0, operation.getSize());
    return ByteBuffer.wrap(output.toByteArray());
  }
}
