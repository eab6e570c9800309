package io.onelog.stream.server.state;

import io.onelog.core.codec.WireWriter;
import io.onelog.replication.SlicedTask;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Writes the items of a snapshot in slices. The items must not change once they are added. */
public final class SnapshotEncoder implements SlicedTask {
  /** A prime above every item count, so that its multiples visit each index once. */
  private static final long INDEX_STRIDE = 2_654_435_761L;

  private record ItemGroup(int itemCount, IntConsumer writeItem) {}

  private final WireWriter output;
  private final boolean sortsKeys;
  private final Queue<ItemGroup> groups = new ArrayDeque<>();
  private int nextIndex;

  /** With {@code sortsKeys}, equal states give equal bytes, but the sorting is not sliced. */
  public SnapshotEncoder(WireWriter output, boolean sortsKeys) {
    this.output = output;
    this.sortsKeys = sortsKeys;
  }

  /**
   * Returns whether the state may change before the snapshot ends. One such snapshot runs at a
   * time.
   */
  public boolean isSliced() {
    return !sortsKeys;
  }

  public WireWriter getOutput() {
    return output;
  }

  public void addItem(Runnable writeItem) {
    groups.add(new ItemGroup(1, _ -> writeItem.run()));
  }

  public <T> void addItems(List<T> items, Consumer<T> writeItem) {
    groups.add(new ItemGroup(items.size(), index -> writeItem.accept(items.get(index))));
  }

  /**
   * Adds the entries of a hash table; {@code writeEntry} gets an index into {@code keys}. They are
   * not written in hash order, which would make the restoring table cluster as it grows.
   */
  public void addTableEntries(long[] keys, IntConsumer writeEntry) {
    if (sortsKeys) {
      addItems(
          IntStream.range(0, keys.length)
              .boxed()
              .sorted(Comparator.comparingLong(index -> keys[index]))
              .toList(),
          writeEntry::accept);
    } else {
      groups.add(
          new ItemGroup(
              keys.length, index -> writeEntry.accept((int) (index * INDEX_STRIDE % keys.length))));
    }
  }

  @Override
  public boolean runSlice(int sliceBytes) {
    long endSize = (long) output.getSize() + sliceBytes;
    while (!groups.isEmpty() && output.getSize() < endSize) {
      if (nextIndex < groups.element().itemCount()) {
        groups.element().writeItem().accept(nextIndex++);
      } else {
        groups.remove();
        nextIndex = 0;
      }
    }
    return groups.isEmpty();
  }
}
