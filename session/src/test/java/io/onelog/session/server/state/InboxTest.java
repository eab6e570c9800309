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
