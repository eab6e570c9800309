package io.onelog.stream.server.growth;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.WorkBudget;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.retained.StoredMessageCodec;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Encodes what a parent's children inherit, in rounds of one chunk per child: the client fences,
 * and the retained messages and tombstones of each child's keys. It captures the state when it is
 * created.
 */
@Since(V3)
public final class HandoffEncoder {
  private static final int MAX_CHANGES_PER_ROUND = 2_048;

  private final VersionGate versionGate;
  private final int parentIndex;
  private final KeyRouter router;
  private final int shardCount;
  private final ReferencedWills wills;
  private final WireWriter commonChanges = new WireWriter();
  private final SnapshotEncoder fences = new SnapshotEncoder(commonChanges, false);
  private final Iterator<RetainedChange> retainedChanges;
  private boolean hasEncodedFences;

  /** An inherited message has no record, and is named by one of the child's reserved offsets. */
  private long nextOffset;

  /**
   * {@code retainedTable} must have no uncommitted record.
   *
   * @param maxFenceCount above it, the children get floors instead. A fence names no key, so every
   *     child would need a copy of each.
   */
  public HandoffEncoder(
      VersionGate versionGate,
      int parentIndex,
      KeyRouter router,
      ClientFences clientFences,
      int maxFenceCount,
      RetainedTable retainedTable,
      ReferencedWills wills) {
    this.wills = wills;
    this.versionGate = versionGate;
    this.parentIndex = parentIndex;
    this.router = router;
    shardCount = requireNonNull(router.getRouting().findNextHandoff(parentIndex)).shardCount();
    if (clientFences.getFenceCount() <= maxFenceCount) {
      clientFences.addToSnapshot(fences, commonChanges);
    } else {
      clientFences.addFloorsToSnapshot(fences, commonChanges);
    }
    retainedChanges = retainedTable.listChanges().iterator();
  }

  public boolean isFinished() {
    return hasEncodedFences && !retainedChanges.hasNext();
  }

  /** Returns the changes for each of {@code childIndexes}, of about {@code chunkBytes} at most. */
  public Map<Integer, byte[]> encodeRound(
      List<Integer> childIndexes, int chunkBytes, WorkBudget budget) {
    commonChanges.clear().writeByte(StateChanges.FORMAT_VERSION);
    hasEncodedFences = fences.runSlice(chunkBytes);
    Map<Integer, WireWriter> outputs = new TreeMap<>();
    childIndexes.forEach(
        index -> outputs.put(index, new WireWriter().writeRaw(commonChanges.getView())));
    int maxSizeBytes = commonChanges.getSize();
    for (int count = 0;
        count < MAX_CHANGES_PER_ROUND
            && hasEncodedFences
            && maxSizeBytes <= chunkBytes
            && retainedChanges.hasNext();
        count++) {
      maxSizeBytes = Math.max(maxSizeBytes, writeChange(retainedChanges.next(), outputs));
      budget.charge(1);
    }
    Map<Integer, byte[]> chunks = new TreeMap<>();
    outputs.forEach(
        (index, output) ->
            chunks.put(index, Arrays.copyOfRange(output.toByteArray(), 1, output.getSize())));
    return chunks;
  }

  /** Returns the size of an output that has got {@code change}, or 0. */
  private int writeChange(RetainedChange change, Map<Integer, WireWriter> outputs) {
    return switch (change) {
      case RetainedChange.Update update ->
          writeToOwner(update.stored().topic(), () -> renumberMessage(update), outputs);
      case RetainedChange.PendingTombstone tombstone ->
          writeToOwner(
              tombstone.topic(),
              () -> new RetainedChange.PendingTombstone(tombstone.topic(), 0),
              outputs);
      // Permanent tombstones have only a hash of their topic.
      case RetainedChange.TombstoneCollection collection when collection.endOffset() == 0 ->
          outputs.values().stream()
              .mapToInt(
                  output ->
                      RetainedPart.writeInheritedChange(versionGate, collection, output).getSize())
              .reduce(0, Math::max);
      default -> 0;
    };
  }

  /** A topic that an earlier split has moved belongs to none of {@code outputs}. */
  private int writeToOwner(
      String topic, Supplier<RetainedChange> change, Map<Integer, WireWriter> outputs) {
    WireWriter output = outputs.get(router.hashTopic(topic) % shardCount);
    return output == null
        ? 0
        : RetainedPart.writeInheritedChange(versionGate, change.get(), output).getSize();
  }

  private RetainedChange renumberMessage(RetainedChange.Update update) {
    RetainedTable.Stored stored = wills.resolveMessage(update.stored());
    RetainedMessage message = StoredMessageCodec.decodeMessage(stored);
    RetainedMessage renumbered =
        new RetainedMessage(
            nextOffset++,
            message.expiryStartMs(),
            message.message(),
            versionGate.isActive(V4) ? message.createInheritedOrigin(parentIndex) : null);
    return new RetainedChange.Update(
        StoredMessageCodec.encodeMessage(renumbered, stored.sizeBytes()),
        update.policy(),
        update.clientKey());
  }
}
