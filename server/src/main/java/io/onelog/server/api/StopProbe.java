package io.onelog.server.api;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiResponse;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a probe that runs a stop check. A check writes to every node's disk and needs no
 * credentials, so it names no shard, concurrent requests share it, and its rate is limited.
 * Thread-safe.
 */
final class StopProbe {
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(100);

  private final ApiContext context;
  private final Supplier<MembershipStatus.StopVerdict> stopCheck;
  private long checkStartNanos = System.nanoTime();
  private @Nullable String refusal;

  StopProbe(ApiContext context, Supplier<MembershipStatus.StopVerdict> stopCheck) {
    this.stopCheck = stopCheck;
    this.context = context;
  }

  static ApiResponse createApproval() {
    return ApiResponse.createText(HTTP_OK, "stoppable\n");
  }

  /** Returns the verdict of a check that has started after {@code arrivalNanos}. */
  synchronized ApiResponse fetchVerdict(long arrivalNanos) {
    if (checkStartNanos - arrivalNanos <= 0) {
      ClusterQueries.waitFor(MIN_CHECK_INTERVAL.minusNanos(System.nanoTime() - checkStartNanos));
      long startNanos = System.nanoTime();
      refusal = findRefusal();
      checkStartNanos = startNanos;
    }
    return refusal == null ? createApproval() : ApiResponse.createText(HTTP_UNAVAILABLE, refusal);
  }

  private @Nullable String findRefusal() {
    if (!context.isControllerReachable()) {
      return "not stoppable: no controller\n";
    }
    boolean isStoppable;
    try {
      isStoppable = stopCheck.get().stoppable();
    } catch (ApiException _) {
      // The controller has not answered.
      isStoppable = false;
    }
    return isStoppable ? null : "not stoppable\n";
  }
}
