package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.storage.WriteCapacity;
import io.onelog.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class ReserveFileTest {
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
