package io.onelog.stream.server.producer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProducerHoldersTest {
  private static final char LARGE = Character.MAX_VALUE;
  private static final char MEDIUM = 2;
  private static final char SMALL = 3;
  private static final long ALLOWANCE_BYTES = 10 * IdleProducers.ROW_BYTES;

  private final ProducerTable table = new ProducerTable();
  private long nextProducerId;

  @Test
  void shouldKeepAllowanceForSmallHolderAfterTwoOthersHaveUsedTheirs() {
    addProducers(LARGE, 100);
    assertThat(isWithinAllowance(LARGE)).isFalse();
    addProducers(MEDIUM, 9);
    assertThat(isWithinAllowance(MEDIUM)).isTrue();
    addProducers(MEDIUM, 1);

    assertThat(isWithinAllowance(MEDIUM)).isFalse();
    assertThat(isWithinAllowance(SMALL)).isTrue();

    for (long producerId = 0; producerId < 100; producerId++) {
      table.forgetProducer(producerId);
    }
    addProducers(SMALL, 5);
    assertThat(isWithinAllowance(SMALL)).isFalse();
  }

  @Test
  void shouldKeepHolderWhileProducerIsIdleAndAfterNewEpoch() {
    addProducers(LARGE, 1);

    table.shrinkProducer(0);
    assertThat(table.getHolderId(0)).isEqualTo(LARGE);
    table.putIdleProducer(new IdleProducers.Row(0, Short.MAX_VALUE - 1, 0, 1, 0));
    assertThat(table.getEpoch(0)).isEqualTo(Short.MAX_VALUE - 1);
    table.addBatch(new ProducerTable.Batch(0, Short.MAX_VALUE, 0, 1, 1, 0, 0, 0));

    assertThat(table.getHolderId(0)).isEqualTo(LARGE);
  }

  private void addProducers(char holderId, int count) {
    for (int index = 0; index < count; index++) {
      table.addBatch(new ProducerTable.Batch(nextProducerId, 0, 0, 1, 0, 0, 0, 0));
      table.setHolderId(nextProducerId++, holderId);
    }
  }

  private boolean isWithinAllowance(char holderId) {
    return table.getHolders().isWithinAllowance(holderId, ALLOWANCE_BYTES);
  }
}
