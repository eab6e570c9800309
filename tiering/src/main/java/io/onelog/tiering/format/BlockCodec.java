package io.onelog.tiering.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.onelog.replication.log.EntryCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Compresses and decompresses blocks. That takes up to a millisecond, so no loop may call it. */
public final class BlockCodec {
  /** See journal/2320-object-format.md for the sizes and costs of other levels. */
  private static final int COMPRESSION_LEVEL = 1;

  private BlockCodec() {}

  /**
   * Appends the verified entries of block {@code blockIndex} to the heap buffer {@code target}.
   *
   * @param bytes a part of the object that contains the block and starts at {@code readPosition}
   */
  public static void decodeBlock(
      ObjectFooter footer, int blockIndex, byte[] bytes, long readPosition, ByteBuffer target)
      throws IOException {
    ObjectFooter.Block block = footer.blocks().get(blockIndex);
    long length;
    try {
      length =
          Zstd.decompressByteArray(
              target.array(),
              target.arrayOffset() + target.position(),
              block.entryBytes(),
              bytes,
              (int) (block.section().position() - readPosition),
              block.section().length());
    } catch (ZstdException e) {
      throw new IOException("blockIndex=" + blockIndex + " is not valid zstd data", e);
    }
    if (length != block.entryBytes()
        || !EntryCursor.isValidSequence(
            target.slice(target.position(), block.entryBytes()),
            footer.getFirstIndex(blockIndex))) {
      throw new IOException("blockIndex=" + blockIndex + " does not hold its entries");
    }
    target.position(target.position() + block.entryBytes());
  }

  static byte[] encodeBlock(ByteBuffer entries) {
    byte[] output = new byte[(int) Zstd.compressBound(entries.remaining())];
    long length =
        Zstd.compressByteArray(
            output,
            0,
            output.length,
            entries.array(),
            entries.arrayOffset() + entries.position(),
            entries.remaining(),
            COMPRESSION_LEVEL);
    return Arrays.copyOf(output, (int) length);
  }
}
