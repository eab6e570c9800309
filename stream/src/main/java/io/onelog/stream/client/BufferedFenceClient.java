package io.onelog.stream.client;

import io.onelog.core.ShardId;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import java.util.function.Consumer;

/** Encodes a session shard's requests into the channels of its writer. */
final class BufferedFenceClient implements FenceClient {
  private final Writer writer;
  private final BufferedPublishClient publishClient;

  BufferedFenceClient(Writer writer, BufferedPublishClient publishClient) {
    this.publishClient = publishClient;
    this.writer = writer;
  }

  @Override
  public void openSession(ShardId shard, long sessionId, long connectionEpoch, Runnable onDone) {
    submit(shard, WriteOperationType.OPEN_SESSION, sessionId, connectionEpoch, onDone);
  }

  @Override
  public void closeSession(ShardId shard, long sessionId, Runnable onDone) {
    submit(shard, WriteOperationType.CLOSE_SESSION, sessionId, 0, onDone);
  }

  @Override
  public void reserveWill(
      ShardId shard, long reservationId, Publication will, Consumer<Boolean> callback) {
    PublishListener listener =
        (_, outcome) -> callback.accept(outcome != PublishOutcome.RETAINED_QUOTA_EXCEEDED);
    if (!writer.isCancelled()
        && !publishClient.submitRecord(
            WriteOperationType.RESERVE_WILL, shard, will, reservationId, 0, 0, listener, 0)) {
      // A will that is too large for a record is never published.
      releaseWill(shard, reservationId, () -> callback.accept(true));
    }
  }

  @Override
  public void releaseWill(ShardId shard, long reservationId, Runnable onDone) {
    submit(shard, WriteOperationType.RELEASE_WILL, reservationId, 0, onDone);
  }

  @Override
  public PublishClient getPublishClient() {
    return publishClient;
  }

  @Override
  public void cancel() {
    writer.cancel();
  }

  private void submit(
      ShardId shard,
      WriteOperationType type,
      long sessionId,
      long connectionEpoch,
      Runnable onDone) {
    if (writer.isCancelled()) {
      return;
    }
    Channel channel = writer.getOrCreateChannel(shard);
    WriteOperation.writeHeader(channel.startOperation(), type, sessionId, connectionEpoch, 0);
    channel.finishOperation((_, _) -> onDone.run(), 0);
  }
}
