package io.onelog.stream.protocol;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.WireReader;
import io.onelog.stream.mapping.Publication;
import java.nio.ByteBuffer;

/**
 * Checks what a leader takes on trust in a shard batch. One in another writer's name could fence
 * that writer or consume its sequences, and a malformed record would be stored as it is.
 */
final class GatewayBatchCheck {
  private static final int NULL_LENGTH = -1;

  private GatewayBatchCheck() {}

  /** {@code isAddressed} is true for the batches of a {@link RelayRequest}. */
  static boolean isValid(ByteBuffer batches, boolean isAddressed, int senderId) {
    ByteBuffer input = batches.duplicate();
    ShardBatch batch = new ShardBatch().wrap(input);
    WireReader bodyReader = new WireReader(batches.duplicate());
    try {
      while (isAddressed ? batch.readNextAddressed() != ShardBatch.NO_LEADER : batch.readNext()) {
        if (!batch.isFromEndpointOf(senderId)) {
          return false;
        }
        while (batch.hasOperation()) {
          WriteOperation operation = batch.readOperation();
          if (!isInRange(operation)) {
            return false;
          }
          if (operation.getType().hasRecord()
              && !isRecordBody(bodyReader, input.position(), operation.getBody().getLength())) {
            return false;
          }
        }
        if (input.position() != batch.getStartPosition() + batch.getSizeBytes()) {
          return false;
        }
      }
      return true;
    } catch (DecodeException _) {
      return false;
    }
  }

  private static boolean isInRange(WriteOperation operation) {
    boolean hasClient =
        operation.getType().hasRecord() && operation.getClientKey() != Publication.NO_CLIENT;
    return !operation.getType().isUnfenced()
        && operation.getConnectionEpoch() >= (hasClient ? 1 : 0)
        && operation.getConnectionEpoch() < Long.MAX_VALUE
        && operation.getPacketId() >= 0
        && operation.getPacketId() <= Character.MAX_VALUE;
  }

  /** Returns whether a key, a value and headers fill the {@code length} bytes before the end. */
  private static boolean isRecordBody(WireReader reader, int endPosition, int length) {
    reader.getBuffer().position(endPosition - length);
    skipNullableField(reader);
    skipNullableField(reader);
    int headerCount = reader.readIntVarint();
    for (int index = 0; index < headerCount; index++) {
      reader.skip(reader.readIntVarint());
      skipNullableField(reader);
    }
    return headerCount >= 0 && reader.getBuffer().position() == endPosition;
  }

  private static void skipNullableField(WireReader reader) {
    int length = reader.readIntVarint();
    if (length != NULL_LENGTH) {
      reader.skip(length);
    }
  }
}
