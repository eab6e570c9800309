package io.onelog.kafka.access;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestThrottle;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.access.User;
import io.onelog.security.Permissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Holds each user to its {@link User.Quota} on this node. Bytes are charged after the fact, and no
 * connection of the user starts a Produce or Fetch until that rate is within the quota. Waiting
 * requests start in their order of arrival, and none is refused. The I/O loops share one tracker.
 */
public final class QuotaTracker implements RequestThrottle {
  private static final double NANOS_PER_SECOND = 1e9;

  /** Clients pause for the reported delay, which would otherwise outlast a raised quota. */
  private static final Duration MAX_REPORTED_DELAY = Duration.ofMinutes(1);

  /** A shorter queue fits in the usual request timeout of 30 s, so a pause only adds latency. */
  private static final Duration MIN_REPORTED_QUEUE_TIME = Duration.ofSeconds(20);

  private record UsageKey(String userName, short apiId) {}

  /** A leaky bucket. It may hold one second of the quota without a delay. */
  private record Usage(double bytes, long bytesPerSecond, long updatedNanos) {
    double computeBytes(long nowNanos) {
      return Math.max(0, bytes - (nowNanos - updatedNanos) / NANOS_PER_SECOND * bytesPerSecond);
    }
  }

  private static final class RequestQueue {
    final SequencedSet<QueueEntry> entries = new LinkedHashSet<>();
    long frameBytes;
  }

  private final class QueueEntry implements QueuedRequest {
    private final Permissions permissions;
    private final UsageKey key;
    private final RequestQueue queue;
    private final int frameBytes;
    private final Runnable onFirstInQueue;

    QueueEntry(Permissions permissions, UsageKey key, int frameBytes, Runnable onFirstInQueue) {
      this.permissions = permissions;
      this.key = key;
      this.queue = queues.computeIfAbsent(key, _ -> new RequestQueue());
      this.frameBytes = frameBytes;
      this.onFirstInQueue = onFirstInQueue;
    }

    @Override
    public long computeDelayNanos(long nowNanos) {
      synchronized (QuotaTracker.this) {
        return equals(queue.entries.getFirst())
            ? addUsage(permissions, key.apiId(), 0, nowNanos)
            : Long.MAX_VALUE;
      }
    }

    @Override
    public void leaveQueue() {
      synchronized (QuotaTracker.this) {
        boolean wasFirst = equals(queue.entries.getFirst());
        queue.entries.remove(this);
        queue.frameBytes -= frameBytes;
        if (queue.entries.isEmpty()) {
          queues.remove(key);
        } else if (wasFirst) {
          queue.entries.getFirst().onFirstInQueue.run();
        }
      }
    }
  }

  private final Map<UsageKey, Usage> usages = new HashMap<>();

  /** Holds no empty queue. */
  private final Map<UsageKey, RequestQueue> queues = new HashMap<>();

  public QuotaTracker(EventLoop mainLoop, MetadataView view) {
    view.addListener(_ -> removeIdleUsers(mainLoop.getMonotonicNanos()));
  }

  /** Returns the user's bytes per second for {@code apiId}, or 0 if they are unlimited. */
  static long getQuota(Permissions permissions, short apiId) {
    User user = permissions.findUser();
    User.Quota quota = user == null ? User.Quota.UNLIMITED : user.quota();
    if (apiId == ApiKeys.PRODUCE.id) {
      return quota.writeBytesPerSecond();
    }
    return apiId == ApiKeys.FETCH.id ? quota.readBytesPerSecond() : 0;
  }

  @Override
  public boolean mustWait(Permissions permissions, short apiId, long nowNanos) {
    if (getQuota(permissions, apiId) == 0) {
      return false;
    }
    synchronized (this) {
      return queues.containsKey(new UsageKey(permissions.getPrincipal().name(), apiId))
          || addUsage(permissions, apiId, 0, nowNanos) > 0;
    }
  }

  @Override
  public @Nullable QueuedRequest enqueueRequest(
      Permissions permissions,
      short apiId,
      int frameBytes,
      long nowNanos,
      Runnable onFirstInQueue) {
    if (getQuota(permissions, apiId) == 0) {
      return null;
    }
    UsageKey key = new UsageKey(permissions.getPrincipal().name(), apiId);
    synchronized (this) {
      if (!mustWait(permissions, apiId, nowNanos)) {
        return null;
      }
      QueueEntry entry = new QueueEntry(permissions, key, frameBytes, onFirstInQueue);
      entry.queue.entries.add(entry);
      entry.queue.frameBytes += frameBytes;
      return entry;
    }
  }

  /** Returns the delay in milliseconds, for the response's {@code throttle_time_ms}. */
  int chargeBytes(KafkaRequest request, ApiKeys api, long bytes) {
    long delayNanos =
        addUsage(request.getPermissions(), api.id, bytes, request.getLoop().getMonotonicNanos())
            + computeQueueNanos(request.getPermissions(), api.id, bytes);
    return (int) Duration.ofNanos(Math.min(delayNanos, MAX_REPORTED_DELAY.toNanos())).toMillis();
  }

  /**
   * Returns the time that the user's queued frames take, or 0 below {@link
   * #MIN_REPORTED_QUEUE_TIME}. It omits {@code chargedBytes}, whose request may not have left the
   * queue. A client that pauses for it spends less of its request timeout in the queue.
   */
  private long computeQueueNanos(Permissions permissions, short apiId, long chargedBytes) {
    long bytesPerSecond = getQuota(permissions, apiId);
    if (bytesPerSecond == 0) {
      return 0;
    }
    synchronized (this) {
      RequestQueue queue = queues.get(new UsageKey(permissions.getPrincipal().name(), apiId));
      long queuedBytes = queue == null ? 0 : Math.max(0, queue.frameBytes - chargedBytes);
      long queueNanos = (long) (queuedBytes * NANOS_PER_SECOND / bytesPerSecond);
      return queueNanos < MIN_REPORTED_QUEUE_TIME.toNanos() ? 0 : queueNanos;
    }
  }

  /** Returns the nanoseconds until the user is within its quota. */
  private long addUsage(Permissions permissions, short apiId, long addedBytes, long nowNanos) {
    long bytesPerSecond = getQuota(permissions, apiId);
    if (bytesPerSecond == 0) {
      return 0;
    }
    UsageKey key = new UsageKey(permissions.getPrincipal().name(), apiId);
    synchronized (this) {
      Usage previous = usages.get(key);
      double bytes = addedBytes + (previous == null ? 0 : previous.computeBytes(nowNanos));
      usages.put(key, new Usage(bytes, bytesPerSecond, nowNanos));
      return (long) (Math.max(0, bytes / bytesPerSecond - 1) * NANOS_PER_SECOND);
    }
  }

  /** Each change of users causes a new image, so deleted users do not accumulate. */
  private synchronized void removeIdleUsers(long nowNanos) {
    usages.values().removeIf(usage -> usage.computeBytes(nowNanos) == 0);
  }
}
