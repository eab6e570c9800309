package io.onelog.server.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the requests whose responses grow with the cluster's data. A request is
 * charged an estimate before its handler runs, and then its response until that is sent. A route
 * that holds nothing is always admitted, so that one route's requests never block another's. Of the
 * waiting requests, that of the caller who holds the least goes first, and takes the room of
 * responses that are read slowly. Thread-safe.
 */
final class ResponseBudget {
  /** The answers of the nodes for a full page, its rows, and its JSON. */
  static final int HANDLER_BYTES = 8 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final long capacityBytes;
  private final Duration sendGracePeriod;

  // Both are in the order of arrival.
  private final List<Reservation> waiting = new ArrayList<>();
  private final List<Reservation> admitted = new ArrayList<>();

  /** The room of one request. */
  final class Reservation implements AutoCloseable {
    private final String callerName;
    private final Object route;
    private final Runnable abortAction;
    private long chargedBytes = HANDLER_BYTES;
    private boolean isSending;
    private long sendStartNanos;

    private Reservation(String callerName, Object route, Runnable abortAction) {
      this.callerName = callerName;
      this.route = route;
      this.abortAction = abortAction;
    }

    /** Replaces the estimate by the size of the response. */
    void startSending(int responseBytes) {
      synchronized (ResponseBudget.this) {
        chargedBytes = responseBytes;
        isSending = true;
        sendStartNanos = System.nanoTime();
        ResponseBudget.this.notifyAll();
      }
    }

    @Override
    public void close() {
      synchronized (ResponseBudget.this) {
        admitted.remove(this);
        ResponseBudget.this.notifyAll();
      }
    }
  }

  /** A response is never aborted within its {@code sendGracePeriod}. */
  ResponseBudget(long capacityBytes, Duration sendGracePeriod) {
    this.capacityBytes = capacityBytes;
    this.sendGracePeriod = sendGracePeriod;
  }

  /**
   * Blocks until there is room. Returns null after {@code timeout}.
   *
   * @param abortAction closes the connection, whose thread must then close the reservation
   */
  synchronized @Nullable Reservation awaitReservation(
      String callerName, Object route, Runnable abortAction, Duration timeout) {
    Reservation request = new Reservation(callerName, route, abortAction);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    waiting.add(request);
    try {
      do {
        if (tryAdmit(request)) {
          return request;
        }
        TimeUnit.NANOSECONDS.timedWait(this, POLL_INTERVAL.toNanos());
      } while (System.nanoTime() - deadlineNanos < 0);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      waiting.remove(request);
      notifyAll();
    }
    return null;
  }

  private boolean tryAdmit(Reservation request) {
    boolean isRouteIdle = admitted.stream().noneMatch(other -> other.route.equals(request.route));
    boolean hasRoom = sumBytes(_ -> true) + HANDLER_BYTES <= capacityBytes;
    if ((isRouteIdle && isNext(request, other -> other.route.equals(request.route)))
        || (hasRoom && isNext(request, _ -> true))) {
      admitted.add(request);
      return true;
    }
    if (!hasRoom && waiting.getFirst().equals(request)) {
      abortSlowResponse();
    }
    return false;
  }

  private boolean isNext(Reservation request, Predicate<Reservation> isCompetitor) {
    return waiting.stream()
        .filter(isCompetitor)
        .min(
            Comparator.comparingLong(
                other -> sumBytes(held -> held.callerName.equals(other.callerName))))
        .orElseThrow()
        .equals(request);
  }

  private long sumBytes(Predicate<Reservation> filter) {
    return admitted.stream().filter(filter).mapToLong(held -> held.chargedBytes).sum();
  }

  private void abortSlowResponse() {
    long nowNanos = System.nanoTime();
    admitted.stream()
        .filter(
            held -> held.isSending && nowNanos - held.sendStartNanos >= sendGracePeriod.toNanos())
        .max(Comparator.comparingLong(held -> held.chargedBytes))
        .ifPresent(held -> held.abortAction.run());
  }
}
