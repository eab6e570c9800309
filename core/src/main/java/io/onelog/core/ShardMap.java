package io.onelog.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map from shards to values, with one array per stream. Consecutive lookups in one stream read
 * only that array.
 */
@SuppressWarnings("unchecked") // The arrays hold only values of type T.
public final class ShardMap<T> {
  private static final @Nullable Object[] NO_VALUES = new Object[0];

  private final Int2ObjectHashMap<@Nullable Object[]> valuesByStreamId = new Int2ObjectHashMap<>();
  private int selectedStreamId;
  private @Nullable Object[] selectedValues = NO_VALUES;

  public @Nullable T get(int streamId, int shardIndex) {
    selectStream(streamId);
    return shardIndex >= 0 && shardIndex < selectedValues.length
        ? (T) selectedValues[shardIndex]
        : null;
  }

  public void put(ShardId shard, T value) {
    selectStream(shard.streamId());
    if (shard.index() >= selectedValues.length) {
      selectedValues =
          Arrays.copyOf(selectedValues, Math.max(shard.index() + 1, 2 * selectedValues.length));
      valuesByStreamId.put(selectedStreamId, selectedValues);
    }
    selectedValues[shard.index()] = value;
  }

  public void remove(ShardId shard) {
    if (get(shard.streamId(), shard.index()) == null) {
      return;
    }
    selectedValues[shard.index()] = null;
    if (Arrays.stream(selectedValues).allMatch(Objects::isNull)) {
      valuesByStreamId.remove(selectedStreamId);
      selectedValues = NO_VALUES;
    }
  }

  public void clear() {
    valuesByStreamId.clear();
    selectedValues = NO_VALUES;
  }

  public List<T> copyValues() {
    List<T> copy = new ArrayList<>();
    for (@Nullable Object[] values : valuesByStreamId.values()) {
      for (Object value : values) {
        if (value != null) {
          copy.add((T) value);
        }
      }
    }
    return copy;
  }

  private void selectStream(int streamId) {
    if (streamId != selectedStreamId) {
      selectedStreamId = streamId;
      selectedValues = valuesByStreamId.getOrDefault(streamId, NO_VALUES);
    }
  }
}
