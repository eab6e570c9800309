package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.retained.Replacement;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.state.RecordTimes;
import io.onelog.stream.server.state.StateChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the {@link Replacement}s of an entry in its state changes, for the scans that started
 * before it. They follow only the change that must be the first, so a reader decodes no others.
 */
public final class LoggedReplacements {
  /** A small compressed batch can replace very many messages. Those beyond it are not logged. */
  private static final int MAX_BYTES = 256 << 10;

  private LoggedReplacements() {}

  /** Returns the {@code changes} of an entry together with its {@code replacements}. */
  public static ByteBuffer insertReplacements(ByteBuffer changes, List<Replacement> replacements) {
    if (replacements.isEmpty()) {
      return changes;
    }
    WireWriter items = new WireWriter();
    for (int index = 0; index < replacements.size() && items.getSize() < MAX_BYTES; index++) {
      Replacement replacement = replacements.get(index);
      items.writeUnsignedVarint(replacement.offset());
      items.writeString(replacement.topic());
      items.writeUnsignedVarint(replacement.offset() - replacement.previousOffset());
      items.writeUnsignedVarint(replacement.qos()).writeLong(replacement.clientKey());
    }
    ByteBuffer rest = skipLeadingChange(changes).getBuffer();
    WireWriter output = new WireWriter(changes.remaining() + items.getSize());
    output.writeRaw(changes, changes.position(), changes.remaining() - rest.remaining());
    return StateChanges.startChange(RetainedPart.REPLACEMENTS, items.getSize(), output)
        .writeRaw(items.getView())
        .writeRaw(rest)
        .getView();
  }

  /** Returns the replacements among the {@code changes} of an entry, in log order. */
  public static List<Replacement> readReplacements(ByteBuffer changes) {
    WireReader input = skipLeadingChange(changes);
    if (!input.hasRemaining() || input.readByte() != RetainedPart.REPLACEMENTS) {
      return List.of();
    }
    WireReader items = new WireReader(input.readSlice((int) input.readUnsignedVarint()));
    List<Replacement> replacements = new ArrayList<>();
    while (items.hasRemaining()) {
      long offset = items.readUnsignedVarint();
      replacements.add(
          new Replacement(
              offset,
              items.readString(),
              offset - items.readUnsignedVarint(),
              (int) items.readUnsignedVarint(),
              items.readLong()));
    }
    return replacements;
  }

  private static WireReader skipLeadingChange(ByteBuffer changes) {
    WireReader input = StateChanges.openChanges(changes.duplicate());
    byte type = input.hasRemaining() ? input.getBuffer().get(input.getBuffer().position()) : 0;
    if (type == RecordTimes.LEGACY_APPEND_TIME) {
      input.skip(1);
      input.readUnsignedVarint();
    }

    return input;
  }
}
