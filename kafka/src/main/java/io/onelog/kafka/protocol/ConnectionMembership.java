package io.onelog.kafka.protocol;

import io.onelog.metadata.StreamInfo;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The group of which a connection's client last acted as a member. It identifies the commits
 * without a generation that a client sends after it has lost its membership. Confined to the main
 * loop.
 */
public final class ConnectionMembership {
  private static final int TOPIC_HASH_COUNT = 1021;

  /**
   * The hashes of the assigned topics' names, or empty if none is known. A collision only refuses a
   * commit.
   */
  private final BitSet topicHashes = new BitSet();

  /** A hash, because the memory of a group id would have to be charged to the connection. */
  private int groupIdHash;

  /** The client's assignment on this connection has only streams with a lower id. */
  private int streamIdLimit;

  /** One above the highest stream id that a heartbeat on this connection reported as owned. */
  private int acknowledgedStreamIdLimit;

  private boolean hasMemberPositions;

  /** Records that the client's assignment is newer than every stream below {@code nextStreamId}. */
  public void recordSync(String groupId, int nextStreamId) {
    selectGroup(groupId);
    streamIdLimit = Math.max(streamIdLimit, nextStreamId);
  }

  /** Records that a heartbeat in the consumer protocol reported {@code streamId} as owned. */
  public void recordAcknowledgment(String groupId, int streamId) {
    selectGroup(groupId);
    acknowledgedStreamIdLimit = Math.max(acknowledgedStreamIdLimit, streamId + 1);
  }

  /** Applies {@link #recordSync} to the acknowledged streams below {@code firstUntrustedId}. */
  public void trustAcknowledgedStreams(int firstUntrustedId) {
    streamIdLimit = Math.max(streamIdLimit, Math.min(acknowledgedStreamIdLimit, firstUntrustedId));
  }

  /** Records a topic of the client's assignment. A null {@code name} matches every topic. */
  public void recordAssignedTopic(String groupId, @Nullable String name) {
    selectGroup(groupId);
    if (name == null) {
      topicHashes.set(0, TOPIC_HASH_COUNT);
    } else {
      topicHashes.set(hashTopic(name));
    }
  }

  /** Records a heartbeat, or a commit with a generation. */
  public void recordMemberRequest(String groupId) {
    selectGroup(groupId);
    hasMemberPositions = true;
  }

  /** Records an OffsetFetch, with which a client also starts to work outside the group. */
  public void recordOffsetFetch() {
    hasMemberPositions = false;
  }

  /**
   * Returns whether the client's positions come from an assignment that may predate the stream.
   *
   * @param isGroupAtStart whether the group has offset 0, as it does if it was subscribed to the
   *     deleted topic, which may have been revoked before this connection was opened
   */
  public boolean mayPredateStream(String groupId, StreamInfo stream, boolean isGroupAtStart) {
    return hasMemberPositions
        && groupIdHash == groupId.hashCode()
        && stream.id() >= streamIdLimit
        && (isGroupAtStart || topicHashes.isEmpty() || topicHashes.get(hashTopic(stream.name())));
  }

  private static int hashTopic(String name) {
    return Math.floorMod(name.hashCode(), TOPIC_HASH_COUNT);
  }

  private void selectGroup(String groupId) {
    if (groupIdHash != groupId.hashCode()) {
      groupIdHash = groupId.hashCode();
      streamIdLimit = 0;
      acknowledgedStreamIdLimit = 0;
      topicHashes.clear();
    }
  }
}
