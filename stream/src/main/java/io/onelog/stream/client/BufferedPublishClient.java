package io.onelog.stream.client;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordEncoder;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Encodes publishes and releases straight into the channels of an endpoint's writer. */
final class BufferedPublishClient implements PublishClient {
  private final EventLoop loop;
  private final int maxRecordBytes;
  private final MetadataView view;
  private final TopicResolver resolver;
  private final Writer writer;
  private final RecordEncoder encoder = new RecordEncoder();
  private final Counter oversizedRecords;
  private final Counter capacityWaits;
  private final BatchingDelays delays;
  private long timestampCycleNanos = -1;
  private long monotonicMillis;

  BufferedPublishClient(
      Environment environment,
      PublishConfig config,
      MetadataView view,
      Writer writer,
      BatchingDelays delays) {
    this.delays = delays;
    this.loop = environment.loop();
    this.maxRecordBytes = config.maxRecordBytes();
    this.view = view;
    this.resolver = new TopicResolver(view);
    this.writer = writer;
    oversizedRecords = environment.metrics().counter("onelog.stream.client.refused.too.large");
    capacityWaits = environment.metrics().counter("onelog.stream.client.capacity.waits");
  }

  @Override
  public @Nullable ShardId resolve(Publication publication) {
    writer.rerouter.applyMetadata(view.getMetadata());
    return resolver.resolve(publication);
  }

  @Override
  public boolean hasCapacity(ShardId shard) {
    Channel channel = writer.findChannel(shard.streamId(), shard.index());
    return channel == null ? !writer.rerouter.isBlocked(shard) : channel.hasCapacity();
  }

  @Override
  public void awaitCapacity(ShardId shard, Runnable callback) {
    if (hasCapacity(shard)) {
      loop.execute(callback);
    } else {
      capacityWaits.increment();
      writer.getOrCreateChannel(shard).addCapacityWaiter(callback);
    }
  }

  @Override
  public boolean hasSharedCapacity(int sizeBytes) {
    return writer.hasSharedCapacity(sizeBytes);
  }

  @Override
  public void awaitSharedCapacity(Runnable callback) {
    if (hasSharedCapacity(Integer.MAX_VALUE)) {
      loop.execute(callback);
    } else {
      capacityWaits.increment();
      writer.addCapacityWaiter(callback);
    }
  }

  @Override
  public boolean publish(
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    WriteOperationType type =
        publication.isRetain() ? WriteOperationType.PUBLISH_RETAINED : WriteOperationType.PUBLISH;
    return submitRecord(
        type, shard, publication, sessionId, connectionEpoch, packetId, listener, token);
  }

  /** As {@link #publish}, for any {@code type} that has a record. */
  boolean submitRecord(
      WriteOperationType type,
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    Channel channel = writer.getOrCreateChannel(shard);
    WireWriter output = channel.startOperation();
    int operationStart = output.getSize();
    WriteOperation.writeHeader(output, type, sessionId, connectionEpoch, packetId);
    WriteOperation.writeIdentity(output, publication, packetId);
    WriteOperation.writeSender(output, publication, connectionEpoch);
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(publication.getAgeNanos());
    int bodyStart = WriteOperation.startBody(output, getMonotonicMillis() - ageMillis);
    encoder.writeBody(publication, output);
    if (WriteOperation.finishBody(output, bodyStart)
        > Math.min(maxRecordBytes, view.getMetadata().getMaxRecordBytes())) {
      output.truncate(operationStart);
      oversizedRecords.increment();
      return false;
    }
    if (publication.getGapNanos() != Publication.NO_GAP) {
      delays.recordGap(publication.getGapNanos());
    }
    channel.finishPublish(listener, token);
    return true;
  }

  /** Reads the clock once per cycle. */
  private long getMonotonicMillis() {
    long cycleNanos = loop.getCycleNanos();
    if (cycleNanos != timestampCycleNanos) {
      timestampCycleNanos = cycleNanos;
      monotonicMillis = loop.getClock().getMonotonicMillis();
    }
    return monotonicMillis;
  }

  @Override
  public void release(
      ShardId shard,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    Channel channel = writer.getOrCreateChannel(shard);
    WriteOperation.writeHeader(
        channel.startOperation(), WriteOperationType.RELEASE, sessionId, connectionEpoch, packetId);
    channel.finishOperation(listener, token);
  }

  @Override
  public boolean mayShareTopic(ShardId shard, ShardId otherShard) {
    return shard.streamId() == otherShard.streamId()
        ? mayShareKeys(shard, otherShard.index())
        : resolver.mayShareTopic(shard.streamId(), otherShard.streamId());
  }

  private boolean mayShareKeys(ShardId shard, int otherIndex) {
    StreamInfo stream = view.getMetadata().getStoredStream(shard.streamId());
    return stream != null && stream.getRouting().mayShareKeys(shard.index(), otherIndex);
  }

  @Override
  public boolean isCatchAll(ShardId shard) {
    return shard.streamId() == view.getMetadata().getCatchAllStreamId();
  }

  @Override
  public int getDeletedStreamCount() {
    return view.getMetadata().getDeletedStreamCount();
  }

  @Override
  public int getNextStreamId() {
    return view.getMetadata().getNextStreamId();
  }

  @Override
  public void probe(
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    Channel channel = writer.getOrCreateChannel(shard);
    WireWriter output = channel.startOperation();
    WriteOperation.writeHeader(
        output, WriteOperationType.PROBE, sessionId, connectionEpoch, packetId);
    WriteOperation.writeIdentity(output, publication, packetId);
    channel.finishOperation(listener, token);
  }

  @Override
  public void probeHeldCount(
      ShardId shard,
      long sessionId,
      long connectionEpoch,
      int knownCount,
      PublishListener listener) {
    Channel channel = writer.getOrCreateChannel(shard);
    WriteOperation.writeHeader(
        channel.startOperation(),
        WriteOperationType.PROBE_HELD_COUNT,
        sessionId,
        connectionEpoch,
        knownCount);
    channel.finishOperation(listener, 0);
  }
}
