package io.onelog.core.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Several executors may use it at once. */
public interface DiskFile extends Closeable {
  /**
   * Fills {@code target} from {@code position}, stopping only at the end of the file; returns the
   * byte count.
   */
  int read(ByteBuffer target, long position) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code position}, consuming them. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes earlier writes and the file's size durable. */
  void sync() throws IOException;

  /** Reserves space and extends the file with zeros to at least {@code size} bytes. */
  void allocate(long size) throws IOException;

  /** Shortens the file to at most {@code size} bytes. */
  void truncate(long size) throws IOException;

  long getSize() throws IOException;
}
