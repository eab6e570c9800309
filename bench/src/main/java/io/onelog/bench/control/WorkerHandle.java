package io.onelog.bench.control;

import io.onelog.bench.control.Messages.Assignment;
import io.onelog.bench.control.Messages.Directive;
import io.onelog.bench.control.Messages.Phase;
import io.onelog.bench.control.Messages.Result;
import io.onelog.bench.control.Messages.Status;
import io.onelog.bench.report.Timeline;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of the connection to one worker. Thread-safe. */
final class WorkerHandle {
  private final ControlChannel channel;
  private final WorkerRole role;
  private volatile Status status = Status.INITIAL;
  private volatile @Nullable Result result;
  private volatile @Nullable String failure;
  private volatile boolean finished;

  WorkerHandle(ControlChannel channel, WorkerRole role) {
    this.channel = channel;
    this.role = role;
  }

  WorkerRole getRole() {
    return role;
  }

  /** Sends {@code assignment}, and answers the worker on a virtual thread until it disconnects. */
  void start(Assignment assignment, Supplier<Directive> directives, Timeline timeline) {
    Thread.startVirtualThread(
        () -> {
          try {
            serveWorker(assignment, directives, timeline);
          } catch (IOException | RuntimeException e) {
            failure = e.toString();
          } finally {
            finished = true;
          }
        });
  }

  /**
   * Returns the latest status.
   *
   * @throws IOException if the worker failed or was lost; its ledgers are then lost too
   */
  Status getStatus() throws IOException {
    Status latest = status;
    String cause = latest.failure() != null ? latest.failure() : failure;
    if (cause != null) {
      throw createFailure(cause);
    }
    return latest;
  }

  /** Returns whether the worker has disconnected, after deleting its sessions and groups. */
  boolean isFinished() {
    return finished;
  }

  /** Returns the result of a finished worker. */
  Result getResult() throws IOException {
    Result received = result;
    if (received == null) {
      throw createFailure(String.valueOf(failure));
    }
    return received;
  }

  private void serveWorker(Assignment assignment, Supplier<Directive> directives, Timeline timeline)
      throws IOException {
    channel.setReadTimeout(Worker.EXCHANGE_TIMEOUT);
    channel.send(assignment);
    Directive directive;
    do {
      Status received = channel.receive(Status.class);
      received.samples().forEach(timeline::addSample);
      status = received;
      directive = directives.get();
      channel.send(directive);
    } while (directive.phase() != Phase.FINISH);
    result = channel.receive(Result.class);
    channel.awaitClosure();
  }

  private IOException createFailure(String cause) {
    return new IOException("worker " + channel.getPeerName() + " failed: " + cause);
  }
}
