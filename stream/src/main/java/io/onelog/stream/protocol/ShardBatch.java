package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * Consecutive operations of one channel.
 *
 * <pre>
 * ChannelId, unsigned varints: attempt, completedSequence, firstSequence, length; operations
 * </pre>
 *
 * @param attempt rises with each resend, so that the writer can ignore outdated refusals
 * @param completedSequence the writer knows the outcome of every operation below this sequence
 * @param operations borrowed
 */
public record ShardBatch(
    ChannelId channel,
    long attempt,
    long completedSequence,
    long firstSequence,
    ByteBuffer operations) {

  public static ShardBatch read(WireReader input) {
    return new ShardBatch(
        ChannelId.read(input),
        input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readSlice());
  }

  public void write(WireWriter output) {
    channel
        .write(output)
        .writeUnsignedVarint(attempt)
        .writeUnsignedVarint(completedSequence)
        .writeUnsignedVarint(firstSequence)
        .writeBytes(operations);
  }
}
