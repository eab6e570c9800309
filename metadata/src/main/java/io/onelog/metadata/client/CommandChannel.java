package io.onelog.metadata.client;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.InactiveVersionException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.protocol.CommandRequest;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.state.CommandLane;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the commands of one lane. One batch is in flight at a time and is repeated until it is
 * answered. The controller remembers the last batch's results, so each command is applied at most
 * once and in order, and the commands that queue up meanwhile share the next round trip.
 */
final class CommandChannel {
  private static final Logger LOG = LoggerFactory.getLogger(CommandChannel.class);
  private static final RecordCodec<Command> COMMAND_CODEC = RecordCodec.of(Command.class);
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final long MAX_QUEUED_BYTES = 16L * MAX_BATCH_BYTES;

  /** The voters apply a batch in one task, so it takes no more commands beyond this cost. */
  private static final int MAX_BATCH_COST_BYTES = 128 << 10;

  /** The least cost of a command that copies a group's offsets. */
  private static final int GROUP_COMMAND_COST_BYTES = 256;

  /** The least cost of a command that visits all streams, groups, users or rules. */
  private static final int SCANNING_COMMAND_COST_BYTES = 16 << 10;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final MetadataConfig config;
  private final int nodeId;
  private final long bootId;
  private final CommandLane lane;
  private final Consumer<CommandRequest> sender;
  private final CoalescingTimer sendTimer;
  private final Counter timeouts;
  private final Counter refusals;
  private final Deque<Submission> queue = new ArrayDeque<>();

  private List<Submission> inFlight = List.of();
  private @Nullable Submission registration;
  private boolean isOpen;
  private long queuedBytes;
  private long sequence;
  private long lastSendNanos;
  private long leaderTerm;
  private long leaderOffsetNanos;

  private final class Submission {
    final Command command;
    final int sizeBytes;
    final long metadataVersion;
    final long deadlineNanos;
    final Consumer<CommandResult> callback;
    boolean isCompleted;

    Submission(
        Command command,
        long metadataVersion,
        long deadlineNanos,
        Consumer<CommandResult> callback) {
      this.metadataVersion = metadataVersion;
      this.command = command;
      this.sizeBytes = COMMAND_CODEC.measureBytes(command, versionGate.getActiveVersion());
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    void complete(CommandResult result) {
      if (!isCompleted) {
        isCompleted = true;
        callback.accept(result);
      }
    }
  }

  /** {@code sender} passes a request to the controller's leader, or drops it if none is known. */
  CommandChannel(
      Environment environment,
      MetadataConfig config,
      int nodeId,
      long bootId,
      CommandLane lane,
      Consumer<CommandRequest> sender) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.config = config;
    this.nodeId = nodeId;
    this.bootId = bootId;
    this.lane = lane;
    this.sender = sender;
    this.sendTimer = new CoalescingTimer(loop, Duration.ZERO, this::sendNextBatch);
    this.timeouts = environment.metrics().counter("onelog.metadata.commands.timeouts");
    this.refusals = environment.metrics().counter("onelog.metadata.commands.refused");
  }

  /** {@code offsetNanos} is a lower bound of the leader's monotonic time minus this node's. */
  void setLeaderClock(long term, long offsetNanos) {
    leaderTerm = term;
    leaderOffsetNanos = offsetNanos;
  }

  /** Starts to send the queued commands. Until then, only a registration is sent. */
  void open() {
    isOpen = true;
    sendTimer.request();
  }

  /** Sends {@code command} as the next batch, with no timeout. */
  void submitRegistration(Command.RegisterNode command, Consumer<CommandResult> callback) {
    registration = new Submission(command, 0, Long.MAX_VALUE, callback);
    sendTimer.request();
  }

  /** {@code metadataVersion} is that of the image on which the sender based {@code command}. */
  void submit(Command command, long metadataVersion, Consumer<CommandResult> callback) {
    long deadlineNanos = loop.getMonotonicNanos() + config.commandTimeout().toNanos();
    Submission submission;
    try {
      submission = new Submission(command, metadataVersion, deadlineNanos, callback);
    } catch (InactiveVersionException e) {
      // An unregistered node does not know the cluster's version yet.
      refuse(
          callback,
          isOpen ? Status.VERSION_INACTIVE : Status.OVERLOADED,
          isOpen ? requireNonNull(e.getMessage()) : "this node has not reached the controller");
      return;
    }
    if (submission.sizeBytes > MAX_BATCH_BYTES) {
      refuse(
          callback,
          Status.LIMIT_EXCEEDED,
          "sizeBytes=" + submission.sizeBytes + " exceeds " + MAX_BATCH_BYTES);
    } else if (queue.size() >= config.maxQueuedCommands() || queuedBytes >= MAX_QUEUED_BYTES) {
      refuse(
          callback, Status.OVERLOADED, queue.size() + " commands are waiting for the controller");
    } else {
      queue.add(submission);
      queuedBytes += submission.sizeBytes;
      sendTimer.request();
    }
  }

  void onResponse(CommandResponse response) {
    if (response.bootId() != bootId || response.sequence() != sequence) {
      return;
    }
    List<Submission> answered = inFlight;
    inFlight = List.of();
    for (int index = 0; index < answered.size(); index++) {
      CommandResult result = response.results().get(index);
      if (!result.isOk()) {
        refusals.increment();
      }
      if (lane == CommandLane.GROUP && result.status() == Status.LIMIT_EXCEEDED) {
        // Kafka's group responses have no field for the reason.
        LOG.warn("The controller has refused a change of a consumer group: {}", result.message());
      }
      answered.get(index).complete(result);
    }
    sendTimer.request();
  }

  /**
   * Sends the batch in flight, if there is one. A barrier replaces each command that has timed out,
   * which could otherwise undo a later change when a partition ends.
   */
  void sendBatch() {
    expireCommandsInFlight();
    if (!inFlight.isEmpty()) {
      lastSendNanos = loop.getMonotonicNanos();
      List<Command> commands =
          inFlight.stream()
              .map(
                  submission -> submission.isCompleted ? new Command.Barrier() : submission.command)
              .toList();
      sender.accept(
          new CommandRequest(
              new CommandBatch(
                  nodeId, bootId, lane, sequence, inFlight.getFirst().metadataVersion, commands),
              leaderTerm,
              inFlight.stream().map(this::computeLeaderDeadlineNanos).toList()));
    }
  }

  private long computeLeaderDeadlineNanos(Submission submission) {
    return submission.deadlineNanos == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : submission.deadlineNanos + leaderOffsetNanos;
  }

  /** Repeats an unanswered batch and reports the commands whose deadline has passed. */
  void checkTimeouts() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastSendNanos >= config.retryInterval().toNanos()) {
      sendBatch();
    }
    expireCommandsInFlight();
    while (!queue.isEmpty() && queue.getFirst().deadlineNanos <= nowNanos) {
      reportTimeout(removeFirst());
    }
  }

  private void expireCommandsInFlight() {
    long nowNanos = loop.getMonotonicNanos();
    for (Submission submission : inFlight) {
      if (!submission.isCompleted && submission.deadlineNanos <= nowNanos) {
        reportTimeout(submission);
      }
    }
  }

  private void sendNextBatch() {
    if (!inFlight.isEmpty()) {
      return;
    }
    List<Submission> batch = new ArrayList<>();
    if (registration != null) {
      batch.add(registration);
      registration = null;
    } else if (isOpen) {
      int batchBytes = 0;
      int costBytes = 0;
      while (!queue.isEmpty()
          && costBytes < MAX_BATCH_COST_BYTES
          && batchBytes + queue.getFirst().sizeBytes <= MAX_BATCH_BYTES) {
        batchBytes += queue.getFirst().sizeBytes;
        costBytes += estimateCostBytes(queue.getFirst());
        batch.add(removeFirst());
      }
    }
    if (!batch.isEmpty()) {
      inFlight = batch;
      sequence++;
      sendBatch();
    }
  }

  private static int estimateCostBytes(Submission submission) {
    return submission.sizeBytes
        + switch (submission.command) {
          case Command.GroupCommand _ -> GROUP_COMMAND_COST_BYTES;
          case Command.CreateStream _,
              Command.DeleteStream _,
              Command.RestoreStream _,
              Command.AddShards _,
              Command.ReportShardUsage _,
              Command.UpdateStreamConfig _,
              Command.ChangeAccess _ ->
              SCANNING_COMMAND_COST_BYTES;
          default -> 0;
        };
  }

  private Submission removeFirst() {
    Submission submission = queue.removeFirst();
    queuedBytes -= submission.sizeBytes;
    return submission;
  }

  private void refuse(Consumer<CommandResult> callback, Status status, String message) {
    refusals.increment();
    loop.execute(() -> callback.accept(CommandResult.createFailure(status, message)));
  }

  private void reportTimeout(Submission submission) {
    timeouts.increment();
    submission.complete(
        CommandResult.createFailure(
            Status.TIMEOUT,
            "the controller did not answer within " + config.commandTimeout().toMillis() + " ms"));
  }
}
