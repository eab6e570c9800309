package io.onelog.replication.log;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.UnreadPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The deletions of unread records that a log has committed without the controller, which may not
 * have counted them yet. Each log-start entry and each snapshot holds all of them, so whichever
 * replica leads when the controller returns can report them.
 *
 * @param deletions with increasing end offsets
 */
@Since(ClusterVersion.V3)
public record UnreportedDeletions(List<Deletion> deletions) {
  public static final UnreportedDeletions EMPTY = new UnreportedDeletions(List.of());

  private static final RecordCodec<UnreportedDeletions> CODEC =
      RecordCodec.of(UnreportedDeletions.class);

  /** The readers at {@code positions} have lost their records below {@code endOffset}. */
  @Since(ClusterVersion.V3)
  public record Deletion(long endOffset, List<UnreadPosition> positions) {}

  public UnreportedDeletions {
    deletions = List.copyOf(deletions);
  }

  /** Reads from the position of {@code bytes}, or throws {@link DecodeException}. */
  static UnreportedDeletions decode(ByteBuffer bytes) {
    return CODEC.read(new WireReader(bytes).setClusterVersion(ClusterVersion.V3));
  }

  public ByteBuffer encode() {
    WireWriter output = new WireWriter().setClusterVersion(ClusterVersion.V3);
    CODEC.write(output, this);
    return output.getView();
  }

  public boolean isEmpty() {
    return deletions.isEmpty();
  }

  /** Returns the deletions that end above {@code countedOffset}. */
  public UnreportedDeletions withoutCounted(long countedOffset) {
    return new UnreportedDeletions(
        deletions.stream().filter(deletion -> deletion.endOffset() > countedOffset).toList());
  }

  /**
   * Adds {@code added}, which extends the last deletion if none of that one's readers has moved. So
   * the list does not grow while the controller, which stores the readers' offsets, is unreachable.
   */
  public UnreportedDeletions withDeletion(Deletion added) {
    if (isEmpty()) {
      return new UnreportedDeletions(List.of(added));
    }
    Deletion last = deletions.getLast();
    if (added.endOffset() <= last.endOffset()) {
      return this;
    }
    Map<String, UnreadPosition> positions = new LinkedHashMap<>();
    added.positions().forEach(position -> positions.put(position.holder(), position));
    boolean isExtension = true;
    for (UnreadPosition earlier : last.positions()) {
      UnreadPosition later = positions.put(earlier.holder(), earlier);
      isExtension &=
          later != null
              && later.offset() <= last.endOffset()
              && earlier.compactedCount() + later.compactedCount() == 0;
    }
    List<Deletion> result = new ArrayList<>(deletions);
    if (isExtension) {
      result.set(
          result.size() - 1, new Deletion(added.endOffset(), List.copyOf(positions.values())));
    } else {
      result.add(added);
    }
    return new UnreportedDeletions(result);
  }
}
