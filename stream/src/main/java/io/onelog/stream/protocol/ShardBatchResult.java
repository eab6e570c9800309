package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;

/**
 * A reusable view of a shard leader's answer on one channel, and its encoder.
 *
 * <pre>
 * ChannelHeader, int8 isCommitted
 * committed: unsigned varint endSequence, RejectionList
 * refused:   unsigned varints attempt and endSequence, varint leaderTimeMillis
 * </pre>
 */
public final class ShardBatchResult extends ChannelHeader {
  private boolean isCommitted;
  private long attempt;
  private long endSequence;
  private long leaderTimeMillis;
  private RejectionList rejections = RejectionList.EMPTY;

  /**
   * Writes that every operation below {@code endSequence} is decided for good. The result is
   * cumulative, so a lost one is repaired by the next.
   *
   * @param rejections includes every rejection that the writer may not know yet
   */
  public static void writeCommitted(
      WireWriter output, ChannelHeader channel, long endSequence, RejectionList rejections) {
    rejections.write(
        channel.copyChannel(output).writeBoolean(true).writeUnsignedVarint(endSequence));
  }

  /**
   * Writes the result of a {@code batch} that was not accepted, or whose outcome is unknown. A
   * {@code leaderTimeMillis} of 0 confirms no clock.
   */
  public static void writeRefusal(WireWriter output, ShardBatch batch, long leaderTimeMillis) {
    batch
        .copyChannel(output)
        .writeBoolean(false)
        .writeUnsignedVarint(batch.getAttempt())
        .writeUnsignedVarint(leaderTimeMillis == 0 ? 0 : batch.getUnconfirmedEndSequence())
        .writeVarint(leaderTimeMillis);
  }

  /** Views the next result of {@code input} and advances past it. */
  public void read(WireReader input) {
    readChannel(input);
    isCommitted = input.readBoolean();
    if (isCommitted) {
      endSequence = input.readUnsignedVarint();
      rejections = RejectionList.read(input);
    } else {
      attempt = input.readUnsignedVarint();
      endSequence = input.readUnsignedVarint();
      leaderTimeMillis = input.readVarint();
    }
  }

  public boolean isCommitted() {
    return isCommitted;
  }

  public long getAttempt() {
    return attempt;
  }

  public long getLeaderTimeMillis() {
    return leaderTimeMillis;
  }

  public long getEndSequence() {
    return endSequence;
  }

  public RejectionList getRejections() {
    return rejections;
  }
}
