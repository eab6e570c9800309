package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import java.util.function.Consumer;

/** Forwards administrative commands to the controller. */
final class AdminCommands {
  private AdminCommands() {}

  /** An isolated node refuses at once, with the code that makes a client look for another node. */
  static void submitCommand(ClusterView cluster, Command command, Consumer<AdminResult> callback) {
    runOperation(cluster, onResult -> cluster.getClient().submit(command, onResult), callback);
  }

  /** As {@link #submitCommand}, for an {@code operation} that needs the controller. */
  static void runOperation(
      ClusterView cluster,
      Consumer<Consumer<CommandResult>> operation,
      Consumer<AdminResult> callback) {
    if (cluster.isIsolated()) {
      callback.accept(AdminResult.NO_CONTROLLER);
    } else {
      operation.accept(result -> callback.accept(AdminResult.fromCommand(result)));
    }
  }
}
