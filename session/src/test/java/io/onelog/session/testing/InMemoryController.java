package io.onelog.session.testing;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.state.DeletedSessionRules;
import io.onelog.metadata.state.ReadIntentRules;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.SimulatedNetwork;
import java.time.Duration;

/** Applies the commands on readers for a node that is connected to a majority of the voters. */
record InMemoryController(
    SimulatedNetwork network,
    ClusterMetadataBuilder metadata,
    MetadataView view,
    Runnable publisher) {
  private static final Duration LATENCY = Duration.ofMillis(1);
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  CommandSubmitter createSubmitter(ClusterMember node, EventLoop loop) {
    return (command, callback) ->
        loop.schedule(
            LATENCY,
            () -> {
              if (reachesMajority(node)) {
                applyCommand(command);
                loop.schedule(LATENCY, () -> callback.accept(CommandResult.OK));
              } else {
                loop.schedule(
                    TIMEOUT,
                    () ->
                        callback.accept(
                            CommandResult.createFailure(
                                CommandResult.Status.TIMEOUT, "no majority")));
              }
            });
  }

  private boolean reachesMajority(ClusterMember node) {
    int nodeId = node.messenger.getLocalEndpoint().nodeId();
    return view.getMetadata()
        .getMembership()
        .voters()
        .isQuorum(id -> network.isReachable("host" + nodeId, "host" + id));
  }

  private void applyCommand(Command command) {
    metadata.updateReaders(
        readers ->
            switch (command) {
              case Command.ExtendReadIntents extend ->
                  ReadIntentRules.extendIntents(readers, extend);
              case Command.ReplaceReadIntent replace ->
                  ReadIntentRules.replaceIntent(readers, replace);
              case Command.AddDeletedSession add -> DeletedSessionRules.addSession(readers, add);
              case Command.RemoveDeletedSessions remove ->
                  DeletedSessionRules.removeSessions(readers, remove);
              default -> readers;
            });
    publisher.run();
  }
}
