package io.onelog.tiering.cut;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a {@link CutAttempt} when the store's latest cut has not changed for an interval. The
 * controller's leader is due first, because its pause is the shortest. Concurrent attempts of two
 * voters are safe. It runs on a voter's main loop.
 */
public final class CutCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(CutCoordinator.class);
  private static final Duration MAX_CUT_DELAY = Duration.ofMinutes(3);

  private final Environment environment;
  private final EventLoop loop;
  private final Duration interval;
  private final Duration followerDelay;
  private final StoreClient client;
  private final BooleanSupplier isControllerLeader;
  private final CutAttempt.Context context;

  private @Nullable CutAttempt attempt;
  private boolean isListing;
  private @Nullable String latestKey;

  /** When {@link #latestKey} was written or first seen. The first key counts as an interval old. */
  private long changedAtNanos;

  private long unusableAtNanos;
  private String lastFailure = "";
  private volatile @Nullable String problem;

  /** {@code states} supplies null unless the voter is current. */
  public CutCoordinator(
      Environment environment,
      Duration interval,
      Duration checkInterval,
      StoreClient client,
      Messenger messenger,
      MetadataClient metadata,
      Supplier<@Nullable ControllerStateMachine> states,
      BooleanSupplier isControllerLeader) {
    this.environment = environment;
    this.loop = environment.loop();
    this.interval = interval;
    this.followerDelay = interval.dividedBy(2).plus(checkInterval.multipliedBy(2));
    this.client = client;
    this.isControllerLeader = isControllerLeader;
    context =
        new CutAttempt.Context(
            loop,
            client,
            messenger,
            metadata,
            states,
            environment.metrics().timer("onelog.tiering.cut.pause"));
    unusableAtNanos = loop.getMonotonicNanos();
    messenger.register(
        CutRequest.Reply.class,
        (sender, reply) -> {
          if (attempt != null) {
            attempt.handleReply(sender, reply);
          }
        });
  }

  /** Returns why a restore would be older than it should be, or null. Thread-safe. */
  public @Nullable String getProblem() {
    return problem;
  }

  public void startCutIfDue() {
    long nowNanos = loop.getMonotonicNanos();
    ControllerStateMachine state = context.states().get();
    if (state == null
        || state.getMetadata().getSessionStream() == null
        || !environment.getVersionGate().isActive(ClusterVersion.V4)
        || !client.getMonitor().mayUpload()) {
      unusableAtNanos = nowNanos;
      problem = null;
      return;
    }
    long ageNanos = nowNanos - Math.max(unusableAtNanos, changedAtNanos);
    problem =
        ageNanos > interval.plus(MAX_CUT_DELAY).toNanos()
            ? "the consistent backup of the cluster is overdue: "
                + (attempt == null ? lastFailure : attempt.describeWait())
            : null;
    if (!isListing) {
      isListing = true;
      client.listAllKeys(BackupKeys.CUTS_PREFIX, this::onListed, _ -> isListing = false);
    }
  }

  private void onListed(List<String> keys) {
    isListing = false;
    long nowNanos = loop.getMonotonicNanos();
    String key = keys.isEmpty() ? "" : keys.getLast();
    if (latestKey == null) {
      latestKey = key;
      changedAtNanos = nowNanos - interval.toNanos();
    } else if (key.compareTo(latestKey) > 0) {
      latestKey = key;
      changedAtNanos = nowNanos;
    }
    Duration delay = isControllerLeader.getAsBoolean() ? interval : interval.plus(followerDelay);
    boolean isDue = nowNanos - changedAtNanos >= delay.toNanos();
    if (attempt == null && isDue) {
      attempt = new CutAttempt(context, this::onCompleted, this::onFailed);
      attempt.start();
    } else if (attempt != null && !isDue) {
      attempt.cancelPreparation();
    }
  }

  private void onCompleted(String key, long pausedAtNanos) {
    attempt = null;
    latestKey = key;
    changedAtNanos = pausedAtNanos;
  }

  private void onFailed(String reason) {
    attempt = null;
    lastFailure = reason;
    LOGGER.debug("A cut has failed, and will be repeated: {}", reason);
  }
}
