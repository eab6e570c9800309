package io.onelog.storage.wal;

import static io.onelog.core.Invariants.checkInvariant;
import static org.agrona.BitUtil.align;

import io.onelog.core.disk.IoExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Groups records into frames and makes them durable, with one write and one sync in flight. Records
 * gather in the open frame while the previous one is being synced.
 */
public final class WriteAheadLog {
  private static final long NO_FRAME = -1;
  private static final int MIN_FRAMES_PER_LAP = 8;

  /** Receives the log's progress on the loop. */
  public interface Listener {
    /** Every record so far lies before {@code endPosition}, where a frame has just been closed. */
    void onFrameClosed(long endPosition);

    void onSyncStarted();

    void onDurable(long position);

    void onFailure(IOException cause);
  }

  private record ClosedFrame(long position, long previousEnd, int length) {}

  private final WalFile file;
  private final WalBuffer buffer;
  private final IoExecutor executor;
  private final Listener listener;
  private final int capacity;
  private final int blockSize;
  private final ArrayDeque<ClosedFrame> closedFrames = new ArrayDeque<>();
  private long openFrameStart = NO_FRAME;
  private long openFrameLimit;
  private long closedEnd;
  private long head;
  private long requestedPosition;
  private long durablePosition;
  private long checkpointPosition;
  private boolean syncing;

  public WriteAheadLog(WalFile file, IoExecutor executor, Listener listener) {
    this.file = file;
    this.executor = executor;
    this.listener = listener;
    capacity = file.getRing().capacity();
    blockSize = file.getBlockSize();
    checkpointPosition = file.getStart().position();
    head = file.getRecoveredEnd();
    closedEnd = head;
    durablePosition = head;
    buffer = new WalBuffer(file.getRing(), blockSize, checkpointPosition, head);
  }

  /** Passes the recovered records to {@code handler}, oldest first. */
  public void replay(WalBuffer.RecordHandler handler) {
    file.takeRecoveredFrames().forEach(frame -> buffer.replayFrame(frame, handler));
  }

  public WalBuffer getBuffer() {
    return buffer;
  }

  public int getCapacity() {
    return capacity;
  }

  /** Returns the position that follows the last record. */
  public long getHead() {
    return head;
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the bytes that a recovery would have to replay. */
  public long getBytesSinceCheckpoint() {
    return head - checkpointPosition;
  }

  /** Returns the room left in the ring, which is negative while records wait on the heap. */
  public long getFreeBytes() {
    return buffer.getLimit() - head;
  }

  /** Copies {@code length} bytes from {@code start} as a record, and returns its position. */
  public long append(byte kind, long key, ByteBuffer source, int start, int length) {
    int recordLength = WalBuffer.RECORD_HEADER_BYTES + length;
    if (openFrameStart == NO_FRAME || head + recordLength > openFrameLimit) {
      closeFrame();
      openFrame(recordLength);
    }
    long position = head;
    buffer.putRecord(position, kind, key, source, start, length);
    head += recordLength;
    return position;
  }

  /** Ensures that another frame is written, whose header vouches for the durable ones before it. */
  public void appendEmptyFrame() {
    if (openFrameStart == NO_FRAME) {
      openFrame(0);
    }
  }

  /** Starts making every record so far durable, now or after the sync in flight. */
  public void sync() {
    requestedPosition = head;
    startSync();
  }

  /** Makes every record durable before it returns, without {@link Listener#onDurable}. */
  public void syncAtStartup() throws IOException {
    closeFrame();
    durablePosition = file.writeFrames(takeWritableFrames());
  }

  /** Closes the open frame and returns the boundary after it. */
  public WalCursor beginCheckpoint() {
    closeFrame();
    return new WalCursor(file.getStart().walId(), head, file.getNextGeneration());
  }

  /** Declares that no recovery will need the records before {@code cursor}. */
  public void completeCheckpoint(WalCursor cursor) {
    checkpointPosition = cursor.position();
    releaseSpace();
  }

  /** Closes the file after the sync in flight. */
  public void close() {
    executor.submit(
        () -> {
          file.close();
          return true;
        },
        closed -> {},
        listener::onFailure);
  }

  private void openFrame(int recordLength) {
    int frameLength = align(FrameHeader.BYTES + recordLength, blockSize);
    // Up to half the ring always fits once it has drained, even after skipping the end of a lap.
    checkInvariant(
        frameLength <= capacity / 2,
        "recordLength=%d exceeds half of walBytes=%d",
        recordLength,
        capacity);
    long lapEnd = head - head % capacity + capacity;
    if (head + frameLength > lapEnd) {
      head = lapEnd;
      lapEnd += capacity;
    }
    openFrameStart = head;
    openFrameLimit = Math.min(lapEnd, head + capacity / MIN_FRAMES_PER_LAP);
    head += FrameHeader.BYTES;
    buffer.extendTo(head);
  }

  private void closeFrame() {
    if (openFrameStart == NO_FRAME) {
      return;
    }
    closedFrames.add(new ClosedFrame(openFrameStart, closedEnd, (int) (head - openFrameStart)));
    openFrameStart = NO_FRAME;
    head = align(head, blockSize);
    closedEnd = head;
    listener.onFrameClosed(head);
  }

  private void startSync() {
    if (syncing || requestedPosition <= durablePosition) {
      return;
    }
    if (requestedPosition > closedEnd && head <= buffer.getLimit()) {
      closeFrame();
    }
    List<FrameHeader> frames = takeWritableFrames();
    if (!frames.isEmpty()) {
      // A failure leaves this set, so nothing is ever reported durable after one.
      syncing = true;
      listener.onSyncStarted();
      executor.submit(() -> file.writeFrames(frames), this::completeSync, listener::onFailure);
    }
  }

  private List<FrameHeader> takeWritableFrames() {
    List<FrameHeader> frames = new ArrayList<>(1);
    while (!closedFrames.isEmpty()) {
      ClosedFrame frame = closedFrames.getFirst();
      if (frame.position + frame.length > buffer.getLimit()) {
        break;
      }
      closedFrames.removeFirst();
      frames.add(
          new FrameHeader(
              file.getStart().walId(),
              frame.position,
              frame.previousEnd,
              durablePosition,
              file.getNextGeneration(),
              frame.length));
    }
    return frames;
  }

  private void completeSync(long position) {
    syncing = false;
    durablePosition = position;
    listener.onDurable(position);
    releaseSpace();
  }

  private void releaseSpace() {
    buffer.release(Math.min(checkpointPosition, durablePosition));
    startSync();
  }
}
