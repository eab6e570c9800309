package io.onelog.metadata;

import io.onelog.core.ShardId;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map of a group's offsets in ascending shard order. It is packed into arrays, so an
 * offset takes 20 to 48 bytes and the table is copied, compared and encoded without allocating per
 * offset.
 */
public final class OffsetTable extends AbstractMap<ShardId, CommittedOffset> {
  /** The most heap that an offset takes, apart from its metadata. */
  public static final int MAX_OFFSET_BYTES = 48;

  private static final int ORIGIN_LENGTH = 3;
  private static final long NO_ORIGIN_VERSION = -1;

  /**
   * The table's arrays, which are also its encoding between nodes.
   *
   * @param shardKeys ascending values of {@link ShardId#toLong()}
   * @param metadata empty if no offset has any
   * @param origins three numbers for each offset, or none if no offset has an origin
   */
  public record Columns(
      long[] shardKeys,
      long[] offsets,
      int[] leaderEpochs,
      List<String> metadata,
      long[] origins) {}

  private final Columns columns;

  public OffsetTable(Columns columns) {
    this.columns = columns;
  }

  public static OffsetTable copyOf(Map<ShardId, CommittedOffset> offsets) {
    if (offsets instanceof OffsetTable table) {
      return table;
    }
    List<Map.Entry<ShardId, CommittedOffset>> entries = new ArrayList<>(offsets.entrySet());
    entries.sort(Map.Entry.comparingByKey());
    Builder builder = new Builder(entries.size());
    entries.forEach(entry -> builder.addOffset(entry.getKey().toLong(), entry.getValue()));
    return builder.build();
  }

  public Columns getColumns() {
    return columns;
  }

  @Override
  public int size() {
    return columns.shardKeys.length;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable CommittedOffset get(Object key) {
    int row = key instanceof ShardId shardId ? findRow(shardId.toLong()) : -1;
    return row < 0 ? null : getOffset(row);
  }

  @Override
  public Set<Map.Entry<ShardId, CommittedOffset>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<ShardId, CommittedOffset>> iterator() {
        return IntStream.range(0, size())
            .mapToObj(row -> Map.entry(getShardId(row), getOffset(row)))
            .iterator();
      }

      @Override
      public int size() {
        return columns.shardKeys.length;
      }
    };
  }

  public boolean hasStream(int streamId) {
    return findFirstRow(streamId) < findFirstRow(streamId + 1);
  }

  /** Returns the ids of the streams that have an offset, in ascending order. */
  public List<Integer> listStreamIds() {
    List<Integer> streamIds = new ArrayList<>();
    for (int row = 0; row < size(); row = findFirstRow(streamIds.getLast() + 1)) {
      streamIds.add(getShardId(row).streamId());
    }
    return streamIds;
  }

  /** Returns this table with the offsets of {@code changes} added or replaced. */
  public OffsetTable withOffsets(OffsetTable changes) {
    if (isEmpty() || changes.isEmpty()) {
      return isEmpty() ? changes : this;
    }
    Builder builder = new Builder(size() + changes.size());
    int nextRow = 0;
    for (int changedRow = 0; changedRow < changes.size(); changedRow++) {
      int row = findRow(changes.columns.shardKeys[changedRow]);
      builder.addRows(this, nextRow, row < 0 ? ~row : row);
      builder.addRows(changes, changedRow, changedRow + 1);
      nextRow = row < 0 ? ~row : row + 1;
    }
    return builder.addRows(this, nextRow, size()).build();
  }

  public OffsetTable withoutStream(int streamId) {
    int startRow = findFirstRow(streamId);
    int endRow = findFirstRow(streamId + 1);
    return new Builder(size() - (endRow - startRow))
        .addRows(this, 0, startRow)
        .addRows(this, endRow, size())
        .build();
  }

  /**
   * Returns this table without the shards whose {@link ShardId#toLong()} is in {@code shardKeys}.
   */
  public OffsetTable withoutShards(long[] shardKeys) {
    if (shardKeys.length == 0) {
      return this;
    }
    long[] sortedKeys = Arrays.stream(shardKeys).sorted().toArray();
    return filterRows(row -> Arrays.binarySearch(sortedKeys, columns.shardKeys[row]) < 0);
  }

  /** Returns the offsets that {@code base} lacks or holds with another value. */
  @SuppressWarnings("ReferenceEquality") // An unchanged table is the same object.
  public OffsetTable findChangesSince(OffsetTable base) {
    if (base.isEmpty()) {
      return this;
    }
    return base == this
        ? sliceRows(0, 0)
        : filterRows(row -> !getOffset(row).equals(base.get(getShardId(row))));
  }

  /** Returns the keys of the shards that {@code base} has and this table lacks. */
  public long[] findDeletionsSince(OffsetTable base) {
    return Arrays.equals(base.columns.shardKeys, columns.shardKeys)
        ? new long[0]
        : Arrays.stream(base.columns.shardKeys).filter(key -> findRow(key) < 0).toArray();
  }

  /** Returns the offsets from position {@code startRow} to {@code endRow}, exclusive. */
  public OffsetTable sliceRows(int startRow, int endRow) {
    return endRow - startRow == size()
        ? this
        : new Builder(endRow - startRow).addRows(this, startRow, endRow).build();
  }

  /** Returns the heap that the offsets' metadata strings take. */
  public long computeMetadataBytes() {
    long sizeBytes = 0;
    for (String metadata : columns.metadata) {
      sizeBytes += ControllerSizes.measureString(metadata);
    }
    return sizeBytes;
  }

  private OffsetTable filterRows(IntPredicate filter) {
    Builder builder = new Builder(size());
    for (int row = 0; row < size(); row++) {
      if (filter.test(row)) {
        builder.addRows(this, row, row + 1);
      }
    }
    return builder.build();
  }

  private int findRow(long shardKey) {
    return Arrays.binarySearch(columns.shardKeys, shardKey);
  }

  private int findFirstRow(int streamId) {
    int row = findRow(ShardId.toLong(streamId, 0));
    return row < 0 ? ~row : row;
  }

  private ShardId getShardId(int row) {
    return ShardId.fromLong(columns.shardKeys[row]);
  }

  private CommittedOffset getOffset(int row) {
    long[] origins = columns.origins;
    int start = row * ORIGIN_LENGTH;
    return new CommittedOffset(
        columns.offsets[row],
        columns.leaderEpochs[row],
        columns.metadata.isEmpty() ? "" : columns.metadata.get(row),
        origins.length == 0 || origins[start + 2] == NO_ORIGIN_VERSION
            ? null
            : new CommitOrigin(origins[start], (int) origins[start + 1], origins[start + 2]));
  }

  /** Collects rows in ascending order, and allocates the optional columns when a row needs them. */
  private static final class Builder {
    private final long[] shardKeys;
    private final long[] offsets;
    private final int[] leaderEpochs;
    private String[] metadata = {};
    private long[] origins = {};
    private int rowCount;

    Builder(int capacity) {
      shardKeys = new long[capacity];
      offsets = new long[capacity];
      leaderEpochs = new int[capacity];
    }

    void addOffset(long shardKey, CommittedOffset offset) {
      shardKeys[rowCount] = shardKey;
      offsets[rowCount] = offset.offset();
      leaderEpochs[rowCount] = offset.leaderEpoch();
      setMetadata(rowCount, offset.metadata());
      CommitOrigin origin = offset.origin();
      if (origin != null) {
        addOrigins(
            new long[] {origin.connectionId(), origin.memberEpoch(), origin.version()}, 0, 1);
      }
      rowCount++;
    }

    Builder addRows(OffsetTable table, int startRow, int endRow) {
      Columns source = table.columns;
      int addedCount = endRow - startRow;
      System.arraycopy(source.shardKeys, startRow, shardKeys, rowCount, addedCount);
      System.arraycopy(source.offsets, startRow, offsets, rowCount, addedCount);
      System.arraycopy(source.leaderEpochs, startRow, leaderEpochs, rowCount, addedCount);
      for (int index = 0; index < addedCount && !source.metadata.isEmpty(); index++) {
        setMetadata(rowCount + index, source.metadata.get(startRow + index));
      }
      if (source.origins.length > 0) {
        addOrigins(source.origins, startRow, addedCount);
      }
      rowCount += addedCount;
      return this;
    }

    OffsetTable build() {
      return new OffsetTable(
          new Columns(
              Arrays.copyOf(shardKeys, rowCount),
              Arrays.copyOf(offsets, rowCount),
              Arrays.copyOf(leaderEpochs, rowCount),
              List.of(Arrays.copyOf(metadata, Math.min(metadata.length, rowCount))),
              Arrays.copyOf(origins, Math.min(origins.length, rowCount * ORIGIN_LENGTH))));
    }

    private void setMetadata(int row, String text) {
      if (!text.isEmpty()) {
        if (metadata.length == 0) {
          metadata = new String[shardKeys.length];
          Arrays.fill(metadata, "");
        }
        metadata[row] = text;
      }
    }

    private void addOrigins(long[] source, int startRow, int addedCount) {
      if (origins.length == 0) {
        origins = new long[shardKeys.length * ORIGIN_LENGTH];
        Arrays.fill(origins, NO_ORIGIN_VERSION);
      }
      System.arraycopy(
          source,
          startRow * ORIGIN_LENGTH,
          origins,
          rowCount * ORIGIN_LENGTH,
          addedCount * ORIGIN_LENGTH);
    }
  }
}
