package io.onelog.stream.protocol;

import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;

/**
 * A reusable cursor over the shard batches of a {@link WriteRequest}. Each holds consecutive
 * operations of one channel.
 *
 * <pre>
 * ChannelHeader, varints: elapsedOffsetMillis, stepOffsetMillis, sentAtMillis; unsigned varints: unconfirmedEndSequence,
 * attempt, deletedStreamCount, completedSequence, firstSequence; SequenceList refusedEpochs,
 * unsigned varint length, operations
 * </pre>
 */
public final class ShardBatch extends ChannelHeader {
  /** A leader questions a writer's clock that seems to be further behind its own. */
  @ProtocolConstant public static final long MAX_CLOCK_LAG_MILLIS = 2000;

  public static final int NO_LEADER = -1;

  private static final WireReader NO_INPUT = new WireReader(new byte[0]);

  private final WriteOperation operation = new WriteOperation();
  private final Slice recordKey = new Slice();
  private WireReader input = NO_INPUT;
  private int startPosition;
  private int endPosition;
  private long elapsedOffsetMillis;
  private long stepOffsetMillis;
  private long sentAtMillis;
  private long unconfirmedEndSequence;
  private long attempt;
  private long deletedStreamCount;
  private long completedSequence;
  private long firstSequence;
  private SequenceList refusedEpochs = SequenceList.EMPTY;

  /**
   * Continues {@link #writeChannel}.
   *
   * @param elapsedOffsetMillis elapsed time minus the writer's monotonic time
   * @param stepOffsetMillis the writer's cluster time minus its elapsed time
   * @param sentAtMillis the writer's elapsed time
   * @param unconfirmedEndSequence what a refusal confirms; 0 if one has confirmed the offset
   */
  public static void writeClock(
      WireWriter output,
      long elapsedOffsetMillis,
      long stepOffsetMillis,
      long sentAtMillis,
      long unconfirmedEndSequence) {
    output
        .writeVarint(elapsedOffsetMillis)
        .writeVarint(stepOffsetMillis)
        .writeVarint(sentAtMillis)
        .writeUnsignedVarint(unconfirmedEndSequence);
  }

  /** Continues {@link #writeClock}. The caller appends {@code length} bytes of operations. */
  public static void writeHeader(
      WireWriter output,
      long attempt,
      int deletedStreamCount,
      long completedSequence,
      long firstSequence,
      SequenceList refusedEpochs,
      int length) {
    output
        .writeUnsignedVarint(attempt)
        .writeUnsignedVarint(deletedStreamCount)
        .writeUnsignedVarint(completedSequence)
        .writeUnsignedVarint(firstSequence);
    refusedEpochs.write(output);
    output.writeUnsignedVarint(length);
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
    recordKey.setNull();
  }

  /** Advances to the next shard batch, and returns false if there is none. */
  public boolean readNext() {
    if (!input.getBuffer().position(endPosition).hasRemaining()) {
      return false;
    }
    startPosition = endPosition;
    readChannel(input);
    elapsedOffsetMillis = input.readVarint();
    stepOffsetMillis = input.readVarint();
    sentAtMillis = input.readVarint();
    unconfirmedEndSequence = input.readUnsignedVarint();
    attempt = input.readUnsignedVarint();
    deletedStreamCount = input.readUnsignedVarint();
    completedSequence = input.readUnsignedVarint();
    firstSequence = input.readUnsignedVarint();
    refusedEpochs = SequenceList.read(input);
    int length = input.readLength();
    endPosition = input.getBuffer().position() + length;
    return true;
  }

  /**
   * As {@link #readNext} in a {@link RelayRequest}. Returns the leader's id or {@link #NO_LEADER}.
   */
  public int readNextAddressed() {
    if (!input.getBuffer().position(endPosition).hasRemaining()) {
      return NO_LEADER;
    }
    int leaderId = (int) input.readUnsignedVarint();
    endPosition = input.getBuffer().position();
    return readNext() ? leaderId : NO_LEADER;
  }

  /** Returns the position of the shard batch in the wrapped buffer. */
  public int getStartPosition() {
    return startPosition;
  }

  public int getSizeBytes() {
    return endPosition - startPosition;
  }

  public boolean hasOperation() {
    return input.getBuffer().position() < endPosition;
  }

  /** Returns a view of the next operation, which is valid until the next call. */
  public WriteOperation readOperation() {
    operation.read(input);
    return operation;
  }

  /** Returns a view of the key of the publish that {@link #readOperation} has just returned. */
  public Slice readRecordKey() {
    ByteBuffer buffer = input.getBuffer();
    int bodyEnd = buffer.position();
    buffer.position(bodyEnd - operation.getBody().getLength());
    int keyLength = (int) input.readVarint();
    recordKey.wrap(buffer, buffer.position(), Math.max(0, keyLength));
    buffer.position(bodyEnd);
    return keyLength < 0 ? recordKey.setNull() : recordKey;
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

  /** Returns the cluster time of the publish that {@link #readOperation} has just returned. */
  public long getRecordTimestamp() {
    return operation.getMonotonicMillis() + elapsedOffsetMillis + stepOffsetMillis;
  }

  public long getStepOffsetMillis() {
    return stepOffsetMillis;
  }

  /**
   * Returns whether the writer's clock may be far behind the elapsed time {@code leaderTimeMillis}.
   */
  public boolean mayHaveSlowClock(long leaderTimeMillis) {
    return unconfirmedEndSequence != 0 && sentAtMillis < leaderTimeMillis - MAX_CLOCK_LAG_MILLIS;
  }

  long getUnconfirmedEndSequence() {
    return unconfirmedEndSequence;
  }

  /** Returns the number of deleted streams in the writer's metadata. */
  public long getDeletedStreamCount() {
    return deletedStreamCount;
  }

  /** Returns the sequence below which the writer knows the outcome of every operation. */
  public long getCompletedSequence() {
    return completedSequence;
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  /** Returns whether the writer knows that an earlier publish of the connection was refused. */
  public boolean isConnectionRefused(long connectionEpoch) {
    return refusedEpochs.contains(connectionEpoch);
  }
}
