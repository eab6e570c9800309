package io.onelog.session.server.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads of committed records for inboxes: payloads to redeliver, and backlogs to refill from. */
@TypeId(412)
public record ReadFrame(List<Read> reads) implements Message {
  /**
   * One read, which any intact replica of {@code source} may answer.
   *
   * @param allowsLargeMessage whether the result may hold a message above {@code maxReplyBytes}
   * @param allowsRemoteRead whether the read may wait for the object store
   */
  public record Read(
      long readId,
      ShardId source,
      Selection selection,
      boolean allowsLargeMessage,
      @Since(ClusterVersion.V3) boolean allowsRemoteRead) {}

  /**
   * The outcome of a read: a {@code page} that covers at least one offset, or null to retry.
   *
   * @param hasLargeMessage whether the page is null because the read did not allow one
   * @param localStartOffset if positive, the page is null because the read starts below this first
   *     offset on the replica's disk, and did not allow that
   */
  public record Result(
      long readId,
      @Nullable MessagePage page,
      boolean hasLargeMessage,
      @Since(ClusterVersion.V3) long localStartOffset) {}

  /** The results that became ready together. They need not belong to one frame. */
  @TypeId(413)
  public record Reply(List<Result> results) implements Message {}
}
