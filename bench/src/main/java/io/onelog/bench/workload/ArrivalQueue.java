package io.onelog.bench.workload;

import java.util.PriorityQueue;

/** Iterates over the scheduled messages of a range of devices in order of their due time. */
public final class ArrivalQueue {
  private final Schedule schedule;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>((left, right) -> Long.compare(left.dueNanos, right.dueNanos));
  private final long messageCount;

  private static final class Cursor {
    private int device;
    private int sequence;
    private int messageCount;
    private long dueNanos;
  }

  /** Creates a queue of all messages that {@code schedule} gives to {@code devices}. */
  public ArrivalQueue(Schedule schedule, DeviceRange devices) {
    this.schedule = schedule;
    long total = 0;
    for (int device = devices.start(); device < devices.end(); device++) {
      int count = schedule.getMessageCount(device);
      if (count > 0) {
        Cursor cursor = new Cursor();
        cursor.device = device;
        cursor.messageCount = count;
        cursor.dueNanos = schedule.getDueNanos(device, 0);
        cursors.add(cursor);
        total += count;
      }
    }
    this.messageCount = total;
  }

  /** Returns the number of messages that the queue held initially. */
  public long getMessageCount() {
    return messageCount;
  }

  public boolean isEmpty() {
    return cursors.isEmpty();
  }

  /** Returns the due time of the earliest message, or {@link Long#MAX_VALUE} if there is none. */
  public long getNextDueNanos() {
    Cursor cursor = cursors.peek();
    return cursor == null ? Long.MAX_VALUE : cursor.dueNanos;
  }

  /** Removes the earliest message and returns its device. */
  public int removeNext() {
    Cursor cursor = cursors.remove();
    cursor.sequence++;
    if (cursor.sequence < cursor.messageCount) {
      cursor.dueNanos = schedule.getDueNanos(cursor.device, cursor.sequence);
      cursors.add(cursor);
    }
    return cursor.device;
  }
}
