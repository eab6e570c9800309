package io.onelog.storage.segment;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes runs to segment files with direct I/O. It blocks, and belongs to one executor. */
public final class SegmentWriter {
  private final FileSystem fileSystem;
  private final ByteBuffer staging;

  public SegmentWriter(FileSystem fileSystem, int bufferBytes) {
    this.fileSystem = fileSystem;
    staging = fileSystem.allocateAligned(align(bufferBytes, fileSystem.getBlockSize()));
  }

  /**
   * Writes {@code runs}, whose files are all open at once, and then syncs them, so that they share
   * one commit of the file system's journal. The caller syncs the directory of new files.
   *
   * @return the bytes written
   */
  public long writeRuns(List<SegmentRun> runs) throws IOException {
    List<DiskFile> files = new ArrayList<>();
    long writtenBytes = 0;
    try {
      for (SegmentRun run : runs) {
        files.add(fileSystem.open(run.file().getPath(), true));
        writtenBytes += writeEntries(run, files.getLast());
        writeIndex(run);
      }
      for (DiskFile file : files) {
        file.sync();
      }
    } finally {
      for (DiskFile file : files) {
        file.close();
      }
    }
    return writtenBytes;
  }

  private long writeEntries(SegmentRun run, DiskFile file) throws IOException {
    long position = run.position();
    staging.clear();
    for (int chunkNumber = 0; chunkNumber < run.chunkCount(); chunkNumber++) {
      ByteBuffer chunk = run.chunks().apply(chunkNumber);
      while (chunk.hasRemaining()) {
        int length = Math.min(chunk.remaining(), staging.remaining());
        staging.put(staging.position(), chunk, chunk.position(), length);
        staging.position(staging.position() + length);
        chunk.position(chunk.position() + length);
        if (!staging.hasRemaining()) {
          position += flushStaging(file, position);
        }
      }
    }
    staging.put(
        new byte[align(staging.position(), fileSystem.getBlockSize()) - staging.position()]);
    return position + flushStaging(file, position) - run.position();
  }

  private int flushStaging(DiskFile file, long position) throws IOException {
    int length = staging.position();
    if (length > 0) {
      file.write(staging.flip(), position);
      staging.clear();
    }
    return length;
  }

  /** The index file is never synced, because {@link SegmentReader} can rebuild any part of it. */
  private void writeIndex(SegmentRun run) throws IOException {
    if (run.spans().getSpanCount() > 0) {
      try (DiskFile file = fileSystem.open(run.file().getIndexPath(), false)) {
        file.write(run.spans().encode(), (long) run.firstSpan() * SpanIndex.RECORD_BYTES);
      }
    }
  }
}
