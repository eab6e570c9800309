package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestEntry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One segment of 3,000 spans, which stays open. */
class OpenSegmentIndexTest {
  private static final int PAYLOAD_BYTES = 1000;
  private static final int ENTRY_COUNT = 3000;
  private static final int BATCH_SIZE = 20;
  private static final int SPAN_BYTES = 48;
  private static final StorageConfig CONFIG = StorageConfig.SMALL.withSizes(64 << 10, 64 << 20);

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final DiskLogStore store = (DiskLogStore) fixture.start(CONFIG, 0).views().getFirst();
  private final ShardLog log = store.openLog(new ShardId(1, 0));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepOnlyRecentSpansInMemory(boolean isBulk) {
    while (log.getLastIndex() < ENTRY_COUNT) {
      appendBatch(isBulk);

      assertThat(store.computeIndexBytes()).isLessThan(256 * SPAN_BYTES);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldFindEveryEntryWhileSpansAreEvicted(boolean isBulk) {
    SplittableRandom random = new SplittableRandom(1);
    AtomicInteger pendingReadCount = new AtomicInteger();
    while (log.getLastIndex() < ENTRY_COUNT) {
      appendBatch(isBulk);
      if (log.getLastIndex() == ENTRY_COUNT / 2) {
        fixture.listFiles(".index").forEach(fixture::deleteFile);
      }
      long index = Math.max(1, log.getLastIndex() - random.nextInt(300));
      ReadCallback callback =
          adaptRead(
              result -> {
                assertThat(result)
                    .isEqualTo(new Entries(TestEntry.encodeAll(createEntries(index, 1))));
                pendingReadCount.decrementAndGet();
              });
      pendingReadCount.addAndGet(3);
      log.readByIndex(index, 0, IoClass.REDELIVERY, callback);
      log.readByOffset(index - 1, 0, IoClass.CATCH_UP, callback);
      log.findByTimestamp(index, 0, IoClass.HISTORICAL, callback);
    }
    fixture.runUntil(() -> pendingReadCount.get() == 0);
  }

  @Test
  void shouldLetFasterReaderCrossStartOfCache() {
    while (log.getLastIndex() < 10 * BATCH_SIZE) {
      appendBatch(false);
    }
    AtomicLong nextIndex = new AtomicLong(1);

    for (int count = 0; count < 30; count++) {
      appendBatch(false);
      long index = nextIndex.get();
      log.readByIndex(
          index,
          2 * BATCH_SIZE * PAYLOAD_BYTES,
          IoClass.REDELIVERY,
          adaptRead(
              result -> {
                int entryBytes = createEntries(1, 1).getFirst().encode().getLength();
                int entryCount = ((Entries) result).bytes().remaining() / entryBytes;
                assertThat(result)
                    .isEqualTo(new Entries(TestEntry.encodeAll(createEntries(index, entryCount))));
                nextIndex.addAndGet(entryCount);
              }));
      fixture.runUntil(() -> nextIndex.get() > index);
    }

    assertThat(nextIndex).hasValue(log.getLastIndex() + 1);
  }

  private void appendBatch(boolean isBulk) {
    List<TestEntry> entries = createEntries(log.getLastIndex() + 1, BATCH_SIZE);
    if (isBulk) {
      log.appendBulk(TestEntry.encodeAll(entries), adaptWrite(_ -> {}));
    } else {
      entries.forEach(entry -> log.append(entry.encode()));
      store.sync();
    }
    fixture.runUntil(() -> log.getDurableIndex() == entries.getLast().index());
  }

  private static List<TestEntry> createEntries(long firstIndex, int count) {
    return TestEntry.createSequence(1, firstIndex, firstIndex - 1, count, PAYLOAD_BYTES);
  }
}
