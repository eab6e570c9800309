package io.onelog.tiering.cut;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.cut.CutRequest.Step;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the shards through the {@link Step}s of one cut, and writes the controller's part last.
 *
 * <p>A pause lasts for one round of requests and one barrier of the controller. The last round of
 * {@link Step#PREPARE} is a dry run of both, so a dead or slow node delays the cut, and no commit.
 */
@Since(ClusterVersion.V4)
final class CutAttempt {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration APPLY_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

  /** The limit of a dry run starts here, and grows by an eighth whenever one exceeds it. */
  private static final Duration MIN_DRY_RUN_LIMIT = Duration.ofMillis(50);

  private static final Duration MAX_DRY_RUN_LIMIT = Duration.ofMillis(500);

  /** {@code states} supplies null unless the voter is current. */
  record Context(
      EventLoop loop,
      StoreClient client,
      Messenger messenger,
      MetadataClient metadata,
      Supplier<@Nullable ControllerStateMachine> states,
      Timer pauseTimer) {}

  private final Context context;
  private final EventLoop loop;
  private final ObjLongConsumer<String> onCompleted;
  private final Consumer<String> onFailed;
  private final long attemptId;
  private final Set<Endpoint> endpoints = new LinkedHashSet<>();
  private final Set<Endpoint> awaitedEndpoints = new HashSet<>();
  private final NavigableSet<ShardId> shardIds = new TreeSet<>();

  /** The shards that have not finished the step of the current round. */
  private final NavigableSet<ShardId> awaitedShardIds = new TreeSet<>();

  private Step step = Step.PREPARE;

  /** Changes with each round and with the end, which cancels the callbacks of the previous one. */
  private long requestId;

  private @Nullable Cancellable timer;
  private long stepStartNanos;
  private long roundStartNanos;
  private long pausedAtNanos;
  private long dryRunLimitNanos = MIN_DRY_RUN_LIMIT.toNanos();
  private long timeMillis;
  private String cutName = "";
  private Supplier<BackupObject> controllerPart = () -> new BackupObject.Part(new byte[0]);

  /** {@code onCompleted} gets the key of the cut, and the monotonic time of its pause. */
  CutAttempt(Context context, ObjLongConsumer<String> onCompleted, Consumer<String> onFailed) {
    this.context = context;
    this.loop = context.loop();
    this.onCompleted = onCompleted;
    this.onFailed = onFailed;
    attemptId = loop.getRandom().nextLong();
    requestId = attemptId;
  }

  void start() {
    stepStartNanos = loop.getMonotonicNanos();
    prepareShards();
  }

  /** Ends the attempt, unless the shards have paused. */
  void cancelPreparation() {
    if (step == Step.PREPARE) {
      fail("another voter has written a cut");
    }
  }

  String describeWait() {
    return awaitedShardIds.isEmpty()
        ? "the nodes or the controller answer too slowly"
        : "shardId=%s has not finished step=%s".formatted(awaitedShardIds.first(), step);
  }

  void handleReply(Endpoint sender, CutRequest.Reply reply) {
    if (reply.requestId() != requestId || !awaitedEndpoints.remove(sender)) {
      return;
    }
    reply.shardIds().forEach(awaitedShardIds::remove);
    if (reply.hasFailed()) {
      fail("a shard of " + sender + " has left the attempt in step=" + step);
    } else if (awaitedEndpoints.isEmpty()) {
      finishRound();
    }
  }

  private void prepareShards() {
    ClusterMetadata metadata = context.metadata().getMetadata();
    endpoints.clear();
    shardIds.clear();
    for (ShardId shardId : listShardIds(metadata)) {
      int leaderId = metadata.getLeaderId(shardId);
      if (!metadata.isAlive(leaderId)) {
        fail("shardId=" + shardId + " has no leader");
        return;
      }
      shardIds.add(shardId);
      endpoints.add(context.messenger().getShardEndpoint(leaderId, shardId));
    }
    startRound(RESPONSE_TIMEOUT);
  }

  private void startRound(Duration timeout) {
    if (context.states().get() == null || !context.client().getMonitor().mayUpload()) {
      fail("the voter is not current, or cannot write to the store");
      return;
    }
    requestId++;
    roundStartNanos = loop.getMonotonicNanos();
    awaitedEndpoints.clear();
    awaitedEndpoints.addAll(endpoints);
    awaitedShardIds.clear();
    awaitedShardIds.addAll(shardIds);
    setTimer(timeout, () -> fail(describeWait()));
    sendRequests(step, (int) timeout.toMillis());
  }

  private void finishRound() {
    if (awaitedShardIds.isEmpty()) {
      switch (step) {
        case PREPARE -> passBarrier(_ -> finishDryRun());
        case PAUSE -> passBarrier(this::captureController);
        default -> writeControllerPart();
      }
    } else if (step == Step.PREPARE) {
      setTimer(computePollInterval(), this::prepareShards);
    } else if (step == Step.WRITE && measureStepTime().compareTo(WRITE_TIMEOUT) < 0) {
      setTimer(computePollInterval(), () -> startRound(RESPONSE_TIMEOUT));
    } else {
      fail(describeWait());
    }
  }

  private void finishDryRun() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - roundStartNanos > dryRunLimitNanos) {
      dryRunLimitNanos = Math.min(dryRunLimitNanos * 9 / 8, MAX_DRY_RUN_LIMIT.toNanos());
      setTimer(computePollInterval(), this::prepareShards);
      return;
    }
    step = Step.PAUSE;
    pausedAtNanos = nowNanos;
    timeMillis = BackupObject.readBackupTime(loop.getClock());
    startRound(Duration.ofNanos(2 * dryRunLimitNanos));
  }

  /** Gives {@code action} the voter's state once it has everything that is committed now. */
  private void passBarrier(Consumer<ControllerStateMachine> action) {
    long barrierRequestId = requestId;
    context
        .metadata()
        .submit(
            new Command.Barrier(),
            result -> {
              if (result.isOk()) {
                awaitVersion(barrierRequestId, context.metadata().getReceivedVersion(), action);
              }
            });
  }

  private void awaitVersion(
      long barrierRequestId, long version, Consumer<ControllerStateMachine> action) {
    ControllerStateMachine state = context.states().get();
    if (barrierRequestId != requestId || state == null) {
      return;
    }
    if (state.getVersion() < version) {
      loop.schedule(APPLY_POLL_INTERVAL, () -> awaitVersion(barrierRequestId, version, action));
    } else {
      action.accept(state);
    }
  }

  /** This is the instant of the cut, if every shard is still paused when it gets the next step. */
  private void captureController(ControllerStateMachine state) {
    if (!shardIds.containsAll(listShardIds(state.getMetadata()))) {
      fail("a shard was created during the pause");
      return;
    }
    int generation = context.client().getMonitor().getOwnerGeneration();
    cutName =
        BackupKeys.formatSnapshotName(
            generation,
            state.getMetadata().getIdentifierSkips().size(),
            state.getVersion(),
            timeMillis,
            context.metadata().getNodeId());
    Supplier<byte[]> encoder = state.captureSnapshot();
    long cutTimeMillis = timeMillis;
    controllerPart =
        () -> new BackupObject.ControllerSnapshot(generation, cutTimeMillis, encoder.get());
    step = Step.WRITE;
    stepStartNanos = loop.getMonotonicNanos();
    context.pauseTimer().record(Duration.ofNanos(stepStartNanos - pausedAtNanos));
    startRound(RESPONSE_TIMEOUT);
  }

  private void writeControllerPart() {
    cancelCallbacks();
    StoreClient client = context.client();
    String key = BackupKeys.CUTS_PREFIX + cutName;
    Supplier<BackupObject> part = controllerPart;
    Consumer<IOException> onFailure = cause -> fail("the store has failed: " + cause);
    client.compute(
        () -> part.get().encode(ClusterVersion.V4),
        bytes -> client.putVerifiedObject(key, List.of(bytes), () -> completeCut(key), onFailure),
        onFailure);
  }

  /** The next cut repeats a deletion that fails or whose request is lost. */
  private void completeCut(String key) {
    sendRequests(Step.COMPLETE, 0);
    context
        .client()
        .deleteSelectedObjects(
            BackupKeys.CUTS_PREFIX, other -> other.compareTo(key) < 0, () -> {}, _ -> {});
    onCompleted.accept(key, pausedAtNanos);
  }

  private void fail(String reason) {
    cancelCallbacks();
    if (step != Step.PREPARE) {
      sendRequests(Step.ABANDON, 0);
    }
    onFailed.accept(reason);
  }

  private void sendRequests(Step requestedStep, int maxPauseMillis) {
    CutRequest request =
        new CutRequest(requestedStep, attemptId, requestId, maxPauseMillis, cutName);
    endpoints.forEach(endpoint -> context.messenger().send(endpoint, request));
  }

  private void cancelCallbacks() {
    requestId++;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void setTimer(Duration delay, Runnable action) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(delay, action);
  }

  private Duration measureStepTime() {
    return Duration.ofNanos(loop.getMonotonicNanos() - stepStartNanos);
  }

  private Duration computePollInterval() {
    return Duration.ofNanos(
        Math.clamp(
            measureStepTime().toNanos() / 16,
            MIN_POLL_INTERVAL.toNanos(),
            MAX_POLL_INTERVAL.toNanos()));
  }

  private static List<ShardId> listShardIds(ClusterMetadata metadata) {
    List<ShardId> ids = new ArrayList<>();
    metadata.getStreams().stream()
        .filter(StreamInfo::isInCuts)
        .forEach(stream -> stream.forEachShard((shardId, _) -> ids.add(shardId)));
    return ids;
  }
}
