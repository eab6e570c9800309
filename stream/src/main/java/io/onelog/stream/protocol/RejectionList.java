package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The operations of one writer whose status is not {@link OperationStatus#ACCEPTED}, by ascending
 * sequence. It is immutable, and nearly always empty.
 *
 * <pre>
 * unsigned varint count; then for each: unsigned varint (sequence - previous sequence), int8 status
 * </pre>
 */
public final class RejectionList {
  public static final RejectionList EMPTY = new RejectionList(List.of());

  /** The {@code status} of the operation at {@code sequence}. */
  public record Rejection(long sequence, OperationStatus status) {}

  private static final Comparator<Rejection> BY_SEQUENCE =
      Comparator.comparingLong(Rejection::sequence);

  private final List<Rejection> rejections;

  private RejectionList(List<Rejection> rejections) {
    this.rejections = rejections;
  }

  public static RejectionList read(WireReader input) {
    int count = input.readLength();
    if (count == 0) {
      return EMPTY;
    }
    List<Rejection> rejections = new ArrayList<>(count);
    long sequence = 0;
    for (int index = 0; index < count; index++) {
      sequence += input.readUnsignedVarint();
      rejections.add(new Rejection(sequence, OperationStatus.fromCode(input.readByte())));
    }
    return new RejectionList(rejections);
  }

  public void write(WireWriter output) {
    output.writeUnsignedVarint(rejections.size());
    long previousSequence = 0;
    for (int index = 0; index < rejections.size(); index++) {
      Rejection rejection = rejections.get(index);
      output
          .writeUnsignedVarint(rejection.sequence() - previousSequence)
          .writeByte(rejection.status().getCode());
      previousSequence = rejection.sequence();
    }
  }

  public boolean isEmpty() {
    return rejections.isEmpty();
  }

  public OperationStatus getStatus(long sequence) {
    int index =
        isEmpty()
            ? -1
            : Collections.binarySearch(
                rejections, new Rejection(sequence, OperationStatus.ACCEPTED), BY_SEQUENCE);
    return index < 0 ? OperationStatus.ACCEPTED : rejections.get(index).status();
  }

  /** Returns whether any status {@link OperationStatus#endsConnection}. */
  public boolean endsAnyConnection() {
    return !isEmpty() && rejections.stream().anyMatch(each -> each.status().endsConnection());
  }

  /** Returns this list followed by the ascending {@code later} rejections. */
  public RejectionList withAppended(List<Rejection> later) {
    return later.isEmpty()
        ? this
        : new RejectionList(Stream.concat(rejections.stream(), later.stream()).toList());
  }

  /** Returns the rejections from {@code firstSequence} on. */
  public RejectionList withoutBefore(long firstSequence) {
    return isEmpty() || rejections.getFirst().sequence() >= firstSequence
        ? this
        : new RejectionList(
            rejections.stream().filter(each -> each.sequence() >= firstSequence).toList());
  }
}
