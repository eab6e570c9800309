package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestEntry;
import io.onelog.storage.WriteCapacity;
import io.onelog.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class ReserveFileTest {
  /** The entries are in the files that the checkpoint writes, so no other file can be deleted. */
  @Test
  void shouldKeepReserveFromCheckpointUntilRetentionDeletesItsEntries() {
    StoreFixture fixture = new StoreFixture(1, _ -> {});
    LogStore store = fixture.start(StorageConfig.SMALL);
    SimulatedDisk disk = fixture.getDisk();
    long capacityBytes = disk.getUsedBytes();
    long reserveBytes = disk.getFileSize(ReserveFile.PATH);
    disk.setCapacityBytes(capacityBytes);
    ShardLog log = store.openLog(new ShardId(1, 0));

    TestEntry.createSequence(1, 1, 0, 80, 1000).forEach(entry -> log.append(entry.encode()));
    fixture.runUntilIdle();

    assertThat(capacityBytes - disk.getUsedBytes()).isEqualTo(reserveBytes);

    log.closeLastSegment();
    log.deleteSegmentsBefore(81);
    fixture.runUntilIdle();

    assertThat(
            fixture
                .getProcess()
                .getEnvironment()
                .metrics()
                .timer("onelog.storage.checkpoint")
                .count())
        .isOne();
    fixture.losePower();
    disk.setCapacityBytes(Long.MAX_VALUE);
    assertThat(fixture.start(StorageConfig.SMALL).openLog(log.getShardId()))
        .returns(81L, ShardLog::getFirstIndex)
        .returns(false, ShardLog::isDamaged);
  }

  /** A checkpoint that waits for space withholds three eighths of the write-ahead log for good. */
  @Test
  void shouldLeaveWithheldWalSpaceToRemovals() {
    StoreFixture fixture = new StoreFixture(1, _ -> {});
    LogStore store = fixture.start(StorageConfig.SMALL);
    fixture.getDisk().setCapacityBytes(fixture.getDisk().getUsedBytes());
    ShardLog log = store.openLog(new ShardId(1, 0));

    for (TestEntry entry : TestEntry.createSequence(1, 1, 0, 1000, 1000)) {
      if (store.getWriteCapacity() != WriteCapacity.RETENTION_ONLY) {
        log.append(entry.encode());
        fixture.runUntilIdle();
      }
    }

    var metrics = fixture.getProcess().getEnvironment().metrics();
    double walBytes = StorageConfig.SMALL.walBytes();
    assertThat(metrics.get("onelog.storage.wal.free.bytes").gauge().value())
        .isStrictlyBetween(0.0, walBytes / 16);
  }

  @Test
  void shouldReleaseSpaceOnFullDiskAndReserveItAgain() {
    StoreWorkload workload = new StoreWorkload(1);
    StoreFixture fixture = workload.getFixture();
    SimulatedDisk disk = fixture.getDisk();
    workload.boot();
    long usedBytes = disk.getUsedBytes();

    disk.setCapacityBytes(usedBytes);
    fixture.runUntil(() -> workload.getStore().getWriteCapacity() == WriteCapacity.NONE);

    assertThat(disk.getUsedBytes()).isLessThan(usedBytes);

    disk.setCapacityBytes(Long.MAX_VALUE);
    fixture.runUntil(workload.getStore()::isAcceptingWrites);

    assertThat(disk.getUsedBytes()).isEqualTo(usedBytes);
  }
}
