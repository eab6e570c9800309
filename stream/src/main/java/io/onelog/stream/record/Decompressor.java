package io.onelog.stream.record;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Supplies the compression libraries. The caller bounds the output and closes the stream. */
@FunctionalInterface
public interface Decompressor {
  /**
   * Opens a stream of the uncompressed records of one v2 batch. Any exception, also from the
   * stream, means that the batch is corrupt. Corrupt input must not cause an {@link Error}, nor an
   * allocation in proportion to a claimed length.
   *
   * @param compression never {@link Compression#NONE}
   * @param compressed the bytes after the batch header; borrowed until the stream is closed, and
   *     possibly direct or read-only
   */
  InputStream openStream(Compression compression, ByteBuffer compressed) throws IOException;
}
