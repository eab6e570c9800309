package io.onelog.stream.client;

import static io.onelog.core.Invariants.checkInvariant;
import static io.onelog.core.codec.ClusterVersion.V3;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.mapping.RecordEncoder;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each key's order in one writer when a stream grows. A channel whose shard has lost keys is
 * <em>draining</em> until it has the outcomes of the publishes that were routed before. Those that
 * the shard refuses move to the channel of the new owner, which takes nothing else meanwhile. So do
 * the publishes whose topic a new stream has taken from the catch-all stream.
 */
final class ChannelRerouter {
  private static final class Drain {
    final Channel channel;

    /** The modulus by which the publishes below {@link #endSequence} were routed. */
    final int modulus;

    long endSequence;

    Drain(Channel channel, int modulus) {
      this.channel = channel;
      this.modulus = modulus;
      endSequence = channel.getEndSequence();
    }
  }

  /**
   * Where a refused publish belongs.
   *
   * @param topic null unless it moves to another stream
   * @param body its record in that stream
   */
  record Move(Channel target, @Nullable Slice topic, byte @Nullable [] body) {}

  private final Writer writer;
  private final Function<Publication, @Nullable ShardId> resolver;
  private final List<Drain> drains = new ArrayList<>(0);
  private ClusterMetadata image = ClusterMetadata.EMPTY;

  ChannelRerouter(Writer writer, Function<Publication, @Nullable ShardId> resolver) {
    this.resolver = resolver;
    this.writer = writer;
  }

  /** Must precede each use of {@code metadata} for routing. */
  @SuppressWarnings("ReferenceEquality") // An image is immutable, and this runs for each publish.
  void applyMetadata(ClusterMetadata metadata) {
    if (metadata != image) {
      ClusterMetadata previous = image;
      image = metadata;
      writer.copyChannels().stream()
          .filter(channel -> !channel.isEmpty())
          .forEach(channel -> startDrainIfNeeded(channel, previous));
    }
  }

  boolean hasDrains() {
    return !drains.isEmpty();
  }

  /**
   * Returns whether a new publish to {@code shard} could overtake one that is yet to move there.
   */
  boolean isBlocked(ShardId shard) {
    for (int index = 0; index < drains.size(); index++) {
      Drain drain = drains.get(index);
      ShardId source = drain.channel.getShard();
      StreamInfo stream = image.getStream(shard.streamId());
      if (stream != null
          && source.streamId() == shard.streamId()
          && source.index() != shard.index()
          && (shard.index() - source.index()) % computeGcd(drain.modulus, stream.getShardCount())
              == 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * A channel sends nothing while publishes move to it, so that its {@link RefusedConnections} see
   * all of them. Two draining channels must not wait for each other.
   */
  boolean maySend(Channel channel) {
    return drains.isEmpty()
        || !isBlocked(channel.getShard())
        || drains.stream().anyMatch(drain -> drain.channel.equals(channel));
  }

  /**
   * Returns the move of a {@code publish} that {@code source} has refused, or null while the
   * metadata lacks it.
   */
  @Nullable Move findMove(Channel source, WriteOperation publish) {
    StreamInfo stream = image.getStoredStream(source.getShard().streamId());
    if (stream != null && stream.config().template().isCatchAll()) {
      return findMoveToStream(stream.id(), publish.getBody());
    }
    Channel target =
        stream == null ? null : findNextChannel(stream, source.getShard(), publish.readRecordKey());
    return target == null ? null : new Move(target, null, null);
  }

  /** The connection itself holds its later publishes to the new stream. */
  @Since(V3)
  private @Nullable Move findMoveToStream(int catchAllId, Slice body) {
    if (!writer.getVersionGate().isActive(V3)) {
      return null;
    }
    BatchWriter batch = new BatchWriter();
    batch.reset(0, 0);
    batch.appendRecord(0, body);
    RecordReader record =
        new RecordReader((_, _) -> InputStream.nullInputStream()).wrap(batch.finish());
    checkInvariant(record.next(), "the batch of a refused publish has no record");
    Publication publication =
        new Publication()
            .setMessage(
                requireNonNull(RecordDecoder.decodeMessage(TopicTemplate.CATCH_ALL, record)));
    ShardId shard = resolver.apply(publication);
    if (shard == null || shard.streamId() == catchAllId) {
      return null;
    }
    WireWriter newBody = new WireWriter();
    new RecordEncoder().writeBody(publication, newBody);
    return new Move(
        writer.getOrCreateChannel(shard), publication.getTopic(), newBody.toByteArray());
  }

  private @Nullable Channel findNextChannel(StreamInfo stream, ShardId shard, Slice key) {
    KeyRouter router = new KeyRouter(stream);
    int keyHash = router.hashKey(key);
    if (!router.hasLostKey(shard.index(), keyHash)) {
      return null;
    }
    // After two growths, earlier publishes of the key may still be in an intermediate channel.
    for (Drain drain : drains) {
      ShardId other = drain.channel.getShard();
      if (other.streamId() == shard.streamId()
          && other.index() > shard.index()
          && other.index() == keyHash % drain.modulus) {
        drain.endSequence = drain.channel.getEndSequence() + 1;
        return drain.channel;
      }
    }
    return writer.getOrCreateChannel(
        new ShardId(shard.streamId(), router.getRouting().selectShard(keyHash)));
  }

  /** Must follow the outcomes of a channel. */
  void finishDrains() {
    if (!drains.isEmpty()
        && drains.removeIf(
            drain ->
                drain.channel.isEmpty() || drain.channel.getFirstSequence() >= drain.endSequence)) {
      writer.copyChannels().forEach(Channel::resume);
    }
  }

  private void startDrainIfNeeded(Channel channel, ClusterMetadata previous) {
    ShardId shard = channel.getShard();
    StreamInfo before = previous.getStream(shard.streamId());
    StreamInfo after = image.getStoredStream(shard.streamId());
    if (before != null && after != null && shard.index() < before.getShardCount()) {
      int modulus = before.getRouting().getModulus(shard.index());
      if (modulus != after.getRouting().getModulus(shard.index())) {
        drains.add(new Drain(channel, modulus));
      }
    }
  }

  private static int computeGcd(int first, int second) {
    return second == 0 ? first : computeGcd(second, first % second);
  }
}
