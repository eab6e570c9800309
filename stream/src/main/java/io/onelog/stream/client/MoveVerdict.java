package io.onelog.stream.client;

/** Whether a publish may follow its key or topic to another shard. */
public enum MoveVerdict {
  FOLLOW,
  /** The question is repeated shortly. Later operations of the channel wait meanwhile. */
  WAIT,
  /** The publish ends with {@link PublishOutcome#KEY_MOVED}. */
  REFUSE
}
