package io.onelog.stream.server.relay;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.RelayResponse;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The next response of a {@link WriteRelay} to one gateway loop, and the requests that await
 * results. A request is a mask of its shards. The masks decide only when a response leaves, so a
 * collision or a lost result costs time or a frame.
 */
@Since(V4)
final class RelayedGateway {
  static final long NOT_HOLDING = Long.MAX_VALUE;

  private static final int MAX_OPEN_REQUEST_COUNT = 8;

  /** A request is nearly answered when its number of open shards has fallen by this factor. */
  private static final int SHARDS_PER_STRAGGLER = 4;

  private static final class OpenRequest {
    final int stragglerCount;
    long shardMask;

    OpenRequest(long shardMask) {
      this.shardMask = shardMask;
      stragglerCount = Long.bitCount(shardMask) / SHARDS_PER_STRAGGLER;
    }
  }

  private final Endpoint endpoint;
  private final List<OpenRequest> openRequests = new ArrayList<>();
  private final IntArrayList failedLeaderIds = new IntArrayList();
  private final WireWriter results = new WireWriter();

  private long holdStartNanos = NOT_HOLDING;
  private long nearlyAnsweredNanos = NOT_HOLDING;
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
      openRequests.removeFirst();
    }
    if (shardMask != 0) {
      openRequests.add(new OpenRequest(shardMask));
    }
  }

  /** Returns whether the results so far should wait for those of other shards. */
  boolean addResult(long shardBit, ByteBuffer source, int index, int length, long nowNanos) {
    results.writeRaw(source, index, length);
    for (int position = 0; position < openRequests.size(); position++) {
      OpenRequest request = openRequests.get(position);
      if (request.shardMask == shardBit) {
        openRequests.remove(position);
        return false;
      } else if ((request.shardMask & shardBit) != 0) {
        request.shardMask &= ~shardBit;
        if (Long.bitCount(request.shardMask) == request.stragglerCount) {
          nearlyAnsweredNanos = Math.min(nearlyAnsweredNanos, nowNanos);
        }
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
      openRequests.removeFirst();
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

  /** Returns since when the unsent results nearly answer a request, or {@link #NOT_HOLDING}. */
  long getNearlyAnsweredNanos() {
    return nearlyAnsweredNanos;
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
    nearlyAnsweredNanos = NOT_HOLDING;
    isResponseDue = false;
  }
}
