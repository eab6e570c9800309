package io.onelog.replication.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransferSlotsTest {
  @Test
  void shouldPassReleasedSlotToOldestRemainingWaiter() {
    TransferSlots slots = new TransferSlots(2);
    List<Integer> grantedIndexes = new ArrayList<>();
    List<Runnable> waiters =
        IntStream.range(0, 5).<Runnable>mapToObj(index -> () -> grantedIndexes.add(index)).toList();

    assertThat(waiters.stream().map(slots::acquireSlot))
        .containsExactly(true, true, false, false, false);
    slots.releaseSlot(waiters.get(2));
    assertThat(grantedIndexes).isEmpty();
    slots.releaseSlot(waiters.get(0));
    slots.releaseSlot(waiters.get(3));
    assertThat(grantedIndexes).containsExactly(3, 4);
    slots.releaseSlot(waiters.get(1));
    assertThat(slots.isInUse()).isTrue();
    slots.releaseSlot(waiters.get(4));
    assertThat(slots.isInUse()).isFalse();
  }
}
