package io.onelog.systemtests.fault.history;

import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * One observation. A request is recorded before it is sent and a reply after it is received, so a
 * reply that precedes a request in the history also preceded it in real time.
 */
public sealed interface Event {
  /** The reader of the whole log after the last fault. Its view is the reference. */
  String FINAL_READER = "final";

  /** The subject of queries for the end of a shard. Any other subject is a consumer group. */
  String LATEST_OFFSET = "latest";

  /** A transmission. If {@code isDeduplicated}, it repeats an open QoS 2 exchange. */
  record Sent(MessageId message, boolean isDeduplicated) implements Event {}

  /** A PUBACK or PUBREC. */
  record Acknowledged(MessageId message) implements Event {}

  /** A successful Produce reply. */
  record Produced(MessageId message, TopicPartition shard, long offset) implements Event {}

  /** An error that reached a client, which treats it as final unless {@code isRetriable}. */
  record Refused(String client, boolean isRetriable, String error) implements Event {}

  /** A Kafka record that reached {@code reader}. A reader without a group is its own group. */
  record Read(String reader, String group, TopicPartition shard, long offset, MessageId message)
      implements Event {}

  /** A member of {@code group} received an assignment, and resumes from the committed offsets. */
  record Assigned(String reader, String group) implements Event {}

  /** A group whose members never change went through a rebalance. */
  record Rebalanced(String group) implements Event {}

  /** A successful offset commit. */
  record Committed(String group, TopicPartition shard, long offset) implements Event {}

  /** The start of a query for the offsets of {@code subject}. Its queries do not overlap. */
  record OffsetsRequested(String subject) implements Event {}

  /** One shard's result of the last query for {@code subject}; -1 for no offset. */
  record OffsetReported(String subject, TopicPartition shard, long offset) implements Event {}

  /** The earliest offset of a shard that a stopped group has yet to read from offset 0. */
  record UnreadShardListed(TopicPartition shard, long startOffset) implements Event {}

  /** An administrator's successful commit of {@code offset}, and the result of the next query. */
  record OffsetMoved(String group, TopicPartition shard, long offset, long fetchedOffset)
      implements Event {}

  /** A successful CONNACK. */
  record Connected(String device, int nodeId, boolean isSessionPresent) implements Event {}

  /** The end of an established connection, which the test itself cut if {@code isInjected}. */
  record Disconnected(String device, int nodeId, boolean isInjected, String cause)
      implements Event {}

  /** A record of the abandoning device, which orders its connections and wills by {@code rank}. */
  record RankRead(String reader, int rank) implements Event {}

  /**
   * A connection of that device timed out, or was ended with {@code reasonCode} if that is not 0.
   */
  record ProbeConnectionFailed(int rank, int reasonCode) implements Event {}

  /** A SUBACK that precedes every message of {@code series}. */
  record Subscribed(String device, Series series) implements Event {}

  /** A PUBLISH that a conforming receiver passes to its application. */
  record Delivered(String device, MessageId message, int qos) implements Event {}

  /** An acknowledged change, with the state that it leaves. No login of the device overlaps it. */
  record CredentialChanged(String device, int passwordVersion, boolean isRevoked)
      implements Event {}

  /** A CONNACK that accepts a password, or refuses it with a final error. */
  record LoginAnswered(String device, int passwordVersion, int nodeId, boolean isAccepted)
      implements Event {}

  /**
   * The final reader starts on the event streams, which must then account for the whole history.
   */
  record EventScanStarted() implements Event {}

  /** A record of {@code onelog.deliveries}. */
  record OutcomeRead(String device, String outcome, TopicPartition shard, long offset)
      implements Event {}

  /** A record of {@code onelog.presence}. {@code nodeId} is that of a {@code connected} event. */
  record PresenceRead(String device, String name, long connectionId, int nodeId) implements Event {}

  /** An MQTT packet, for diagnosis. */
  record Packet(String device, boolean isFromDevice, String type, int packetId) implements Event {}

  /** A fault that affects {@code nodeIds} is about to be injected. */
  record FaultStarted(String kind, Set<Integer> nodeIds) implements Event {}

  /** The fault is removed and the cluster has recovered. */
  record FaultEnded() implements Event {}

  /** From here until {@link OutageEnded}, fewer than two replicas can store a message. */
  record OutageStarted() implements Event {}

  record OutageEnded() implements Event {}

  /** {@code reader} has read {@code stream} from its beginning to the end that it was told. */
  record ScanEnded(String reader, String stream) implements Event {}

  /** The cluster did not make progress or recover within the timeout, or a node exited. */
  record Stalled(String description) implements Event {}

  /** A producer is about to commit {@code transaction}. Its records are numbered from 0. */
  record CommitRequested(String transaction, int recordCount) implements Event {}

  /** The transactional producer has failed, and starts again. */
  record TransactionFailed(String description) implements Event {}

  /** The commit of {@code transaction} is acknowledged. */
  record TransactionCommitted(String transaction) implements Event {}

  /** A {@code read_committed} consumer has received a record of {@code transaction}. */
  record TransactionRead(String reader, String transaction, int recordIndex) implements Event {}

  /** {@code reader} has read a shard of transactions up to its last stable offset. */
  record StableScanEnded(String reader, TopicPartition shard, long position, long highWatermark)
      implements Event {}

  /** The writers have stopped. Everything acknowledged so far must reach every reader. */
  record LoadStopped() implements Event {}
}
