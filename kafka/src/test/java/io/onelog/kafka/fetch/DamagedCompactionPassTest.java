package io.onelog.kafka.fetch;

import static io.onelog.kafka.testing.Requests.appendValues;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.replication.Replica;
import io.onelog.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss removes an entry of a compaction pass. */
class DamagedCompactionPassTest extends CompactedTopicFixture {
  private static final byte CHUNK_HEADER = 24;
  private static final byte PASS_END = 25;
  private static final int VOTER_ID = 3;

  DamagedCompactionPassTest() {
    super(KafkaCluster.createWithSeparateController());
  }

  @ParameterizedTest
  @ValueSource(bytes = {CHUNK_HEADER, PASS_END})
  void shouldRepeatPassBeforeDeletingItsRecords(byte changeType) {
    createTopic();
    commitOffset(0);
    writeAndCompactKeys();

    continueFromDamagedCopy(readLastChange(changeType), true);
    assertThat(readAll()).isEqualTo(history);
    commitOffset(history.size());
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(readAll()).hasSizeLessThan(history.size());
    assertConsistent(readAll());
  }

  @Test
  void shouldServeOriginalsWithoutPassResultBeforeTheirDeletion() {
    createTopic("file.delete.delay.ms", "3600000");
    commitOffset(0);
    runSmallPass();
    // The LOG_START entry then starts a new span, and stays intact.
    triggerCheckpoint();
    commitOffset(history.size());
    cluster.runFor(SEVERAL_CHECKS);

    continueFromDamagedCopy(readLastChange(PASS_END), false);

    verifyRecordsAcrossNextPass();
  }

  @Test
  void shouldKeepCompactedRecordsWithoutPassResult() {
    createTopic();
    runSmallPass();

    continueFromDamagedCopy(readLastChange(PASS_END), false);

    verifyRecordsAcrossNextPass();
  }

  @Test
  void shouldKeepCompactedRecordsWithoutPassResultAndSnapshot() {
    createTopic();
    writeAndCompactKeys();
    triggerCheckpoint();
    cluster.runFor(SEVERAL_CHECKS);
    assertThat(cluster.getNodes().findLeader(shardId).getLogStartOffset()).isPositive();
    assertThat(listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isZero();

    continueFromDamagedCopy(readLastChange(PASS_END), true);

    verifyRecordsAcrossNextPass();
  }

  @Test
  void shouldKeepCompactedRecordsWithoutServedResultWhileLaterPassIsHeld() {
    createTopic();
    writeAndCompactKeys();
    triggerCheckpoint();
    cluster.runFor(SEVERAL_CHECKS);
    String servedResult = readLastChange(PASS_END);
    commitOffset(cluster.getNodes().findLeader(shardId).getLogStartOffset());
    // A held pass starts only once as many bytes are new as the chunks take.
    writeKeys(20_000, () -> "other");
    writeAndCompactKeys();
    assertThat(readLastChange(PASS_END)).isNotEqualTo(servedResult);
    Map<Long, Write> expectedRecords = readAll();

    continueFromDamagedCopy(servedResult, true);

    assertThat(readAll()).isEqualTo(expectedRecords);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "delete"})
  void shouldServeRecordsWithoutLogStartEntry(String cleanupPolicy) {
    createTopic("cleanup.policy", cleanupPolicy, "retention.bytes", "1024");
    writeAndCompactKeys();
    long firstOffset = listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    Map<Long, Write> expectedRecords = readFrom(firstOffset);
    long logStartOffset = cluster.getNodes().findLeader(shardId).getLogStartOffset();
    assertThat(logStartOffset).isPositive();
    ByteBuffer state = ByteBuffer.allocate(Long.BYTES).putLong(0, logStartOffset);

    continueFromDamagedCopy(ISO_8859_1.decode(state).toString(), false);

    assertThat(listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(firstOffset);
    assertThat(readFrom(firstOffset)).isEqualTo(expectedRecords);
  }

  private void writeAndCompactKeys() {
    writeKeys(2_000, () -> "key" + cluster.getSimulator().getRandom().nextInt(1_000));
    cluster.runFor(SEVERAL_CHECKS);
  }

  /** Runs a pass that appends too few bytes to make a snapshot due. */
  private void runSmallPass() {
    writeKeys(50, () -> "first");
    compactOtherKeys();
  }

  /** Writes to another topic, which moves the entries from the write-ahead log to segments. */
  private void triggerCheckpoint() {
    WireClient client = cluster.connectToLeader(0);
    for (int index = 0; index < 600; index++) {
      appendValues(client, " ".repeat(1000));
    }
  }

  private void verifyRecordsAcrossNextPass() {
    assertThat(listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isZero();
    assertConsistent(readAll());
    compactOtherKeys();
    commitOffset(history.size());
    cluster.runFor(SEVERAL_CHECKS);
    assertThat(readAll()).hasSizeLessThan(history.size());
    assertConsistent(readAll());
  }

  /** Damages the last entry with the state bytes {@code change}, and erases the other replicas. */
  private void continueFromDamagedCopy(String change, boolean isSnapshotDamaged) {
    triggerCheckpoint();
    List<Integer> nodeIds = cluster.getNodes().getShard(shardId).replicas();
    List<Integer> lostIds = nodeIds.subList(1, 3);

    nodeIds.forEach(cluster::crashNode);
    damageEntry(getDisk(nodeIds.getFirst()), change, isSnapshotDamaged);
    lostIds.forEach(nodeId -> getDisk(nodeId).erase());
    nodeIds.forEach(cluster::restartNode);
    cluster.runFor(Duration.ofMinutes(1));
    executeCommand(new Command.AcceptLastCopyDamage(lostIds));
    executeCommand(new Command.AcceptDataLoss(lostIds));
    cluster.getNodes().waitUntilHealthy();
  }

  /** Returns the state bytes of the last entry that begins with {@code changeType}. */
  private String readLastChange(byte changeType) {
    Replica leader = cluster.getNodes().findLeader(shardId);
    List<String> states = new ArrayList<>();
    for (long index = 1; index <= leader.getLastIndex(); index++) {
      leader.readState(
          index, state -> states.add(state == null ? "" : ISO_8859_1.decode(state).toString()));
      cluster.runFor(Duration.ofMillis(50));
    }
    return states.stream()
        .filter(state -> state.length() > 1 && state.charAt(1) == changeType)
        .toList()
        .getLast();
  }

  private void damageEntry(SimulatedDisk disk, String change, boolean isSnapshotDamaged) {
    // An entry's header ends with the length of its state bytes, and two times.
    String stateLength =
        ISO_8859_1.decode(ByteBuffer.allocate(Integer.BYTES).putInt(0, change.length())).toString();
    Pattern pattern =
        Pattern.compile(
            Pattern.quote(stateLength) + ".{16}" + Pattern.quote(change), Pattern.DOTALL);
    int damagedCount = 0;
    for (Map.Entry<String, byte[]> file : disk.copyImage().files().entrySet()) {
      int position =
          pattern
              .matcher(new String(file.getValue(), ISO_8859_1))
              .results()
              .mapToInt(match -> match.end() - change.length())
              .max()
              .orElse(-1);
      if (position >= 0 && file.getKey().endsWith(".segment")) {
        disk.flipBit(file.getKey(), (long) Byte.SIZE * position);
        damagedCount++;
      } else if (isSnapshotDamaged && file.getKey().matches(".*/" + shardId + "-.*snapshot")) {
        disk.flipBit(file.getKey(), 0);
      }
    }
    assertThat(damagedCount).isOne();
  }

  private void executeCommand(Command command) {
    assertThat(cluster.getNodes().getMetadataCluster().executeCommand(VOTER_ID, command).isOk())
        .isTrue();
  }

  private SimulatedDisk getDisk(int nodeId) {
    return cluster.getProcess(nodeId).getHost().getDisk();
  }
}
