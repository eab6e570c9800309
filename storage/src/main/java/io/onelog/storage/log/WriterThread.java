package io.onelog.storage.log;

import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.segment.SegmentWriter;

/** An executor and the segment writer that belongs to it. */
record WriterThread(IoExecutor executor, SegmentWriter writer) {
  static WriterThread create(Disk disk, String name, StorageConfig config) {
    return new WriterThread(
        disk.createExecutor(name),
        new SegmentWriter(disk.getFileSystem(), disk.getSegmentKey(), config.ioBufferBytes()));
  }
}
