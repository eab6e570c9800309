package io.onelog.stream.server.state;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.storage.Entry;
import io.onelog.storage.segment.Bisection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link AppendTime} of each record in a range of offsets. The records of an entry share one.
 * Compaction copies the records of many entries into a chunk, which therefore starts with this
 * change. It becomes the state bytes of the entry as which the chunk is read.
 *
 * <pre>
 * 53 RECORD_TIMES  length, then per run of records, as differences from the previous run: firstOffset,
 *                  signed elapsedMillis, and signed 2 * stepOffsetMillis + startsExpiry
 * </pre>
 */
public final class RecordTimes {
  /** In an entry of version 1, this first change holds the time from which its records expire. */
  public static final byte LEGACY_APPEND_TIME = 50;

  private static final byte RECORD_TIMES = 53;
  private static final Run ORIGIN = new Run(0, AppendTime.fromTimestamp(0));

  private record Run(long firstOffset, AppendTime time) {}

  private final List<Run> runs = new ArrayList<>();

  public static RecordTimes fromEntry(Entry entry) {
    RecordTimes times = new RecordTimes();
    times.addEntry(entry);
    return times;
  }

  /**
   * Returns the length of the change with which {@code chunk} starts. It is 0 for a chunk of an
   * earlier release, whose first byte is that of a base offset.
   */
  public static int measureChange(ByteBuffer chunk) {
    if (!chunk.hasRemaining() || chunk.get(chunk.position()) == 0) {
      return 0;
    }
    WireReader input = StateChanges.openChanges(chunk.slice());
    input.skip(1);
    int length = input.readLength();
    return input.getBuffer().position() + length;
  }

  /** Adds the records of {@code entry}, which follow all others. */
  public void addEntry(Entry entry) {
    WireReader input = StateChanges.openChanges(entry.sliceState());
    switch (input.hasRemaining() ? input.readByte() : 0) {
      case RECORD_TIMES -> readRuns(new WireReader(input.readSlice(input.readLength())));
      case LEGACY_APPEND_TIME -> {
        long timeMillis = input.readUnsignedVarint();
        addRecord(entry.getBaseOffset(), new AppendTime(timeMillis, timeMillis, true));
      }
      default -> addRecord(entry.getBaseOffset(), entry.getAppendTime());
    }
  }

  /** Adds the record at {@code offset}, which follows all others. */
  public void addRecord(long offset, AppendTime time) {
    if (runs.isEmpty() || !runs.getLast().time().equals(time)) {
      runs.add(new Run(offset, time));
    }
  }

  /** Returns the time of the record at {@code offset}, which must have been added. */
  public AppendTime getAppendTime(long offset) {
    int nextIndex =
        Bisection.findFirst(runs.size(), index -> runs.get(index).firstOffset() > offset);
    return runs.get(nextIndex - 1).time();
  }

  /** Writes the change to the empty {@code chunk}, and returns {@code chunk}. */
  public WireWriter writeChange(WireWriter chunk) {
    WireWriter items = new WireWriter();
    Run previous = ORIGIN;
    for (Run run : runs) {
      long stepMillis = run.time().getStepOffsetMillis() - previous.time().getStepOffsetMillis();
      items
          .writeUnsignedVarint(run.firstOffset() - previous.firstOffset())
          .writeVarint(run.time().elapsedMillis() - previous.time().elapsedMillis())
          .writeVarint(2 * stepMillis + (run.time().startsExpiry() ? 1 : 0));
      previous = run;
    }
    return StateChanges.startChange(RECORD_TIMES, items.getSize(), chunk).writeRaw(items.getView());
  }

  public void clear() {
    runs.clear();
  }

  private void readRuns(WireReader items) {
    long offset = 0;
    long elapsedMillis = 0;
    long stepOffsetMillis = 0;
    while (items.hasRemaining()) {
      offset += items.readUnsignedVarint();
      elapsedMillis += items.readVarint();
      long stepAndFlag = items.readVarint();
      stepOffsetMillis += stepAndFlag >> 1;
      addRecord(
          offset,
          new AppendTime(elapsedMillis + stepOffsetMillis, elapsedMillis, (stepAndFlag & 1) != 0));
    }
  }
}
