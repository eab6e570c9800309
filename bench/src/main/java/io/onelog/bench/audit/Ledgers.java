package io.onelog.bench.audit;

import io.onelog.bench.workload.DeviceRange;
import java.util.ArrayList;
import java.util.List;

/**
 * What senders and readers know at the end of a run. The lists are mutable. In each ledger, element
 * {@code i} of a per-device array describes device {@code devices.start() + i}.
 */
public record Ledgers(
    List<SendLedger> readingsSent,
    List<SendLedger> commandsSent,
    List<ReceiveLedger> commandsReceived,
    List<OutcomeLedger> outcomesRead,
    List<ReceiveLedger> subscriberReadings,
    List<GroupLedger> groups,
    List<Integer> offlineDevices) {

  /**
   * The sender's side of a flow. Each device's sequence numbers start at 0 and have no gaps.
   *
   * @param acknowledgedCounts the number of acknowledgments; N of them promise the first N messages
   *     that were not refused
   * @param retransmissionCounts PUBLISH packets resent with DUP
   * @param disconnectCounts established MQTT connections that were lost
   * @param refusals the sequences for which a Kafka producer received a final error
   */
  public record SendLedger(
      DeviceRange devices,
      int[] sentCounts,
      int[] acknowledgedCounts,
      int[] retransmissionCounts,
      int[] disconnectCounts,
      List<Gap> refusals) {

    /** Creates a ledger in which every count is zero. */
    public static SendLedger createEmpty(DeviceRange devices) {
      int size = devices.getSize();
      return new SendLedger(
          devices, new int[size], new int[size], new int[size], new int[size], new ArrayList<>());
    }
  }

  /**
   * One reader's side of a flow.
   *
   * @param nextSequences one more than the highest sequence read
   * @param gaps the sequences below {@code nextSequences} that were not read
   */
  public record ReceiveLedger(
      DeviceRange devices, int[] nextSequences, int[] duplicateCounts, List<Gap> gaps) {}

  /**
   * The outcomes of the commands, by device.
   *
   * @param expiredCounts commands that expired and were never sent
   * @param unconfirmedCounts commands that expired and may have been sent
   */
  public record OutcomeLedger(int[] deliveredCounts, int[] expiredCounts, int[] unconfirmedCounts) {
    public int countOutcomes(int device) {
      return deliveredCounts[device] + expiredCounts[device] + unconfirmedCounts[device];
    }
  }

  /** The sequences of {@code device} from {@code start}, inclusive, to {@code end}, exclusive. */
  public record Gap(int device, int start, int end) {}

  /**
   * What a consumer group read.
   *
   * @param nextOffsets per partition, one more than the highest offset read
   * @param digests per partition, a hash of the offset, timestamp and identity of each reading
   */
  public record GroupLedger(int group, ReceiveLedger readings, long[] nextOffsets, long[] digests) {
    /** Returns -1 for an added partition that the group was never assigned. */
    long getNextOffset(int partition) {
      return partition < nextOffsets.length ? nextOffsets[partition] : -1;
    }
  }

  public static Ledgers createEmpty() {
    return new Ledgers(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** Adds the ledgers of another worker. */
  public void addAll(Ledgers other) {
    readingsSent.addAll(other.readingsSent);
    commandsSent.addAll(other.commandsSent);
    commandsReceived.addAll(other.commandsReceived);
    outcomesRead.addAll(other.outcomesRead);
    subscriberReadings.addAll(other.subscriberReadings);
    groups.addAll(other.groups);
    offlineDevices.addAll(other.offlineDevices);
  }
}
