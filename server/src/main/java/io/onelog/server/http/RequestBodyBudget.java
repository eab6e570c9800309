package io.onelog.server.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the request bodies in memory. A caller gets a further body only while that leaves as many
 * bytes free as the caller then holds. A caller that holds nothing may wait its turn, and then
 * takes the room of slow uploads, those of the largest holder first. Thread-safe.
 */
final class RequestBodyBudget {
  /** The limit on connections bounds bodies up to this size, as it does headers. */
  static final int MAX_UNCHARGED_BYTES = 16 << 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Duration uploadGracePeriod;
  private final Map<String, Long> heldBytesByCaller = new HashMap<>();
  private final SequencedSet<String> waitingCallerNames = new LinkedHashSet<>();

  /** The charged bodies that have not arrived completely, oldest first. */
  private final List<Reservation> uploads = new ArrayList<>();

  private long freeBytes;

  /** The bytes of aborted uploads that their threads have yet to release. */
  private long abortedBytes;

  /** The room of one body. */
  final class Reservation implements AutoCloseable {
    private final String callerName;
    private final int chargedBytes;
    private final Runnable abortAction;
    private final long startNanos = System.nanoTime();
    private boolean isAborted;

    private Reservation(String callerName, int chargedBytes, Runnable abortAction) {
      this.callerName = callerName;
      this.chargedBytes = chargedBytes;
      this.abortAction = abortAction;
    }

    /** Protects the request from an abort. Returns false if it has been aborted already. */
    boolean completeUpload() {
      synchronized (RequestBodyBudget.this) {
        uploads.remove(this);
        return !isAborted;
      }
    }

    @Override
    public void close() {
      synchronized (RequestBodyBudget.this) {
        uploads.remove(this);
        abortedBytes -= isAborted ? chargedBytes : 0;
        addHeldBytes(callerName, -chargedBytes);
        RequestBodyBudget.this.notifyAll();
      }
    }
  }

  /** An upload is never aborted within its {@code uploadGracePeriod}. */
  RequestBodyBudget(int capacityBytes, Duration uploadGracePeriod) {
    freeBytes = capacityBytes;
    this.uploadGracePeriod = uploadGracePeriod;
  }

  /**
   * Returns null if there is no room now.
   *
   * @param abortAction ends the upload, whose thread must then close the reservation
   */
  synchronized @Nullable Reservation tryReserve(
      String callerName, int sizeBytes, Runnable abortAction) {
    if (sizeBytes <= MAX_UNCHARGED_BYTES) {
      return new Reservation(callerName, 0, abortAction);
    }
    long heldBytes = heldBytesByCaller.getOrDefault(callerName, 0L);
    long reservedBytes = heldBytes == 0 ? 0 : heldBytes + sizeBytes;
    return waitingCallerNames.isEmpty() && freeBytes - sizeBytes >= reservedBytes
        ? startUpload(callerName, sizeBytes, abortAction)
        : null;
  }

  /** Blocks for at most {@code timeout}. Returns null at once if the caller holds or waits. */
  synchronized @Nullable Reservation awaitReservation(
      String callerName, int sizeBytes, Runnable abortAction, Duration timeout) {
    if (heldBytesByCaller.containsKey(callerName) || !waitingCallerNames.add(callerName)) {
      return null;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      do {
        if (waitingCallerNames.getFirst().equals(callerName)) {
          if (freeBytes >= sizeBytes) {
            return startUpload(callerName, sizeBytes, abortAction);
          }
          abortSlowUploads(sizeBytes);
        }
        TimeUnit.NANOSECONDS.timedWait(this, POLL_INTERVAL.toNanos());
      } while (System.nanoTime() - deadlineNanos < 0);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      waitingCallerNames.remove(callerName);
      notifyAll();
    }
    return null;
  }

  private void abortSlowUploads(int neededBytes) {
    long nowNanos = System.nanoTime();
    List<Reservation> slowUploads =
        uploads.stream()
            .filter(upload -> nowNanos - upload.startNanos >= uploadGracePeriod.toNanos())
            .sorted(
                Comparator.comparingLong(
                    upload -> -heldBytesByCaller.getOrDefault(upload.callerName, 0L)))
            .toList();
    for (Reservation upload : slowUploads) {
      if (freeBytes + abortedBytes < neededBytes) {
        uploads.remove(upload);
        upload.isAborted = true;
        abortedBytes += upload.chargedBytes;
        upload.abortAction.run();
      }
    }
  }

  private Reservation startUpload(String callerName, int sizeBytes, Runnable abortAction) {
    addHeldBytes(callerName, sizeBytes);
    uploads.add(new Reservation(callerName, sizeBytes, abortAction));
    return uploads.getLast();
  }

  private void addHeldBytes(String callerName, long deltaBytes) {
    freeBytes -= deltaBytes;
    heldBytesByCaller.merge(callerName, deltaBytes, Long::sum);
    heldBytesByCaller.remove(callerName, 0L);
  }
}
