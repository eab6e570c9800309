package io.onelog.storage.segment;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * One write to the end of a segment file, for a {@link SegmentWriter}. It can be repeated.
 *
 * @param file the target, of which the writer uses only the ids and paths
 * @param chunks the contents, by chunk number from 0 to {@code chunkCount - 1}
 * @param spans the records to write to the index file, from record number {@code firstSpan}
 */
public record SegmentRun(
    SegmentFile file,
    long position,
    long length,
    int chunkCount,
    IntFunction<ByteBuffer> chunks,
    int firstSpan,
    SpanIndex spans) {}
