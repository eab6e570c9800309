package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.ShardLog;
import io.onelog.storage.TestCallbacks.Damaged;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.NotFound;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Reads logs in every way and compares the answers with the model. */
final class ReadChecker {
  private static final int MAX_READ_BYTES = 6000;

  private final StoreFixture fixture;
  private final StoreModel model;
  private final RandomGenerator random;
  private boolean damageExpected;
  private int pendingReadCount;

  ReadChecker(StoreFixture fixture, StoreModel model, RandomGenerator random) {
    this.fixture = fixture;
    this.model = model;
    this.random = random;
  }

  void expectDamage() {
    damageExpected = true;
  }

  int getPendingReadCount() {
    return pendingReadCount;
  }

  void forgetPendingReads() {
    pendingReadCount = 0;
  }

  void checkCachedReads(ShardLog log) {
    LogModel expected = model.getLog(log.getShardId());
    Entry entry = new Entry();
    long index = random.nextLong(expected.firstIndex() - 1, expected.getLastIndex() + 2);
    if (log.readCached(index, entry)) {
      assertThat(entry.getBuffer().slice(entry.getPosition(), entry.getLength()))
          .isEqualTo(TestEntry.encodeAll(expected.getRange(index, index)));
      assertThat(log.getEpochAt(index)).isEqualTo(entry.getEpoch());
      if (entry.getRecordCount() > 0) {
        assertThat(log.findCachedIndex(entry.getEndOffset() - 1)).isEqualTo(index);
      }
    }
    long offset = random.nextLong(expected.startOffset() - 1, expected.getEndOffset() + 2);
    assertThat(log.findCachedIndex(offset)).isIn(ShardLog.NO_INDEX, findOffset(expected, offset));
  }

  /** Starts a read that races with whatever happens to the log next. */
  void startRandomRead(ShardLog log, BooleanSupplier isDeleted) {
    LogModel now = model.getLog(log.getShardId());
    long index = random.nextLong(now.firstIndex() - 1, now.getLastIndex() + 2);
    long offset = random.nextLong(now.startOffset() - 1, now.getEndOffset() + 2);
    long timestamp = random.nextLong(StoreWorkload.MAX_TIMESTAMP);
    int kind = random.nextInt(3);
    int maxBytes = kind == 2 ? 0 : random.nextInt(MAX_READ_BYTES);
    ToLongFunction<LogModel> findExpectedIndex =
        switch (kind) {
          case 0 -> expected -> expected.findIndex(entry -> entry.index() == index);
          case 1 -> expected -> findOffset(expected, offset);
          default ->
              expected ->
                  expected.findIndex(
                      entry -> entry.timestamp() >= timestamp && entry.getEndOffset() > offset);
        };
    var callback =
        adaptRead(
            result -> {
              pendingReadCount--;
              LogModel expected =
                  isDeleted.getAsBoolean() ? LogModel.EMPTY : model.getLog(log.getShardId());
              checkResult(expected, findExpectedIndex.applyAsLong(expected), maxBytes, result);
            });
    IoClass ioClass = IoClass.values()[random.nextInt(IoClass.values().length)];
    pendingReadCount++;
    switch (kind) {
      case 0 -> log.readByIndex(index, maxBytes, ioClass, callback);
      case 1 -> log.readByOffset(offset, maxBytes, ioClass, callback);
      default -> log.findByTimestamp(timestamp, offset, ioClass, callback);
    }
  }

  /** Reads the whole log, and repairs what is reported as damaged, a few entries at a time. */
  void checkWholeLog(ShardLog log) {
    LogModel expected = model.getLog(log.getShardId());
    long nextIndex = expected.firstIndex();
    long repairedIndex = 0;
    while (nextIndex <= expected.getLastIndex()) {
      long index = nextIndex;
      ReadResult result =
          fixture.awaitResult(
              done -> log.readByIndex(index, MAX_READ_BYTES, IoClass.CATCH_UP, adaptRead(done)));
      nextIndex += checkResult(expected, index, MAX_READ_BYTES, result);
      if (result instanceof Damaged(long first, long last)) {
        assertThat(first).isEqualTo(index).isGreaterThan(repairedIndex);
        repairedIndex = Math.min(last, first + random.nextInt(10));
        ByteBuffer entries = TestEntry.encodeAll(expected.getRange(first, repairedIndex));
        assertThat(fixture.<Boolean>awaitResult(done -> log.repair(entries, adaptWrite(done))))
            .isTrue();
      }
    }
  }

  /** Returns the number of entries in {@code result}. */
  private int checkResult(LogModel expected, long expectedIndex, int maxBytes, ReadResult result) {
    int count = 0;
    switch (result) {
      case NotFound() -> assertThat(expectedIndex).isEqualTo(ShardLog.NO_INDEX);
      case Damaged(long first, long last) -> {
        assertThat(damageExpected).as("damage was injected before %s", result).isTrue();
        assertThat(first).isBetween(expected.firstIndex(), last);
        assertThat(last).isLessThanOrEqualTo(expected.getLastIndex());
      }
      case Entries(ByteBuffer bytes) -> {
        assertThat(expectedIndex).isNotEqualTo(ShardLog.NO_INDEX);
        for (int at = 0; at < bytes.limit(); at += new Entry().wrap(bytes, at).getLength()) {
          count++;
        }
        assertThat(bytes)
            .isEqualTo(
                TestEntry.encodeAll(expected.getRange(expectedIndex, expectedIndex + count - 1)));
        assertThat(count == 1 || (count > 1 && bytes.limit() <= maxBytes)).isTrue();
      }
    }
    return count;
  }

  private static long findOffset(LogModel log, long offset) {
    return log.findIndex(entry -> entry.baseOffset() <= offset && offset < entry.getEndOffset());
  }
}
