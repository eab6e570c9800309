package io.onelog.server.http;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GrowthClient;
import io.onelog.metadata.MetadataClient;
import io.onelog.server.http.ApiException.Code;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Calls from a request's thread onto the node's main loop. Each method blocks until the answer or
 * the timeout. An {@link ApiException} that a task throws ends the request; any other exception
 * stops the node, as it does anywhere on the loop.
 */
public final class MainLoop {
  private final EventLoop loop;
  private final MetadataClient metadata;
  private final Duration timeout;

  public MainLoop(EventLoop loop, MetadataClient metadata, Duration timeout) {
    this.loop = loop;
    this.metadata = metadata;
    this.timeout = timeout;
  }

  /** Runs {@code task} on the loop and returns its result. */
  public <T> T runTask(Supplier<T> task) {
    return awaitResult(callback -> callback.accept(task.get()));
  }

  /** Starts {@code operation} on the loop, and returns what it passes to its callback. */
  public <T> T awaitResult(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            operation.accept(result::complete);
          } catch (ApiException e) {
            result.completeExceptionally(e);
          }
        });
    try {
      return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw (ApiException) e.getCause();
    } catch (TimeoutException _) {
      throw new ApiException(
          Code.TIMEOUT, "no answer within " + timeout.toSeconds() + " s; the outcome is unknown");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ApiException(Code.TIMEOUT, "the node is stopping; the outcome is unknown");
    }
  }

  /** As {@link #awaitResult(Consumer)}, but returns {@code timeoutResult} after {@code maxWait}. */
  public <T> T awaitResult(Consumer<Consumer<T>> operation, Duration maxWait, T timeoutResult) {
    return awaitResult(
        callback -> {
          loop.schedule(maxWait, () -> callback.accept(timeoutResult));
          operation.accept(callback);
        });
  }

  public ClusterClock getClock() {
    return loop.getClock();
  }

  /** Returns the node's current metadata image. */
  public ClusterMetadata getMetadata() {
    return runTask(metadata::getMetadata);
  }

  /** Submits {@code command} to the controller, and throws unless it succeeded. */
  public CommandResult submitCommand(Command command) {
    return ApiException.requireSuccess(
        this.<CommandResult>awaitResult(callback -> metadata.submit(command, callback)));
  }

  /** Adds shards as {@link GrowthClient} does, and throws unless that succeeded. */
  public void addShards(Command.AddShards command) {
    ApiException.requireSuccess(
        this.<CommandResult>awaitResult(
            callback -> GrowthClient.addShards(loop, metadata, command, timeout, callback)));
  }
}
