package io.onelog.metadata.state;

import io.onelog.metadata.Command;

/** An independent, ordered sequence of one node's commands. */
public enum CommandLane {
  /** Leadership, ISRs, streams and everything else that is not a group command. */
  CLUSTER,
  /** {@link Command.GroupCommand}s, which are frequent and may wait. */
  GROUP;

  public static CommandLane of(Command command) {
    return command instanceof Command.GroupCommand ? GROUP : CLUSTER;
  }
}
