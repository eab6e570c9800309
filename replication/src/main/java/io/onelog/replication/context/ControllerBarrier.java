package io.onelog.replication.context;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.MetadataClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lets all shards of a node share one {@link Command.Barrier} at a time. */
public final class ControllerBarrier {
  private final MetadataClient client;
  private List<Consumer<CommandResult>> queuedCallbacks = new ArrayList<>();
  private boolean isPending;

  ControllerBarrier(MetadataClient client) {
    this.client = client;
  }

  /**
   * Runs {@code callback} later. If its result is OK, the local images include every command that
   * any node had acknowledged before this call.
   */
  public void awaitBarrier(Consumer<CommandResult> callback) {
    queuedCallbacks.add(callback);
    submitBarrier();
  }

  private void submitBarrier() {
    if (isPending || queuedCallbacks.isEmpty()) {
      return;
    }
    List<Consumer<CommandResult>> callbacks = queuedCallbacks;
    queuedCallbacks = new ArrayList<>();
    isPending = true;
    client.submit(
        new Command.Barrier(),
        result -> {
          isPending = false;
          callbacks.forEach(callback -> callback.accept(result));
          submitBarrier();
        });
  }
}
