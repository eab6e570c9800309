package io.onelog.stream.client;

import io.onelog.core.ShardId;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;

/** Encodes a session shard's requests into the channels of its writer. */
final class BufferedFenceClient implements FenceClient {
  private final Writer writer;
  private final PublishClient publishClient;

  BufferedFenceClient(Writer writer, PublishClient publishClient) {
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
