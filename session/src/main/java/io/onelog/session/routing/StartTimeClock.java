package io.onelog.session.routing;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.protocol.ClockReading;
import io.onelog.session.state.StartTime;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Expresses the current time on the monotonic clocks of all replicas of a session shard. */
public final class StartTimeClock {
  private record ReceivedReading(ClockReading reading, long receivedNanos) {}

  private final EventLoop loop;
  private final MetadataView metadataView;
  private final long clockId;
  private final Map<Endpoint, ReceivedReading> readingsByPeer = new HashMap<>();

  /** Creates the clock and registers it with {@code messenger}. */
  public StartTimeClock(EventLoop loop, Messenger messenger, MetadataView metadataView) {
    this.loop = loop;
    this.metadataView = metadataView;
    clockId = loop.getRandom().nextLong();
    messenger.register(
        ClockReading.class,
        (peer, reading) ->
            readingsByPeer.put(peer, new ReceivedReading(reading, loop.getMonotonicNanos())));
  }

  /** Returns the reading to send to the other nodes. */
  public ClockReading readClock() {
    return new ClockReading(clockId, loop.getMonotonicNanos());
  }

  /** Returns the current time for a subscription in {@code sessionShardIndex}. */
  public StartTime getStartTime(int sessionShardIndex) {
    long nowNanos = loop.getMonotonicNanos();
    Map<Long, Long> nanosByClockId = new TreeMap<>();
    StreamInfo sessions = Objects.requireNonNull(metadataView.getMetadata().getSessionStream());
    for (int nodeId : sessions.shards().get(sessionShardIndex).replicas()) {
      ReceivedReading received = readingsByPeer.get(Endpoint.ofNode(nodeId));
      if (received != null) {
        long elapsedNanos = ClockReading.subtractDrift(nowNanos - received.receivedNanos());
        nanosByClockId.put(received.reading().clockId(), received.reading().nanos() + elapsedNanos);
      }
    }
    nanosByClockId.put(clockId, nowNanos);
    return new StartTime(loop.getClock().getTimeMillis(), nanosByClockId);
  }

  /** Returns a lower bound of {@code time} on this process's clock, if it has one. */
  @Nullable Long findLocalNanos(StartTime time) {
    return time.nanosByClockId().get(clockId);
  }
}
