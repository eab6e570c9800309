package io.onelog.systemtests.fault.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.Acknowledged;
import io.onelog.systemtests.fault.history.Event.Assigned;
import io.onelog.systemtests.fault.history.Event.Committed;
import io.onelog.systemtests.fault.history.Event.Connected;
import io.onelog.systemtests.fault.history.Event.CredentialChanged;
import io.onelog.systemtests.fault.history.Event.Delivered;
import io.onelog.systemtests.fault.history.Event.Disconnected;
import io.onelog.systemtests.fault.history.Event.FaultEnded;
import io.onelog.systemtests.fault.history.Event.FaultStarted;
import io.onelog.systemtests.fault.history.Event.LoadStopped;
import io.onelog.systemtests.fault.history.Event.LoginAnswered;
import io.onelog.systemtests.fault.history.Event.OffsetReported;
import io.onelog.systemtests.fault.history.Event.OffsetsRequested;
import io.onelog.systemtests.fault.history.Event.OutageEnded;
import io.onelog.systemtests.fault.history.Event.OutageStarted;
import io.onelog.systemtests.fault.history.Event.OutcomeRead;
import io.onelog.systemtests.fault.history.Event.PresenceRead;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.Rebalanced;
import io.onelog.systemtests.fault.history.Event.Refused;
import io.onelog.systemtests.fault.history.Event.ScanEnded;
import io.onelog.systemtests.fault.history.Event.Sent;
import io.onelog.systemtests.fault.history.Event.Stalled;
import io.onelog.systemtests.fault.history.Event.Subscribed;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each rule must reject a history that differs from a valid one by one anomaly. */
class HistoryCheckerTest {
  private static final String DEVICE = "d1";
  private static final String GROUP = "billing";
  private static final TopicPartition READINGS = new TopicPartition("readings", 0);
  private static final TopicPartition COMMANDS = new TopicPartition("commands", 0);
  private static final MessageId READING_0 = new MessageId(new Series("readings", DEVICE), 0);
  private static final MessageId READING_1 = new MessageId(READING_0.series(), 1);
  private static final MessageId COMMAND_0 = new MessageId(new Series("commands", DEVICE), 0);
  private static final MessageId COMMAND_1 = new MessageId(COMMAND_0.series(), 1);
  private static final MessageId COMMAND_2 = new MessageId(COMMAND_0.series(), 2);

  /** Valid, with a QoS 2 resend, a QoS 1 duplicate in each direction and a repeated read. */
  private final List<Event> events =
      new ArrayList<>(
          List.of(
              new Event.Packet(DEVICE, true, "CONNECT", 0),
              new Connected(DEVICE, 0, false),
              new Subscribed(DEVICE, COMMAND_0.series()),
              new Assigned("a", GROUP),
              new Event.CommitRequested("t0", 1),
              new Event.TransactionCommitted("t0"),
              new Event.CommitRequested("t1", 2),
              new Event.TransactionRead(Event.FINAL_READER, "t0", 0),
              new Event.StableScanEnded(Event.FINAL_READER, COMMANDS, 2, 2),
              new Sent(READING_0, false),
              new Sent(READING_1, false),
              new Sent(COMMAND_0, false),
              new Sent(COMMAND_1, false),
              new Produced(COMMAND_0, COMMANDS, 0),
              new Produced(COMMAND_1, COMMANDS, 1),
              new Delivered(DEVICE, COMMAND_0, 2),
              new Delivered(DEVICE, COMMAND_1, 1),
              new Read("a", GROUP, COMMANDS, 0, COMMAND_0),
              new Committed(GROUP, COMMANDS, 1),
              new Read("a", GROUP, COMMANDS, 1, COMMAND_1),
              new FaultStarted("KILL", Set.of(0)),
              new Disconnected(DEVICE, 0, false, "reset"),
              new OutageStarted(),
              new Sent(COMMAND_2, false),
              new Refused(DEVICE, true, "busy"),
              new Read("kcat", "kcat", COMMANDS, 0, COMMAND_0),
              new Read("kcat", "kcat", COMMANDS, 1, COMMAND_1),
              new ScanEnded("kcat", "commands"),
              new OutageEnded(),
              new Event.Packet(DEVICE, true, "CONNECT", 0),
              new Connected(DEVICE, 1, true),
              new Sent(READING_0, true),
              new Sent(READING_1, false),
              new Acknowledged(READING_0),
              new Acknowledged(READING_1),
              new Delivered(DEVICE, COMMAND_1, 1),
              new FaultEnded(),
              new OffsetsRequested(Event.LATEST_OFFSET),
              new OffsetReported(Event.LATEST_OFFSET, COMMANDS, 2),
              new OffsetsRequested(GROUP),
              new OffsetReported(GROUP, COMMANDS, 1),
              new Assigned("b", GROUP),
              new Read("b", GROUP, COMMANDS, 1, COMMAND_1),
              new Read("b", GROUP, READINGS, 0, READING_0),
              new Read("b", GROUP, READINGS, 1, READING_1),
              new CredentialChanged(DEVICE, 2, false),
              new LoginAnswered(DEVICE, 1, 0, false),
              new LoginAnswered(DEVICE, 2, 0, true),
              new CredentialChanged(DEVICE, 2, true),
              new LoginAnswered(DEVICE, 2, 1, false),
              new LoadStopped(),
              createFinalRead(READINGS, 0, READING_0),
              createFinalRead(READINGS, 1, READING_1),
              createFinalRead(READINGS, 2, READING_1),
              createFinalRead(COMMANDS, 0, COMMAND_0),
              createFinalRead(COMMANDS, 1, COMMAND_1),
              new Event.EventScanStarted(),
              new OutcomeRead(DEVICE, "delivered", COMMANDS, 0),
              new OutcomeRead(DEVICE, "delivered", COMMANDS, 1),
              new PresenceRead(DEVICE, "connected", 1, 0),
              new PresenceRead(DEVICE, "disconnected", 1, 0),
              new PresenceRead(DEVICE, "connected", 2, 1)));

  @Test
  void shouldAcceptValidHistory() {
    assertThat(findViolatedRules()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void shouldRejectViolation(Rule rule) {
    addAnomaly(rule);

    assertThat(findViolatedRules()).contains(rule);
  }

  @Test
  void shouldRejectHoleInWriterSequence() {
    events.add(createFinalRead(COMMANDS, 2, new MessageId(COMMAND_0.series(), 3)));
    insertBefore(new OutageEnded(), new Sent(new MessageId(COMMAND_0.series(), 3), false));

    assertThat(findViolatedRules()).containsExactly(Rule.P2_LOG_KEEPS_WRITER_ORDER);
  }

  @Test
  void shouldRejectQos1DuplicateThatDeviceDidNotSend() {
    events.add(createFinalRead(READINGS, 3, READING_1));

    assertThat(findViolatedRules()).containsExactly(Rule.P3_LOG_HAS_NO_DUPLICATE);
  }

  @Test
  void shouldRejectMissingLastDelivery() {
    events.removeIf(new Delivered(DEVICE, COMMAND_1, 1)::equals);

    assertThat(findViolatedRules())
        .containsExactly(
            Rule.P3_EVERY_MESSAGE_REACHES_EVERY_READER, Rule.EVENTS_OUTCOMES_MATCH_DELIVERIES);
  }

  @Test
  void shouldDecodeChangedPayloadAsCorrupt() {
    byte[] payload = READING_1.encode();
    assertThat(MessageId.decode(READING_1.series(), payload)).isEqualTo(READING_1);
    assertThat(MessageId.decode(COMMAND_1.series(), payload).sequence())
        .isEqualTo(MessageId.CORRUPT);

    payload[payload.length - 1] ^= 1;

    assertThat(MessageId.decode(READING_1.series(), payload).sequence())
        .isEqualTo(MessageId.CORRUPT);
  }

  private void addAnomaly(Rule rule) {
    switch (rule) {
      case P1_ACKNOWLEDGED_MESSAGE_IS_IN_LOG ->
          insertBefore(new LoadStopped(), new Acknowledged(COMMAND_2));
      case P1_ACKNOWLEDGED_OFFSET_IS_FINAL ->
          replaceEvent(new Produced(COMMAND_1, COMMANDS, 1), new Produced(COMMAND_1, COMMANDS, 0));
      case P2_LOG_HOLDS_ONLY_SENT_MESSAGES ->
          events.add(
              createFinalRead(READINGS, 3, new MessageId(READING_0.series(), MessageId.CORRUPT)));
      case P2_LOG_KEEPS_WRITER_ORDER ->
          Collections.swap(
              events,
              events.indexOf(new Sent(READING_0, false)),
              events.indexOf(new Sent(READING_1, false)));
      case P2_READ_MATCHES_LOG ->
          insertBefore(new LoadStopped(), new Read("b", GROUP, COMMANDS, 2, COMMAND_2));
      case P2_READS_ARE_CONTIGUOUS ->
          insertBefore(new LoadStopped(), new Read("c", "c", READINGS, 1, READING_1));
      case P2_LATEST_OFFSET_IS_CURRENT ->
          replaceEvent(
              new OffsetReported(Event.LATEST_OFFSET, COMMANDS, 2),
              new OffsetReported(Event.LATEST_OFFSET, COMMANDS, 1));
      case P2_DELIVERIES_FOLLOW_LOG -> events.remove(new Delivered(DEVICE, COMMAND_0, 2));
      case P3_LOG_HAS_NO_DUPLICATE -> events.add(createFinalRead(READINGS, 3, READING_0));
      case P3_QOS_2_IS_DELIVERED_ONCE ->
          insertBefore(new LoadStopped(), new Delivered(DEVICE, COMMAND_0, 2));
      case P3_EVERY_MESSAGE_REACHES_EVERY_READER ->
          events.remove(new Read("b", GROUP, READINGS, 1, READING_1));
      case P4_COMMITTED_OFFSET_SURVIVES ->
          replaceEvent(
              new OffsetReported(GROUP, COMMANDS, 1), new OffsetReported(GROUP, COMMANDS, 0));
      case P4_GROUP_RESUMES_AT_COMMITTED_OFFSET ->
          insertBefore(
              new Read("b", GROUP, COMMANDS, 1, COMMAND_1),
              new Read("b", GROUP, COMMANDS, 0, COMMAND_0));
      case P1_UNREAD_RECORD_IS_KEPT ->
          insertBefore(new FaultEnded(), new Event.UnreadShardListed(READINGS, 1));
      case P2_LOG_KEEPS_CONNECTION_ORDER ->
          events.addAll(List.of(new Event.RankRead("a", 2), new Event.RankRead("a", 1)));
      case P6_CLOSED_CONNECTION_DISPLACES_NOBODY ->
          events.add(new Event.ProbeConnectionFailed(2, 0x8E));
      case P4_REWIND_IS_APPLIED ->
          insertBefore(new FaultEnded(), new Event.OffsetMoved(GROUP, READINGS, 1, 2));
      case P4_GROUP_DOES_NOT_REBALANCE -> insertBefore(new FaultEnded(), new Rebalanced(GROUP));
      case P4_SESSION_SURVIVES ->
          replaceEvent(new Connected(DEVICE, 1, true), new Connected(DEVICE, 1, false));
      case P5_OUTAGE_ACKNOWLEDGES_NOTHING ->
          insertBefore(new OutageEnded(), new Produced(COMMAND_2, COMMANDS, 2));
      case P5_ERRORS_ARE_RETRIABLE ->
          insertBefore(new OutageEnded(), new Refused(DEVICE, false, "PUBACK 0x80"));
      case P5_COMMITTED_DATA_IS_READABLE ->
          events.remove(new Read("kcat", "kcat", COMMANDS, 1, COMMAND_1));
      case P5_CLUSTER_RECOVERS -> insertBefore(new FaultEnded(), new Stalled("timeout"));
      case P6_OTHER_DEVICES_STAY_CONNECTED ->
          insertBefore(new FaultEnded(), new Disconnected(DEVICE, 1, false, "reset"));
      case ACCESS_VALID_LOGIN_IS_NOT_REFUSED ->
          replaceEvent(
              new LoginAnswered(DEVICE, 2, 0, true), new LoginAnswered(DEVICE, 2, 0, false));
      case ACCESS_INVALID_LOGIN_IS_REFUSED ->
          insertBefore(new LoadStopped(), new LoginAnswered(DEVICE, 2, 0, true));
      case P6_CONNECTION_GETS_NO_DUPLICATE ->
          insertBefore(new FaultEnded(), new Delivered(DEVICE, COMMAND_1, 1));
      case TRANSACTIONS_ONLY_COMMITTED_RECORDS_ARE_READ ->
          events.add(new Event.TransactionRead("live", "t2", 0));
      case TRANSACTIONS_ARE_READ_WHOLE_AND_ONCE ->
          events.add(new Event.TransactionRead(Event.FINAL_READER, "t1", 1));
      case TRANSACTIONS_ACKNOWLEDGED_COMMIT_IS_READ ->
          events.add(new Event.TransactionCommitted("t1"));
      case TRANSACTIONS_END ->
          events.add(new Event.StableScanEnded(Event.FINAL_READER, READINGS, 1, 2));
      case EVENTS_OUTCOMES_MATCH_DELIVERIES ->
          events.add(new OutcomeRead(DEVICE, "delivered", COMMANDS, 1));
      case EVENTS_PRESENCE_MATCHES_CONNECTIONS ->
          events.remove(new PresenceRead(DEVICE, "disconnected", 1, 0));
    }
  }

  private void insertBefore(Event existing, Event inserted) {
    events.add(events.indexOf(existing), inserted);
  }

  private void replaceEvent(Event existing, Event replacement) {
    events.set(events.indexOf(existing), replacement);
  }

  private Set<Rule> findViolatedRules() {
    List<Entry> entries = new ArrayList<>();
    for (Event event : events) {
      entries.add(new Entry(entries.size() * CompletenessChecker.COMMIT_PROPAGATION_MILLIS, event));
    }
    return HistoryChecker.checkHistory(entries).getViolatedRules();
  }

  private static Event createFinalRead(TopicPartition shard, long offset, MessageId message) {
    return new Read(Event.FINAL_READER, Event.FINAL_READER, shard, offset, message);
  }
}
