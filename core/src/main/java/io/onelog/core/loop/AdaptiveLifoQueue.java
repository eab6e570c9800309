package io.onelog.core.loop;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * A queue of requests whose clients may time out. It is FIFO until one does. The oldest request is
 * then the next to time out, probably while it is being served, so the newest goes first. A request
 * that has outlasted the clients' timeout gets every second turn. See
 * journal/2840-congestion-collapse.md.
 */
public final class AdaptiveLifoQueue<T> {
  /** An earlier cancellation is not taken for a timeout. */
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** The queue is FIFO again after this time without a timeout. */
  private static final long LIFO_PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  private final SequencedMap<T, Long> arrivalNanosByRequest = new LinkedHashMap<>();
  private long lifoEndNanos = Long.MIN_VALUE;
  private long clientTimeoutNanos;
  private boolean wasNewestServed;

  public boolean isEmpty() {
    return arrivalNanosByRequest.isEmpty();
  }

  public int getSize() {
    return arrivalNanosByRequest.size();
  }

  public List<T> listRequests() {
    return List.copyOf(arrivalNanosByRequest.keySet());
  }

  /** Scans the queue for the earliest arrival. Returns {@link Long#MAX_VALUE} if it is empty. */
  public long findOldestArrivalNanos() {
    return arrivalNanosByRequest.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the arrival of {@code request}, or {@code defaultNanos} if it is not queued. */
  public long getArrivalNanos(T request, long defaultNanos) {
    return arrivalNanosByRequest.getOrDefault(request, defaultNanos);
  }

  /** Adds {@code request}, whose client has waited since {@code arrivalNanos}. */
  public void addRequest(T request, long arrivalNanos) {
    arrivalNanosByRequest.put(request, arrivalNanos);
  }

  /** Removes {@code request}, if it is queued, because its client has left. */
  public void cancelRequest(T request, long nowNanos) {
    Long arrivalNanos = arrivalNanosByRequest.remove(request);
    if (arrivalNanos != null && nowNanos - arrivalNanos >= MIN_TIMEOUT_NANOS) {
      clientTimeoutNanos = nowNanos - arrivalNanos;
      lifoEndNanos = nowNanos + LIFO_PERIOD_NANOS;
    }
  }

  /** Returns the request to serve next. The queue must not be empty. */
  public T selectRequest(long nowNanos) {
    Map.Entry<T, Long> oldest = arrivalNanosByRequest.firstEntry();
    boolean hasOutlastedTimeout =
        nowNanos - oldest.getValue() > clientTimeoutNanos + MIN_TIMEOUT_NANOS;
    return nowNanos >= lifoEndNanos || (hasOutlastedTimeout && wasNewestServed)
        ? oldest.getKey()
        : arrivalNanosByRequest.lastEntry().getKey();
  }

  /** Removes {@code request}, if it is queued, because it is being served. */
  public void removeRequest(T request) {
    wasNewestServed = !isEmpty() && request.equals(arrivalNanosByRequest.lastEntry().getKey());
    arrivalNanosByRequest.remove(request);
  }
}
