package io.onelog.stream.server.relay;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.RelayResponse;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The next response of a {@link WriteRelay} to one gateway loop, and the requests that await
 * results. A request is a mask of its shards. The masks decide only when a response leaves, so a
 * collision or a lost result costs time or a frame.
 */
@Since(V4)
final class RelayedGateway {
  static final long NOT_HOLDING = Long.MAX_VALUE;

  private static final int MAX_OPEN_REQUEST_COUNT = 8;

  private final Endpoint endpoint;
  private final LongArrayList openRequests = new LongArrayList();
  private final IntArrayList failedLeaderIds = new IntArrayList();
  private final WireWriter results = new WireWriter();

  private long holdStartNanos = NOT_HOLDING;
  private long lastRequestNanos;
  private boolean isDelayTolerant;
  private boolean isResponseDue;

  RelayedGateway(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  static long computeShardBit(ChannelHeader channel) {
    return 1L << (channel.getStreamId() + channel.getShardIndex());
  }

  void addRequest(long shardMask, boolean toleratesDelay, long nowNanos) {
    lastRequestNanos = nowNanos;
    isDelayTolerant = toleratesDelay;
    if (openRequests.size() == MAX_OPEN_REQUEST_COUNT) {
      openRequests.removeAt(0);
    }
    if (shardMask != 0) {
      openRequests.addLong(shardMask);
    }
  }

  /** Returns whether the results so far should wait for those of other shards. */
  boolean addResult(long shardBit, ByteBuffer source, int index, int length) {
    results.writeRaw(source, index, length);
    for (int position = 0; position < openRequests.size(); position++) {
      long mask = openRequests.getLong(position);
      if (mask == shardBit) {
        openRequests.removeAt(position);
        return false;
      } else if ((mask & shardBit) != 0) {
        openRequests.setLong(position, mask & ~shardBit);
        break;
      }
    }
    return isDelayTolerant && !openRequests.isEmpty();
  }

  void addFailedLeader(int leaderId) {
    if (!failedLeaderIds.containsInt(leaderId)) {
      failedLeaderIds.addInt(leaderId);
    }
  }

  /** Stops waiting for the oldest request, whose remaining results are late or lost. */
  void abandonOldestRequest() {
    if (!openRequests.isEmpty()) {
      openRequests.removeAt(0);
    }
  }

  /** Returns false if the response was due already. */
  boolean markResponseDue() {
    boolean wasDue = isResponseDue;
    isResponseDue = true;
    return !wasDue;
  }

  /** Returns when the first unsent result arrived, or {@link #NOT_HOLDING}. */
  long getHoldStartNanos() {
    return holdStartNanos;
  }

  void startHolding(long nowNanos) {
    holdStartNanos = Math.min(holdStartNanos, nowNanos);
  }

  long getLastRequestNanos() {
    return lastRequestNanos;
  }

  void sendResponse(Messenger messenger) {
    messenger.send(endpoint, new RelayResponse(results.getView(), failedLeaderIds.toIntArray()));
    results.clear();
    failedLeaderIds.clear();
    holdStartNanos = NOT_HOLDING;
    isResponseDue = false;
  }
}
