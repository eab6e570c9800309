package io.onelog.stream.server.state;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * The stored format of a shard's state changes. A snapshot is a list of changes that builds the
 * state from nothing.
 *
 * <pre>
 * changes: int8 format version, then (int8 type, unsigned varint id, other fields), repeated
 * </pre>
 *
 * Each {@link StatePart} documents its own types, whose fields are unsigned varints unless stated
 * otherwise. A type is never reused. New ones come from the part's range, and a new part takes the
 * next free range. The types below 20 predate the ranges.
 *
 * <pre>
 * 20-29         compaction
 * 30-39, 60-69  producers
 * 40-49, 70-79  retained messages
 * 50-59         append times
 * 80-89         writers and fences
 * 90            the seal
 * 100-109       transactions
 * 110-119       growth
 * </pre>
 */
public final class StateChanges {
  public static final byte FORMAT_VERSION = 1;

  private StateChanges() {}

  public static WireReader openChanges(ByteBuffer changes) {
    WireReader input = new WireReader(changes);
    byte version = input.hasRemaining() ? input.readByte() : FORMAT_VERSION;
    if (version != FORMAT_VERSION) {
      throw new DecodeException("shard state version=" + version + " is not " + FORMAT_VERSION);
    }
    return input;
  }

  /** Writes the type and the first field, which some changes consist of. */
  public static WireWriter startChange(byte type, long id, WireWriter log) {
    if (log.getSize() == 0) {
      log.writeByte(FORMAT_VERSION);
    }
    return log.writeByte(type).writeUnsignedVarint(id);
  }

  /** Appends a change that consists of {@code id} and {@code value}, and returns {@code log}. */
  public static <T> WireWriter writeRecord(
      byte type, long id, RecordCodec<T> codec, T value, WireWriter log) {
    codec.write(startChange(type, id, log), value);
    return log;
  }

  public static DecodeException createUnknownTypeError(byte type) {
    return new DecodeException("shard state change type=" + type + " is unknown");
  }
}
