package io.onelog.storage.segment;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes runs to segment files with direct I/O. It blocks, and belongs to one executor. */
public final class SegmentWriter {
  private final FileSystem fileSystem;
  private final ByteBuffer staging;
  private final EntryTags tags;
  private final ByteBuffer taggedHeader = ByteBuffer.allocate(Entry.MIN_HEADER_BYTES);

  public SegmentWriter(FileSystem fileSystem, SegmentKey key, int bufferBytes) {
    tags = new EntryTags(key);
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
      for (int at = chunk.position(); at < chunk.limit(); at += chunk.getInt(at)) {
        taggedHeader.put(0, chunk, at, Entry.MIN_HEADER_BYTES);
        tags.toggleTag(run.file(), position + staging.position(), taggedHeader, 0);
        position = stageBytes(taggedHeader, 0, Entry.MIN_HEADER_BYTES, file, position);
        position =
            stageBytes(chunk, at + Entry.MIN_HEADER_BYTES, at + chunk.getInt(at), file, position);
      }
    }
    staging.put(
        new byte[align(staging.position(), fileSystem.getBlockSize()) - staging.position()]);
    return position + flushStaging(file, position) - run.position();
  }

  /**
   * Stages bytes {@code start} to {@code end} of {@code source}, and returns the new {@code
   * stagingPosition}, which is the file position of the staging buffer.
   */
  private long stageBytes(
      ByteBuffer source, int start, int end, DiskFile file, long stagingPosition)
      throws IOException {
    long position = stagingPosition;
    for (int at = start; at < end; ) {
      int length = Math.min(end - at, staging.remaining());
      staging.put(staging.position(), source, at, length).position(staging.position() + length);
      at += length;
      if (!staging.hasRemaining()) {
        position += flushStaging(file, position);
      }
    }
    return position;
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
        file.write(
            run.spans().encode(tags.computeIndexSalt(run.file())),
            (long) run.firstSpan() * SpanIndex.RECORD_BYTES);
      }
    }
  }
}
