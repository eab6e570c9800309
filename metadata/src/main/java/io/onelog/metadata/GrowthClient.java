package io.onelog.metadata;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds shards to a stream, and waits until the request is decided and all keys have moved. */
public final class GrowthClient {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  private final EventLoop loop;
  private final MetadataClient client;
  private final Command.AddShards command;
  private final long deadlineNanos;
  private final Consumer<CommandResult> callback;

  private GrowthClient(
      EventLoop loop,
      MetadataClient client,
      Command.AddShards command,
      Duration timeout,
      Consumer<CommandResult> callback) {
    this.loop = loop;
    this.client = client;
    this.command = command;
    this.deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
    this.callback = callback;
  }

  /** The growth continues after {@code timeout}, as it does if this node fails. */
  public static void addShards(
      EventLoop loop,
      MetadataClient client,
      Command.AddShards command,
      Duration timeout,
      Consumer<CommandResult> callback) {
    GrowthClient growth = new GrowthClient(loop, client, command, timeout, callback);
    client.submit(
        command,
        result -> {
          if (result.isOk() && result.value() != 0) {
            growth.awaitResult(result.value());
          } else {
            callback.accept(result);
          }
        });
  }

  private void awaitResult(long requestId) {
    CommandResult result = findResult(requestId);
    if (result != null) {
      callback.accept(result);
    } else if (loop.getMonotonicNanos() >= deadlineNanos) {
      callback.accept(
          CommandResult.createFailure(
              CommandResult.Status.TIMEOUT,
              "the growth of stream '%s' is waiting for an unavailable shard, and continues"
                  .formatted(command.name())));
    } else {
      loop.schedule(CHECK_INTERVAL, () -> awaitResult(requestId));
    }
  }

  private @Nullable CommandResult findResult(long requestId) {
    StreamInfo stream = client.getMetadata().getStreamByName(command.name());
    GrowthRequest request = stream == null ? null : stream.growthRequest();
    if (stream == null || request == null) {
      return CommandResult.createFailure(
          CommandResult.Status.NOT_FOUND, "stream '" + command.name() + "' has been deleted");
    }
    if (request.id() == requestId && request.command().equals(command)) {
      return stream.getRouting().isSplitting() ? null : request.result();
    }
    return stream.getRouting().getSettledShardCount() >= command.shardCount()
        ? CommandResult.OK
        : CommandResult.createFailure(
            CommandResult.Status.CONFLICT,
            "a later request for shardCount=%d has replaced this one"
                .formatted(request.command().shardCount()));
  }
}
