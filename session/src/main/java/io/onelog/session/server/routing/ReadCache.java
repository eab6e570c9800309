package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.state.SubscriptionIndex;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's latest broadcast messages and read results. Sessions that resume after a broadcast ask
 * for the same records, which are then read from the log once.
 */
public final class ReadCache {

  private static final long MIN_CAPACITY_BYTES = 1 << 20;

  /** The key, the page and the table's node. */
  private static final long ENTRY_OVERHEAD_BYTES = 256;

  /** A search from {@code offset} with a key filter or, without {@code filterWords}, one record. */
  private record Key(ShardId source, long offset, @Nullable LongBuffer filterWords, int levelMask) {
    static Key ofRecord(ShardId source, long offset) {
      return new Key(source, offset, null, 0);
    }

    static Key ofSearch(ShardId source, Selection selection) {
      KeyFilter filter = selection.filter();
      return new Key(
          source, selection.fromOffset(), LongBuffer.wrap(filter.words()), selection.levelMask());
    }
  }

  private record Value(List<SourceMessage> messages, long nextOffset, long sizeBytes) {}

  /** In order of last use. */
  private final SequencedMap<Key, Value> values = new LinkedHashMap<>(16, 0.75f, true);

  private final SubscriptionIndex index;
  private final long capacityBytes;
  private long sizeBytes;

  ReadCache(long capacityBytes, SubscriptionIndex index) {
    this.index = index;
    this.capacityBytes = Math.max(MIN_CAPACITY_BYTES, capacityBytes);
  }

  /** Returns the message at {@code offset} of {@code source}, if it is cached. */
  public @Nullable SourceMessage findMessage(ShardId source, long offset) {
    Value value = values.get(Key.ofRecord(source, offset));
    return value == null ? null : value.messages().getFirst();
  }

  /** Keeps {@code message}, which is a record of {@code source}. */
  public void putMessage(ShardId source, SourceMessage message) {
    if (message.hasContent() || message.isAborted()) {
      putValue(Key.ofRecord(source, message.offset()), List.of(message), message.offset() + 1);
    }
  }

  /** Returns the beginning of {@code selection}, or null. A search may exceed its message limit. */
  @Nullable MessagePage findPage(ShardId source, Selection selection) {
    if (!selection.selectsLogMessages()) {
      return null;
    }
    if (selection.offsets().length == 0) {
      Value value = values.get(Key.ofSearch(source, selection));
      return value == null || value.nextOffset() > selection.endOffset()
          ? null
          : new MessagePage(
              source.index(), selection.fromOffset(), value.nextOffset(), value.messages());
    }
    List<SourceMessage> messages = new ArrayList<>();
    for (long offset : selection.offsets()) {
      SourceMessage message = findMessage(source, offset);
      if (message == null) {
        break;
      }
      messages.add(message);
    }
    return messages.isEmpty()
        ? null
        : new MessagePage(
            source.index(), selection.fromOffset(), messages.getLast().offset() + 1, messages);
  }

  void putPage(ShardId source, Selection selection, MessagePage page) {
    if (selection.offsets().length > 0) {
      for (SourceMessage message : page.messages()) {
        // The records of a single session are read once, and would only burden the collector.
        if (index.hasSeveralSubscribers(message.message().topic())) {
          putMessage(source, message);
        }
      }
    } else if (selection.selectsLogMessages()
        && page.nextOffset() > page.fromOffset()
        && page.deletedEndOffset() == 0) {
      putValue(Key.ofSearch(source, selection), page.messages(), page.nextOffset());
    }
  }

  void clear() {
    values.clear();
    sizeBytes = 0;
  }

  private void putValue(Key key, List<SourceMessage> messages, long nextOffset) {
    if (values.containsKey(key)) {
      return;
    }
    LongBuffer filterWords = key.filterWords();
    long valueBytes =
        ENTRY_OVERHEAD_BYTES + (filterWords == null ? 0L : filterWords.capacity()) * Long.BYTES;
    for (SourceMessage message : messages) {
      valueBytes += MessageSizes.estimateBytes(message.message());
    }
    values.put(key, new Value(messages, nextOffset, valueBytes));
    sizeBytes += valueBytes;
    while (sizeBytes > capacityBytes && values.size() > 1) {
      sizeBytes -= Objects.requireNonNull(values.pollFirstEntry()).getValue().sizeBytes();
    }
  }
}
