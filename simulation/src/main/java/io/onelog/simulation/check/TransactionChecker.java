package io.onelog.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.metadata.Command;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.ReadPosition;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.TransactionEvent;
import io.onelog.simulation.history.TransactionEvent.RecordStored;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consumers, a device, the HTTP API and the outcome events see all of a committed transaction and
 * nothing of any other, and every transaction ends. Each violation starts with its kind.
 */
final class TransactionChecker extends Checker {
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(700);

  private static final class Transaction {
    boolean isCommitSent;
    boolean isCommitAcknowledged;
    boolean isSeen;

    boolean isCommitted() {
      return isCommitAcknowledged || isSeen;
    }
  }

  private static final class Partition {
    final NavigableMap<Long, RecordStored> records = new TreeMap<>();

    /** By offset, a reader that has passed a record without getting it. */
    final NavigableMap<Long, String> skippingReaders = new TreeMap<>();

    final Set<Long> reportedOffsets = new HashSet<>();
    long readEndOffset;
    long stableOffset;
    long highWatermark;
    long lastCommandOffset = -1;
  }

  private final SimulatedCluster cluster;
  private final NodeQueries queries;
  private final Coverage coverage;
  private final EventStreamReader outcomes;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Transaction> transactionsByName = new HashMap<>();
  private final Map<String, RecordStored> recordsByValue = new LinkedHashMap<>();
  private final Set<String> receivedCommands = new HashSet<>();
  private final List<Partition> partitions =
      Stream.generate(Partition::new).limit(TransactionEvent.PARTITION_COUNT).toList();

  TransactionChecker(SimulatedCluster cluster, NodeQueries queries, Coverage coverage) {
    super("transactions");
    this.cluster = cluster;
    this.queries = queries;
    this.coverage = coverage;
    outcomes =
        new EventStreamReader(cluster, StreamKind.DELIVERY_EVENTS_ID, this, this::checkOutcome);
  }

  @Override
  public void onEvent(Event event) {
    if (!(event instanceof TransactionEvent observed)) {
      return;
    }
    switch (observed) {
      case TransactionEvent.StageReached(String name, TransactionEvent.Stage stage) -> {
        getTransaction(name).isCommitSent = true;
        getTransaction(name).isCommitAcknowledged |=
            stage == TransactionEvent.Stage.COMMIT_ACKNOWLEDGED;
      }
      case RecordStored record -> addRecord(record);
      case TransactionEvent.RangeRead read -> {
        checkRead(read);
        Partition partition = partitions.get(read.partition());
        partition.readEndOffset = Math.max(partition.readEndOffset, read.endOffset());
      }
      case TransactionEvent.EndsReported ends -> {
        Partition partition = partitions.get(ends.partition());
        require(ends.stableOffset() <= ends.highWatermark(), ends);
        partition.stableOffset = Math.max(partition.stableOffset, ends.stableOffset());
        partition.highWatermark = Math.max(partition.highWatermark, ends.highWatermark());
      }
      case TransactionEvent.OrphanAborted orphan ->
          require(false, "hanging transaction: no coordinator has ended it: ", orphan);
      case TransactionEvent.CommandReceived(String value) -> checkCommand(value);
    }
  }

  @Override
  public @Nullable String findObligation() {
    checkSkippedRecords();
    for (Partition partition : partitions) {
      long endOffset =
          Math.max(
              partition.highWatermark,
              partition.records.isEmpty() ? 0 : partition.records.lastKey() + 1);
      if (Math.min(partition.stableOffset, partition.readEndOffset) < endOffset) {
        return "hanging transaction: stableOffset=%d and readEndOffset=%d are not at endOffset=%d"
            .formatted(partition.stableOffset, partition.readEndOffset, endOffset);
      }
    }
    for (RecordStored record : recordsByValue.values()) {
      if (record.key().equals(TransactionEvent.SUBSCRIBED_KEY)
          && isCommitted(record)
          && !receivedCommands.contains(record.value())) {
        return "lost commit: the device has not received " + record;
      }
    }
    return recordsByValue.isEmpty() ? null : findUnreportedRecord();
  }

  @Override
  public void checkHistory() {
    checkSkippedRecords();
    for (Partition partition : partitions) {
      for (long offset : partition.reportedOffsets) {
        RecordStored record = requireNonNull(partition.records.get(offset));
        require(isCompacted() || isCommitted(record), "aborted read: an outcome names ", record);
      }
    }
  }

  private boolean isCompacted() {
    StreamInfo stream = cluster.getMetadata().getStreamByName(TransactionEvent.TOPIC);
    return stream != null && stream.config().cleanup().isCompacted();
  }

  private void checkSkippedRecords() {
    boolean isCompacted = isCompacted();
    for (Partition partition : partitions) {
      partition.skippingReaders.forEach(
          (offset, reader) -> {
            RecordStored record = requireNonNull(partition.records.get(offset));
            require(
                !isCommitted(record) || (isCompacted && isSuperseded(partition, record)),
                findTransaction(record.value()).isSeen ? "torn transaction: " : "lost commit: ",
                reader,
                " has skipped ",
                record);
          });
    }
  }

  private boolean isSuperseded(Partition partition, RecordStored record) {
    return partition.records.tailMap(record.offset(), false).values().stream()
        .anyMatch(
            later ->
                later.key().equals(record.key()) && findTransaction(later.value()).isCommitSent);
  }

  private void addRecord(RecordStored record) {
    if (recordsByValue.isEmpty()) {
      cluster.getSimulator().schedule(QUERY_INTERVAL, this::queryRecords);
    }
    recordsByValue.put(record.value(), record);
    RecordStored previous = partitions.get(record.partition()).records.put(record.offset(), record);
    require(previous == null, record, " has the offset of ", previous);
  }

  private void checkRead(TransactionEvent.RangeRead read) {
    read.valuesByOffset()
        .forEach(
            (offset, value) -> {
              RecordStored record = markSeen(read.reader(), value);
              require(
                  record.offset() == offset && record.partition() == read.partition(),
                  read.reader(),
                  " has read offset=",
                  offset,
                  " as a copy of ",
                  record);
              coverage.increment("transaction.records_checked");
            });
    Partition partition = partitions.get(read.partition());
    for (long offset : partition.records.subMap(read.startOffset(), read.endOffset()).keySet()) {
      if (!read.valuesByOffset().containsKey(offset)) {
        partition.skippingReaders.putIfAbsent(offset, read.reader());
      }
    }
  }

  private void checkCommand(String value) {
    RecordStored record = markSeen("the device", value);
    Partition partition = partitions.get(record.partition());
    require(
        record.offset() > partition.lastCommandOffset,
        "the device has received ",
        record,
        " after offset=",
        partition.lastCommandOffset);
    partition.lastCommandOffset = record.offset();
    receivedCommands.add(value);
    coverage.increment("transaction.commands_checked");
  }

  private void checkOutcome(JsonNode event) {
    if (!event.path("stream").asText().equals(TransactionEvent.TOPIC) || event.has("end_offset")) {
      return;
    }
    Partition partition = partitions.get(event.get("shard").asInt());
    RecordStored record = partition.records.get(event.get("offset").asLong());
    require(
        record != null && findTransaction(record.value()).isCommitSent,
        "aborted read: ",
        event,
        " is about ",
        record);
    require(
        partition.reportedOffsets.add(event.get("offset").asLong()), event, " is a second outcome");
    coverage.increment("transaction.outcomes_checked");
  }

  /** Each committed record has an outcome, from the first one that has. */
  private @Nullable String findUnreportedRecord() {
    String unread = outcomes.findUnreadShard();
    if (unread != null || !outcomes.isComplete()) {
      return unread;
    }
    for (Partition partition : partitions) {
      long firstOffset =
          partition.reportedOffsets.stream()
              .filter(
                  offset ->
                      requireNonNull(partition.records.get(offset))
                          .key()
                          .equals(TransactionEvent.SUBSCRIBED_KEY))
              .min(Long::compare)
              .orElse(Long.MAX_VALUE);
      for (RecordStored record : partition.records.tailMap(firstOffset).values()) {
        if (record.key().equals(TransactionEvent.SUBSCRIBED_KEY)
            && isCommitted(record)
            && !partition.reportedOffsets.contains(record.offset())) {
          return "lost commit: no outcome names " + record;
        }
      }
    }
    return null;
  }

  /** Reads a page through the path of the HTTP API, on a random node, and switches outcomes on. */
  private void queryRecords() {
    cluster.getSimulator().schedule(QUERY_INTERVAL, this::queryRecords);
    StreamInfo stream = cluster.getMetadata().getStreamByName(TransactionEvent.TOPIC);
    if (stream == null) {
      return;
    }
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE));
    if (!stream.areEventsEnabled()) {
      node.submitCommand(
          new Command.UpdateStreamConfig(
              stream.id(), stream.config(), stream.config().withEvents(EventSetting.ON)),
          _ -> {});
    }
    int index = random.nextInt(TransactionEvent.PARTITION_COUNT);
    long offset =
        Math.max(
            0,
            partitions.get(index).readEndOffset - random.nextInt(Draws.drawValue(random, 5, 200)));
    queries.sendQuery(
        node,
        new Query.ReadRecords(
            stream.id(), Map.of(index, ReadPosition.ofOffset(offset)), null, null, 100, null),
        result -> {
          if (result instanceof QueryResult.Records page && page.nextOffsets().containsKey(index)) {
            ReadPosition next = requireNonNull(page.nextOffsets().get(index));
            Map<Long, String> values = new TreeMap<>();
            page.records()
                .forEach(
                    record ->
                        values.put(
                            record.offset(), new String(requireNonNull(record.value()), UTF_8)));
            checkRead(
                new TransactionEvent.RangeRead(
                    "the HTTP API", index, offset, next.offset(), values));
          }
        });
  }

  private RecordStored markSeen(String reader, String value) {
    Transaction transaction = findTransaction(value);
    require(
        transaction.isCommitSent,
        "aborted read: ",
        reader,
        " has seen ",
        value,
        " without a commit");
    transaction.isSeen = true;
    return requireNonNull(recordsByValue.get(value));
  }

  private boolean isCommitted(RecordStored record) {
    return findTransaction(record.value()).isCommitted();
  }

  private Transaction findTransaction(String value) {
    return getTransaction(value.substring(0, value.indexOf('/')));
  }

  private Transaction getTransaction(String name) {
    return transactionsByName.computeIfAbsent(name, _ -> new Transaction());
  }
}
