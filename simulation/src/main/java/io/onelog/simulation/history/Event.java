package io.onelog.simulation.history;

import io.onelog.core.ShardId;
import io.onelog.session.CredentialChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** Something that a client saw, or a change of the test's phase. */
public sealed interface Event {
  /** A client has sent or resent {@code message}. */
  record Sent(SimulatedMessage message) implements Event {}

  /** PUBACK, PUBREC or a successful Produce response has arrived. */
  record Acknowledged(SimulatedMessage message) implements Event {}

  /** A replica, a Fetch response or a Produce response has shown a committed record. */
  record RecordSeen(String witness, TopicPartition partition, long offset, SimulatedMessage message)
      implements Event {}

  /** A fetch from {@code startOffset} got {@code offsets} and no other up to {@code endOffset}. */
  record Replayed(TopicPartition partition, long startOffset, long endOffset, List<Long> offsets)
      implements Event {}

  /** A lookup has claimed that no record below {@code offset} is as recent as the timestamp. */
  record OffsetListedByTime(
      TopicPartition partition, long timestampMillis, long offset, boolean isFound)
      implements Event {}

  /** A record of {@code message} has the timestamp {@code timestampMillis}. */
  record TimestampSeen(SimulatedMessage message, long timestampMillis) implements Event {}

  /** Something whose {@code lifetime} began no earlier than {@code startNanos} is gone. */
  record Expired(String subject, long startNanos, Duration lifetime) implements Event {}

  /** A message with {@code lifetime} was sent to a device at an age of at least {@code minAge}. */
  record AgedMessageDelivered(Duration minAge, Duration lifetime) implements Event {}

  /**
   * A device got a QoS 2 message for the first time, with no expiry interval left. It had expired
   * by {@code deadlineNanos}, and the device's Receive Maximum allowed no PUBLISH of it before
   * {@code earliestSendNanos}.
   */
  record ExpiredMessageDelivered(int messageNumber, long deadlineNanos, long earliestSendNanos)
      implements Event {}

  /** A consumer at {@code position} has been given the record at {@code offset}. */
  record Consumed(String consumer, TopicPartition partition, long position, long offset)
      implements Event {}

  /** A consumer has been told that {@code position} is not in the log. */
  record ConsumerReset(String consumer, TopicPartition partition, long position, String reason)
      implements Event {}

  /** A reset of a member of {@code group}, which may have been expelled without knowing it. */
  record MemberReset(String group, ConsumerReset reset) implements Event {}

  /**
   * ListOffsets has answered. The log ended at {@code knownEndOffset} or later when it was sent.
   */
  record LatestOffsetListed(TopicPartition partition, long offset, long knownEndOffset)
      implements Event {}

  /** A group member has sent OffsetCommit. */
  record CommitSent(String group, Map<TopicPartition, Long> offsets) implements Event {}

  /** The commit of one partition, sent at {@code sentNanos}, has succeeded. */
  record CommitAcknowledged(String group, TopicPartition partition, long offset, long sentNanos)
      implements Event {}

  /** OffsetFetch, sent at {@code sentNanos}, has returned {@code offset}, or -1 for none. */
  record OffsetFetched(String group, TopicPartition partition, long offset, long sentNanos)
      implements Event {}

  /** JoinGroup has told {@code memberId} its generation. */
  record GenerationJoined(String memberId, int generation) implements Event {}

  /** A request of {@code memberId} in {@code generation} got ILLEGAL_GENERATION. */
  record GenerationRefused(String memberId, int generation) implements Event {}

  /** A commit in the epoch in which {@code memberId} got its partitions got STALE_MEMBER_EPOCH. */
  record AssignmentEpochRefused(String memberId, int assignmentEpoch) implements Event {}

  /** A topic has stored a record. Each topic of its name is read by a new {@code groupId}. */
  record RecreatedTopicWritten(String groupId, TopicPartition partition, long offset)
      implements Event {}

  /** A replica has committed the QoS 2 message that is resent after its stream's deletion. */
  record ResentMessageStored(int messageNumber, ShardId shardId, long offset) implements Event {
    /** The last level of its topic, with which its key ends in any stream. */
    public static final String KEY = "resent";
  }

  /** A group member has been told to join again. */
  record RebalanceStarted(String member, Errors cause) implements Event {}

  /** The cluster has been healthy with its event streams, so all that follows has its events. */
  record EventsEnabled() implements Event {}

  /** A device has sent CONNECT. */
  record ConnectSent(String device) implements Event {}

  /** The command that has {@code number} as its correlation data has reached {@code stage}. */
  record ProbeCommandSeen(int number, Stage stage) implements Event {
    public static final String CLIENT_ID = "outcomes";
    public static final int REJECTION_CODE = 0x87;

    /** What the probe has seen or done. */
    public enum Stage {
      STORED,
      RECEIVED,
      ACKNOWLEDGED,
      REJECTED
    }
  }

  /** A successful CONNACK has arrived. */
  record Connected(String device, int nodeId, boolean isPersistent, boolean isSessionPresent)
      implements Event {}

  /** An established MQTT connection has ended, and not by the device's own decision. */
  record Disconnected(String device, int nodeId, String reason) implements Event {}

  /** A PUBLISH has reached the application. A repeated QoS 2 packet id does not. */
  record Delivered(
      ObservedSubscription subscription, SimulatedMessage message, int qos, long connectionId)
      implements Event {}

  /** A PUBLISH with the RETAIN flag has reached the application. */
  record RetainedDelivered(ObservedSubscription subscription, SimulatedMessage message)
      implements Event {}

  /** An operator has asked for a change. {@code password} is the number of a new password. */
  record CredentialChangeSent(String device, CredentialChange.Kind kind, int password)
      implements Event {}

  /** {@code change} has been acknowledged. */
  record CredentialChanged(CredentialChangeSent change) implements Event {}

  /** A device has sent CONNECT with the password that has this number. */
  record LoginSent(String device, int password) implements Event {}

  /** The device's latest CONNECT got a CONNACK, or later a DISCONNECT, that is not retriable. */
  record LoginAnswered(String device, int reasonCode) implements Event {}

  /** A CONNECT is about to create the session of a new client id. */
  record SessionRequested(String clientId) implements Event {}

  /** The client id is not used again, and its session has no known outcome. */
  record SessionAbandoned(String clientId) implements Event {}

  /**
   * The client has returned to a session with {@code expiry}.
   *
   * @param wasCleanStartRefused whether a CONNECT with Clean Start got a negative CONNACK in
   *     between
   */
  record SessionProbed(
      String clientId, Duration expiry, boolean wasCleanStartRefused, boolean isPresent)
      implements Event {}

  /** A response breaks the protocol, or refuses a valid request with an error that is final. */
  record InvalidResponse(String client, String description) implements Event {}

  /** From here until {@link FaultsRepaired}, the loss of {@code nodeId} is the only fault. */
  record NodeLost(int nodeId) implements Event {}

  /** From here until {@link FaultsRepaired}, only one storage node runs. */
  record QuorumLost(int survivorId) implements Event {}

  /** From here until {@link FaultsRepaired}, every voter runs on an empty directory. */
  record VolumesMissing() implements Event {}

  /** Every node has stopped, and has lost its copy of the timeline. */
  record TimelinesLost() implements Event {}

  /** How far a new consumer got without a quorum, and what was committed before the outage. */
  record SurvivorRead(TopicPartition partition, long position, long committedOffset)
      implements Event {
    public boolean isComplete() {
      return position >= committedOffset;
    }
  }

  /** See {@link TransactionEvent}. */
  non-sealed interface Transactional extends Event {}

  /** See {@link SensorEvent}. */
  non-sealed interface Sensor extends Event {}

  /** Repairs begin. */
  record FaultsRepaired() implements Event {}
}
