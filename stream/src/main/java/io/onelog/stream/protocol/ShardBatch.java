package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * A reusable cursor over the shard batches of a {@link WriteRequest}. Each holds consecutive
 * operations of one channel.
 *
 * <pre>
 * ChannelHeader, unsigned varints: attempt, completedSequence, firstSequence, length; operations
 * </pre>
 */
public final class ShardBatch extends ChannelHeader {
  private static final WireReader NO_INPUT = new WireReader(new byte[0]);

  private final WriteOperation operation = new WriteOperation();
  private WireReader input = NO_INPUT;
  private int startPosition;
  private int endPosition;
  private long attempt;
  private long completedSequence;
  private long firstSequence;

  /** Continues {@link #writeChannel}. The caller appends {@code length} bytes of operations. */
  public static void writeHeader(
      WireWriter output, long attempt, long completedSequence, long firstSequence, int length) {
    output
        .writeUnsignedVarint(attempt)
        .writeUnsignedVarint(completedSequence)
        .writeUnsignedVarint(firstSequence)
        .writeUnsignedVarint(length);
  }

  /** Places the cursor before the first of the borrowed {@code shardBatches}. */
  public ShardBatch wrap(ByteBuffer shardBatches) {
    input = new WireReader(shardBatches);
    endPosition = shardBatches.position();
    return this;
  }

  /** Drops the references to the borrowed bytes, which may be part of a large buffer. */
  public void releaseInput() {
    input = NO_INPUT;
    operation.getBody().setNull();
  }

  /** Advances to the next shard batch, and returns false if there is none. */
  public boolean readNext() {
    if (!input.getBuffer().position(endPosition).hasRemaining()) {
      return false;
    }
    startPosition = endPosition;
    readChannel(input);
    attempt = input.readUnsignedVarint();
    completedSequence = input.readUnsignedVarint();
    firstSequence = input.readUnsignedVarint();
    int length = input.readLength();
    endPosition = input.getBuffer().position() + length;
    return true;
  }

  public boolean hasOperation() {
    return input.getBuffer().position() < endPosition;
  }

  /** Returns a view of the next operation, which is valid until the next call. */
  public WriteOperation readOperation() {
    operation.read(input);
    return operation;
  }

  /** Returns a copy of the whole shard batch, for {@link #wrap}. */
  public ByteBuffer copyBytes() {
    int length = endPosition - startPosition;
    return ByteBuffer.allocate(length).put(0, input.getBuffer(), startPosition, length);
  }

  /**
   * Returns a number that rises with each resend, so that the writer can ignore outdated refusals.
   */
  long getAttempt() {
    return attempt;
  }

  /** Returns the sequence below which the writer knows the outcome of every operation. */
  public long getCompletedSequence() {
    return completedSequence;
  }

  public long getFirstSequence() {
    return firstSequence;
  }
}
