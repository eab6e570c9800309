package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.server.protocol.ReadIntent;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a session shard that does not answer could need. Unread offsets only rise, so any
 * earlier state gives a bound for the streams that the shard read then. That it has begun to read
 * another stream is known from its {@link ReadIntent}, if this node is a voter and has received it.
 */
final class LastKnownOffsets {
  private UnreadOffsetsQuery.@Nullable Reply confirmedReply;

  /**
   * The voter set when {@link #confirmedReply} was requested. Later voters may have other intents.
   */
  private long voterSetVersion;

  /** By stream id, the number of the guard's round during which the latest intent arrived. */
  private final Map<Integer, Long> intentRoundNumbers = new HashMap<>();

  void recordIntent(int streamId, long roundNumber) {
    intentRoundNumbers.put(streamId, roundNumber);
  }

  void recordConfirmedReply(
      UnreadOffsetsQuery.Reply reply, long roundNumber, long roundVoterSetVersion) {
    confirmedReply = reply;
    voterSetVersion = roundVoterSetVersion;
    intentRoundNumbers.values().removeIf(number -> number < roundNumber);
  }

  /** Returns whether the shard's leader has answered since the latest new stream or voter set. */
  boolean isCurrent(ClusterMetadata metadata) {
    return confirmedReply != null
        && confirmedReply.nextStreamId() >= metadata.getNextStreamId()
        && voterSetVersion == metadata.getMembership().voters().version();
  }

  /** Returns the streams that the shard is known to read, or to be about to read. */
  private Set<Integer> listUsedStreamIds(ClusterMetadata metadata) {
    Set<Integer> usedIds = new HashSet<>(intentRoundNumbers.keySet());
    if (confirmedReply != null) {
      usedIds.addAll(confirmedReply.pendingStreamIds());
      confirmedReply.offsets().keySet().forEach(source -> usedIds.add(source.streamId()));
    }
    if (metadata.getDeletedBuiltInStreamIds().stream().anyMatch(usedIds::contains)) {
      // Their subscriptions go on in the catch-all stream, without an intent.
      metadata.getStreams().stream()
          .filter(stream -> stream.config().template().isCatchAll())
          .forEach(stream -> usedIds.add(stream.id()));
    }
    return usedIds;
  }

  /**
   * Returns the streams that the shard cannot be reading, unless this node has missed an intent.
   */
  List<Integer> listUnusedStreamIds(ClusterMetadata metadata, long expectedVoterSetVersion) {
    UnreadOffsetsQuery.Reply reply = confirmedReply;
    if (reply == null || voterSetVersion != expectedVoterSetVersion) {
      return List.of();
    }
    Set<Integer> usedIds = listUsedStreamIds(metadata);
    // Templates are disjoint, so a later stream takes its topics from the catch-all or a deleted
    // one.
    boolean areLaterStreamsUnused =
        usedIds.stream().noneMatch(metadata::isStreamDeleted)
            && metadata.getStreams().stream()
                .filter(stream -> !stream.isInternal() && stream.config().template().isCatchAll())
                .anyMatch(
                    stream -> stream.id() < reply.nextStreamId() && !usedIds.contains(stream.id()));
    return metadata.getStreams().stream()
        .map(StreamInfo::id)
        .filter(id -> !usedIds.contains(id) && (id < reply.nextStreamId() || areLaterStreamsUnused))
        .toList();
  }

  /**
   * Returns an offset of {@code source} below which the shard needs nothing, if some state mentions
   * it.
   */
  OptionalLong findLowerBound(ShardId source, List<UnreadOffsetsQuery.Reply> replicaReplies) {
    return Stream.concat(Stream.ofNullable(confirmedReply), replicaReplies.stream())
        .filter(reply -> source.streamId() < reply.nextStreamId())
        .mapToLong(reply -> reply.getUnreadOffset(source))
        .filter(offset -> offset != Long.MAX_VALUE)
        .max();
  }
}
