package io.onelog.tiering.read;

import io.onelog.core.ShardId;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.remote.PrefetchStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one load per position for the readers that poll, and spaces the attempts after a failure.
 *
 * <p>A load starts only if its bytes fit a budget, and they stay reserved until the reader has
 * taken them. Otherwise more positions than the cache holds would evict each other before their
 * use. Only a poll starts a load, so a reader that has left causes none.
 */
final class Prefetcher {
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  /** A failure is reported for this long, if no reader causes another attempt. */
  private static final Duration FAILURE_LIFETIME = Duration.ofSeconds(10);

  /** Loaded blocks stay reserved this long for a poll, and then this long for the read. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);

  private record Position(ShardId shardId, long offset) {}

  private final EventLoop loop;
  private final long capacityBytes;
  private final Map<Position, Prefetch> prefetches = new HashMap<>();

  /** They poll again, in this order, when a reservation ends. */
  private final Set<Runnable> deferredListeners = new LinkedHashSet<>();

  private long totalReservedBytes;
  private long contentionEndNanos = Long.MIN_VALUE;

  /** Whether a load has been refused since a reservation last ended. */
  private boolean isSaturated;

  Prefetcher(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** {@code loader} completes its argument during the call if the records are in memory. */
  PrefetchStatus prefetch(
      ShardId shardId, long offset, Consumer<Prefetch> loader, Runnable onChange) {
    Position position = new Position(shardId, offset);
    if (isSaturated && !prefetches.containsKey(position)) {
      deferredListeners.add(onChange);
      return PrefetchStatus.LOADING;
    }
    return prefetches.computeIfAbsent(position, Prefetch::new).poll(loader, onChange);
  }

  /** Returns whether a load was refused so recently that read-ahead would be evicted unused. */
  boolean isContended() {
    return loop.getMonotonicNanos() < contentionEndNanos;
  }

  /** Returns the blocks that are reserved for a read from {@code offset}, or null. */
  RemoteReader.@Nullable Location takeLocation(ShardId shardId, long offset) {
    Prefetch prefetch = prefetches.get(new Position(shardId, offset));
    RemoteReader.Location location = prefetch == null ? null : prefetch.location;
    if (prefetch != null && location != null) {
      prefetch.remove();
    }
    return location;
  }

  private void notifyListeners(Set<Runnable> listeners) {
    List.copyOf(listeners).forEach(loop::execute);
    listeners.clear();
  }

  /** The attempts to load one position. Each ends with a refusal, a completion or a failure. */
  final class Prefetch {
    private final Position position;
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private PrefetchStatus status = PrefetchStatus.LOADING;
    private boolean isIdle = true;
    private boolean isPolledSinceLoad;
    private int reservedBytes;
    private RemoteReader.@Nullable Location location;
    private @Nullable Cancellable removalTimer;

    private Prefetch(Position position) {
      this.position = position;
    }

    private PrefetchStatus poll(Consumer<Prefetch> loader, Runnable onChange) {
      if (location != null) {
        if (!isPolledSinceLoad) {
          isPolledSinceLoad = true;
          scheduleRemoval(READ_TIMEOUT);
        }
        return PrefetchStatus.READY;
      }
      if (isIdle) {
        isIdle = false;
        cancelRemoval();
        loader.accept(this);
      }
      if (status != PrefetchStatus.READY) {
        (prefetches.containsKey(position) ? listeners : deferredListeners).add(onChange);
      }
      return status;
    }

    /** Returns whether a request of {@code sizeBytes} may start. If not, the attempt has ended. */
    boolean tryReserve(int sizeBytes) {
      if (reservedBytes > 0) {
        return true;
      }
      if (totalReservedBytes > 0 && totalReservedBytes + sizeBytes > capacityBytes) {
        isSaturated = true;
        contentionEndNanos = loop.getMonotonicNanos() + READ_TIMEOUT.toNanos();
        deferredListeners.addAll(listeners);
        remove();
        return false;
      }
      reservedBytes = sizeBytes;
      totalReservedBytes += sizeBytes;
      return true;
    }

    /** {@code loaded} is null if the store has no record from the position on. */
    void complete(RemoteReader.@Nullable Location loaded) {
      status = PrefetchStatus.READY;
      notifyListeners(listeners);
      if (loaded == null || reservedBytes == 0) {
        remove();
      } else {
        location = loaded;
        scheduleRemoval(POLL_TIMEOUT);
      }
    }

    void fail() {
      status = PrefetchStatus.FAILED;
      releaseBytes();
      loop.schedule(
          RETRY_BACKOFF,
          () -> {
            isIdle = true;
            notifyListeners(listeners);
          });
      scheduleRemoval(FAILURE_LIFETIME);
    }

    private void scheduleRemoval(Duration delay) {
      cancelRemoval();
      removalTimer = loop.schedule(delay, this::remove);
    }

    private void cancelRemoval() {
      if (removalTimer != null) {
        removalTimer.cancel();
        removalTimer = null;
      }
    }

    private void remove() {
      cancelRemoval();
      prefetches.remove(position);
      releaseBytes();
    }

    private void releaseBytes() {
      if (reservedBytes > 0) {
        totalReservedBytes -= reservedBytes;
        reservedBytes = 0;
        isSaturated = false;
        notifyListeners(deferredListeners);
      }
    }
  }
}
