package io.onelog.session.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordEncoder;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Stands in for the stream module: it appends records, and records wills and open sessions. */
public final class InMemoryStreams {
  public final Set<Long> willReservationIds = new HashSet<>();
  public int maxWillReservationCount = Integer.MAX_VALUE;
  public boolean areWillReservationsStalled;

  /** The time that a will or a fence request takes. */
  public static final Duration WRITE_DELAY = Duration.ofMillis(20);

  /** A session's QoS 2 state in one shard. */
  public record OpenSession(ShardId shard, long sessionId) {}

  private final Map<ShardId, InMemoryShard> shards;
  private final TopicResolver resolver;
  private final InMemoryEvents events = new InMemoryEvents();
  private final List<String> publishedWills = new ArrayList<>();
  private final Set<OpenSession> openSessions = new HashSet<>();
  private final Set<OpenSession> sessionsHoldingPacketId = new HashSet<>();
  private boolean areWillsBlocked;
  private int refusalCount;

  InMemoryStreams(Map<ShardId, InMemoryShard> shards, MetadataView metadataView) {
    this.shards = shards;
    resolver = new TopicResolver(metadataView);
  }

  /** Returns the payloads of the wills that have been published. */
  public List<String> getPublishedWills() {
    return publishedWills;
  }

  /** While {@code blocked}, no will is published, as if its stream shard were unavailable. */
  public void setWillsBlocked(boolean blocked) {
    areWillsBlocked = blocked;
  }

  /** Refuses the next {@code count} publishes, as a shard at its limit of tombstones does. */
  public void setRefusalCount(int count) {
    refusalCount = count;
  }

  public InMemoryEvents getEvents() {
    return events;
  }

  public Set<OpenSession> getOpenSessions() {
    return openSessions;
  }

  /** Returns the shard that an MQTT publish of {@code message} goes to. */
  public ShardId resolveShard(MqttMessage message) {
    return resolver.resolve(new Publication().setMessage(message));
  }

  private PublishOutcome storeWill(OpenSession session, long timestampMs, MqttMessage message) {
    if (refusalCount > 0) {
      refusalCount--;
      return PublishOutcome.RETAINED_QUOTA_EXCEEDED;
    }
    if (sessionsHoldingPacketId.add(session)) {
      appendMessages(session.shard(), timestampMs, List.of(message));
      publishedWills.add(new String(message.payload(), UTF_8));
    }
    return PublishOutcome.COMMITTED;
  }

  /** Appends {@code messages} to {@code shardId} as one batch. */
  void appendMessages(ShardId shardId, long timestampMs, List<MqttMessage> messages) {
    appendMessages(shardId, timestampMs, timestampMs, messages);
  }

  void appendMessages(
      ShardId shardId, long timestampMs, long entryTimestampMs, List<MqttMessage> messages) {
    InMemoryShard shard = shards.get(shardId);
    BatchWriter batch = new BatchWriter();
    batch.reset(shard.getEndOffset(shard.entries.size()), shard.leaderEpoch);
    for (MqttMessage message : messages) {
      batch.appendRecord(timestampMs, encodeBody(message));
    }
    shard.appendRecords(batch.finish(), messages.size(), entryTimestampMs);
  }

  /** Encodes {@code message} as a Kafka producer does, which writes no {@code mqtt.origin}. */
  private Slice encodeBody(MqttMessage message) {
    Publication publication = new Publication().setMessage(message);
    resolver.resolve(publication);
    WireWriter body = new WireWriter();
    new RecordEncoder().writeBody(publication, body);
    BatchWriter batch = new BatchWriter();
    batch.appendRecord(0, new Slice().wrap(body.toByteArray()));
    RecordReader record =
        new RecordReader((_, _) -> InputStream.nullInputStream()).wrap(batch.finish());
    record.next();

    WireWriter headers = new WireWriter();
    int headerCount = 0;
    while (record.nextHeader()) {
      if (!record.getHeaderName().toString().equals("mqtt.origin")) {
        record.getHeaderName().writeFieldTo(headers);
        record.getHeaderValue().writeFieldTo(headers);
        headerCount++;
      }
    }
    record.getKey().writeFieldTo(body.clear());
    record.getValue().writeFieldTo(body);
    return new Slice()
        .wrap(body.writeVarint(headerCount).writeRaw(headers.getView()).toByteArray());
  }

  FenceClient createFenceClient(EventLoop loop) {
    return new FenceClient() {
      private boolean cancelled;

      @Override
      public void openSession(ShardId shard, long sessionId, long epoch, Runnable onDone) {
        submit(() -> openSessions.add(new OpenSession(shard, sessionId)), onDone);
      }

      @Override
      public void closeSession(ShardId shard, long sessionId, Runnable onDone) {
        OpenSession session = new OpenSession(shard, sessionId);
        submit(
            () -> {
              openSessions.remove(session);
              sessionsHoldingPacketId.remove(session);
            },
            onDone);
      }

      @Override
      public void reserveWill(
          ShardId shard, long reservationId, Publication will, Consumer<Boolean> callback) {
        if (areWillReservationsStalled) {
          loop.schedule(
              Duration.ofMillis(100), () -> reserveWill(shard, reservationId, will, callback));
          return;
        }
        submit(
            () -> {
              if (willReservationIds.size() < maxWillReservationCount) {
                willReservationIds.add(reservationId);
              }
            },
            () -> callback.accept(willReservationIds.contains(reservationId)));
      }

      @Override
      public void releaseWill(ShardId shard, long reservationId, Runnable onDone) {
        submit(() -> willReservationIds.remove(reservationId), onDone);
      }

      @Override
      public PublishClient getPublishClient() {
        return new WillPublishClient(loop, () -> cancelled);
      }

      @Override
      public void cancel() {
        cancelled = true;
      }

      private void submit(Runnable change, Runnable onDone) {
        loop.schedule(
            WRITE_DELAY,
            () -> {
              if (!cancelled) {
                change.run();
                onDone.run();
              }
            });
      }
    };
  }

  private final class WillPublishClient implements PublishClient {
    private final EventLoop loop;
    private final BooleanSupplier isCancelled;

    WillPublishClient(EventLoop loop, BooleanSupplier isCancelled) {
      this.loop = loop;
      this.isCancelled = isCancelled;
    }

    @Override
    public ShardId resolve(Publication publication) {
      return resolver.resolve(publication);
    }

    @Override
    public boolean hasCapacity(ShardId shard) {
      return !areWillsBlocked;
    }

    @Override
    public void awaitCapacity(ShardId shard, Runnable callback) {
      loop.schedule(WRITE_DELAY, callback);
    }

    @Override
    public boolean hasSharedCapacity(int sizeBytes) {
      return true;
    }

    @Override
    public void awaitSharedCapacity(Runnable callback) {
      loop.execute(callback);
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
      MqttMessage message = publication.toMessage();
      loop.schedule(
          WRITE_DELAY,
          () -> {
            if (isCancelled.getAsBoolean()) {
              return;
            }
            listener.onComplete(
                token,
                storeWill(
                    new OpenSession(shard, sessionId), loop.getClock().getHostMillis(), message));
          });
      return true;
    }

    @Override
    public boolean isCatchAll(ShardId shard) {
      return false;
    }

    @Override
    public int getDeletedStreamCount() {
      throw new UnsupportedOperationException("only a gateway calls getDeletedStreamCount");
    }

    @Override
    public int getNextStreamId() {
      throw new UnsupportedOperationException("only a gateway calls getNextStreamId");
    }

    @Override
    public boolean mayShareTopic(ShardId shard, ShardId otherShard) {
      return false;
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
      throw new AssertionError("no shards share a topic");
    }

    @Override
    public void probeHeldCount(
        ShardId shard,
        long sessionId,
        long connectionEpoch,
        int knownCount,
        PublishListener listener) {
      throw new AssertionError("only a gateway sends probes");
    }

    @Override
    public void release(
        ShardId shard,
        long sessionId,
        long connectionEpoch,
        int packetId,
        PublishListener listener,
        int token) {
      throw new UnsupportedOperationException("a will is released by closing its session");
    }
  }
}
