package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.PacketIds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 2000, 4094})
  void shouldFreeRingThatKeepsFewEntries(long keptSequence) {
    Inbox inbox = new Inbox();
    for (long sequence = 0; sequence < 4096; sequence++) {
      inbox.addEntry(
          new InboxEntry(new ShardId(1, 0), sequence, DeliveryOptions.of(1, false), false));
    }
    for (long sequence = 0; sequence < 4095; sequence++) {
      if (sequence != keptSequence) {
        inbox.completeEntry(sequence);
      }
    }

    assertThat(inbox.getRingLength()).isLessThanOrEqualTo(128);
    assertThat(inbox.takeImage().entries())
        .map(InboxEntry::offset)
        .containsExactly(keptSequence, 4095L);
    assertThat(inbox.listSequences()).containsExactly(keptSequence, 4095L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldReturnEveryComponentOfSoleEntry(int qos) {
    ShardId source = new ShardId(Integer.MAX_VALUE, 65_535);
    for (InboxEntry entry :
        List.of(
            new InboxEntry(
                source, Long.MAX_VALUE, new DeliveryOptions(qos, true, List.of()), false),
            new InboxEntry(source, 0, new DeliveryOptions(qos, false, List.of()), true),
            new InboxEntry(source, 1, new DeliveryOptions(qos, false, List.of(7)), false),
            new InboxEntry(source, 2, new DeliveryOptions(qos, true, List.of()), false, 9))) {
      Inbox inbox = new Inbox();
      inbox.addEntry(entry);
      assertThat(inbox.getEntry(0)).isEqualTo(entry);

      inbox.addEntry(entry);
      assertThat(inbox.takeImage().entries()).containsExactly(entry, entry);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000, 100_000})
  void shouldKeepOvertakenEntriesAndDistinctPacketIdsAcrossSnapshots(int keepInterval) {
    SplittableRandom random = new SplittableRandom(keepInterval);
    Inbox inbox = new Inbox();
    Map<Integer, Long> keptSequences = new LinkedHashMap<>();
    for (int count = 0; count < 150_000; count++) {
      if (inbox.countFreePacketIds() <= 0) {
        inbox.skipUsedPacketIds();
      }
      long sequence = inbox.getEndSequence();
      assertThat(keptSequences.get(PacketIds.toPacketId(sequence))).isNull();
      inbox.addEntry(
          new InboxEntry(
              new ShardId(1, 0), sequence, new DeliveryOptions(1, false, List.of()), false));
      if (count == 0 || random.nextInt(keepInterval) == 0) {
        keptSequences.put(PacketIds.toPacketId(sequence), sequence);
      } else {
        inbox.completeEntry(sequence);
      }
      if (count % 10_000 == 0) {
        Inbox.Image image = inbox.takeImage();
        inbox = new Inbox();
        inbox.restoreImage(image);
      }
    }

    assertThat(inbox.takeImage().entries())
        .map(InboxEntry::offset)
        .isEqualTo(List.copyOf(keptSequences.values()));
  }
}
