package io.onelog.tiering.cut;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * From the {@link CutCoordinator} to each shard loop that leads a shard.
 *
 * @param attemptId identifies one pause, and the steps that follow it
 * @param requestId is returned in the {@link Reply}
 * @param maxPauseMillis with {@link Step#PAUSE}, the time after which a shard leaves the attempt
 * @param cutName from {@link Step#WRITE} on
 */
@Since(V4)
@TypeId(2350)
public record CutRequest(
    Step step, long attemptId, long requestId, int maxPauseMillis, String cutName)
    implements Message {

  /** What a shard does. */
  public enum Step {
    /** Write a backup unless the last one is recent, and keep the later entries. It is repeated. */
    PREPARE,
    /** Stop committing. */
    PAUSE,
    /** Commit again, and write the entries from the backup up to the pause. It is repeated. */
    WRITE,
    /** The store has the whole cut: delete the earlier backups. It has no reply. */
    COMPLETE,
    /** Commit again, and leave the attempt. It has no reply. */
    ABANDON
  }

  /**
   * The progress of one shard loop.
   *
   * @param shardIds the shards that have finished the requested step
   * @param hasFailed whether the attempt can no longer succeed
   */
  @Since(V4)
  @TypeId(2351)
  public record Reply(long requestId, List<ShardId> shardIds, boolean hasFailed)
      implements Message {}
}
