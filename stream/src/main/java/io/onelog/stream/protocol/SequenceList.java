package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * An immutable ascending list of operation sequences or connection epochs, which is nearly always
 * empty.
 *
 * <pre>
 * unsigned varints: count, then each sequence minus the one before it
 * </pre>
 */
public final class SequenceList {
  public static final SequenceList EMPTY = new SequenceList(new long[0]);

  private final long[] sequences;

  private SequenceList(long[] sequences) {
    this.sequences = sequences;
  }

  public static SequenceList read(WireReader input) {
    int count = input.readLength();
    if (count == 0) {
      return EMPTY;
    }
    long[] sequences = new long[count];
    for (int i = 0; i < count; i++) {
      sequences[i] = (i == 0 ? 0 : sequences[i - 1]) + input.readUnsignedVarint();
    }
    return new SequenceList(sequences);
  }

  public void write(WireWriter output) {
    output.writeUnsignedVarint(sequences.length);
    for (int i = 0; i < sequences.length; i++) {
      output.writeUnsignedVarint(sequences[i] - (i == 0 ? 0 : sequences[i - 1]));
    }
  }

  public boolean isEmpty() {
    return sequences.length == 0;
  }

  public boolean contains(long sequence) {
    return !isEmpty() && Arrays.binarySearch(sequences, sequence) >= 0;
  }

  /** Returns this list followed by the ascending {@code later} sequences. */
  public SequenceList withAppended(long[] later) {
    long[] joined = Arrays.copyOf(sequences, sequences.length + later.length);
    System.arraycopy(later, 0, joined, sequences.length, later.length);
    return new SequenceList(joined);
  }

  public void forEach(LongConsumer action) {
    Arrays.stream(sequences).forEach(action);
  }
}
