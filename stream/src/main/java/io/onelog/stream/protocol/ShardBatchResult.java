package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;

/**
 * A shard leader's answer on one channel.
 *
 * <pre>
 * ChannelId, int8 isCommitted
 * committed: unsigned varint endSequence, sequence list fenced, sequence list refused
 * refused:   unsigned varint attempt
 * </pre>
 */
public sealed interface ShardBatchResult {
  ChannelId channel();

  void write(WireWriter output);

  static ShardBatchResult read(WireReader input) {
    ChannelId channel = ChannelId.read(input);
    return input.readBoolean()
        ? new Committed(
            channel, input.readUnsignedVarint(), SequenceList.read(input), SequenceList.read(input))
        : new Refused(channel, input.readUnsignedVarint());
  }

  /**
   * Every operation below {@code endSequence} is decided for good. It is cumulative, so a lost
   * result is repaired by the next.
   *
   * @param fenced includes every fenced operation whose outcome the writer may not know yet
   * @param refused likewise, the retained publishes above the quota, and the probes of held packet
   *     ids. A publish that is in both lists had an expired ownership.
   */
  record Committed(ChannelId channel, long endSequence, SequenceList fenced, SequenceList refused)
      implements ShardBatchResult {
    @Override
    public void write(WireWriter output) {
      fenced.write(channel.write(output).writeBoolean(true).writeUnsignedVarint(endSequence));
      refused.write(output);
    }
  }

  /** A shard batch of {@code attempt} was not accepted, or its outcome is unknown. */
  record Refused(ChannelId channel, long attempt) implements ShardBatchResult {
    @Override
    public void write(WireWriter output) {
      channel.write(output).writeBoolean(false).writeUnsignedVarint(attempt);
    }
  }
}
