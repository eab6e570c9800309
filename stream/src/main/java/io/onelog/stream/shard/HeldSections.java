package io.onelog.stream.shard;

import io.onelog.core.ShardId;
import io.onelog.stream.protocol.Section;
import io.onelog.transport.Endpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The sections that reached a shard's new leader before it was ready. A refusal would cost their
 * writers a backoff and a round trip with a minimal window. Holding is safe for any duration,
 * because it cannot be told from a slow network.
 */
final class HeldSections {
  private static final int MAX_HELD_BYTES = 16 << 20;

  /** The memory that a held section takes besides its operations, rounded up. */
  private static final int SECTION_OVERHEAD_BYTES = 256;

  private record HeldSection(Endpoint sender, Section section) {}

  private final SortedMap<ShardId, List<HeldSection>> sectionsByShard = new TreeMap<>();
  private int heldBytes;

  /** Stores a copy of {@code section}, or returns false if there is no capacity for it. */
  boolean tryHoldSection(Endpoint sender, Section section) {
    if (heldBytes + getHeldSize(section) > MAX_HELD_BYTES) {
      return false;
    }
    heldBytes += getHeldSize(section);
    ByteBuffer operations = section.operations();
    Section copy =
        new Section(
            section.channel(),
            section.attempt(),
            section.completedSequence(),
            section.firstSequence(),
            ByteBuffer.allocate(operations.remaining()).put(operations.duplicate()).flip());
    sectionsByShard
        .computeIfAbsent(section.channel().shard(), _ -> new ArrayList<>())
        .add(new HeldSection(sender, copy));
    return true;
  }

  List<ShardId> copyShardIds() {
    return List.copyOf(sectionsByShard.keySet());
  }

  /** Removes the sections of {@code shard} and passes them to {@code handler} in arrival order. */
  void releaseSections(ShardId shard, BiConsumer<Endpoint, Section> handler) {
    List<HeldSection> sections = sectionsByShard.remove(shard);
    if (sections != null) {
      for (HeldSection held : sections) {
        heldBytes -= getHeldSize(held.section());
        handler.accept(held.sender(), held.section());
      }
    }
  }

  private static int getHeldSize(Section section) {
    return section.operations().remaining() + SECTION_OVERHEAD_BYTES;
  }
}
