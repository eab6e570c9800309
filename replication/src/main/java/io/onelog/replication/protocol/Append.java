package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * The header of one shard's append in an {@link AppendFrame}.
 *
 * <pre>
 * varints  stream id, shard index, then the components below in order
 * int32    length of the entries, which may be 0
 * bytes    encoded entries, from index previousIndex + 1
 * </pre>
 *
 * @param round a counter within the epoch that the follower echoes. The leader raises it to tell
 *     fresh acknowledgments from old ones.
 * @param isProbe whether the follower must answer even if nothing changes
 * @param previousEpoch the epoch of the leader's entry at {@code previousIndex}
 */
public record Append(
    ShardId shardId,
    int epoch,
    long round,
    boolean isProbe,
    long previousIndex,
    int previousEpoch,
    long commitIndex,
    long commitOffset,
    long logStartOffset) {

  /** Reads a header. {@link #readEntries} must follow. */
  public static Append read(WireReader reader) {
    return new Append(
        new ShardId(reader.readIntVarint(), reader.readIntVarint()),
        reader.readIntVarint(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readIntVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  /** Returns a view of the append's entries. */
  public static ByteBuffer readEntries(WireReader reader) {
    return reader.readSlice(reader.readInt());
  }

  /** Ends the append whose entries start at {@code entriesPosition}, and returns their length. */
  public static int endAppend(WireWriter writer, int entriesPosition) {
    int length = writer.getSize() - entriesPosition;
    writer.reserve(0).putInt(entriesPosition - Integer.BYTES, length);
    return length;
  }

  /** Writes this header and returns the position at which the caller writes the entries. */
  public int beginAppend(WireWriter writer) {
    writer.writeVarint(shardId.streamId()).writeVarint(shardId.index());
    writer.writeVarint(epoch).writeVarint(round).writeBoolean(isProbe);
    writer.writeVarint(previousIndex).writeVarint(previousEpoch);
    writer.writeVarint(commitIndex).writeVarint(commitOffset).writeVarint(logStartOffset);
    return writer.writeInt(0).getSize();
  }
}
