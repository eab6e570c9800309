package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites a few keys of a compacted topic and reads the topic from its start, again and again.
 * Each scan must see every key at its last acknowledged offset or a later one.
 */
public final class CompactedTableClient implements Client {
  private static final TopicPartition PARTITION = new TopicPartition("table", 0);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final int RECORDS_PER_BATCH = 8;
  private static final int KEY_COUNT = 40;
  private static final int SETTING_CHANGE_PERCENT = 5;
  private static final List<String> SETTINGS =
      List.of(
          "cleanup.policy=delete",
          "cleanup.policy=compact",
          "cleanup.policy=compact,delete",
          "compression.type=gzip",
          "compression.type=producer",
          "message.timestamp.type=LogAppendTime",
          "message.timestamp.type=CreateTime",
          "segment.ms=1",
          "max.compaction.lag.ms=1000",
          "file.delete.delay.ms=1000");

  private final ClientContext context;
  private final Brokers brokers;
  private final Map<Long, String> valuesByOffset = new HashMap<>();
  private final Map<String, Long> lastOffsetsByKey = new TreeMap<>();

  /** The keys that the current scan has yet to see, with the least offset that counts. */
  private final Map<String, Long> unseenKeys = new TreeMap<>();

  private long scanOffset;
  private long scanEndOffset;
  private long acknowledgedEndOffset;
  private boolean isCreated;
  private boolean isScanning;

  /** False after a response without a high watermark, whose node could not confirm the end. */
  private boolean isScanEndKnown;

  private long scanProgressNanos;

  public CompactedTableClient(ClientContext context) {
    this.context = context;
    this.brokers = new Brokers(context, REQUEST_TIMEOUT);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!isCreated) {
      createTopic();
      return;
    }
    for (int count = 0; count < 3; count++) {
      writeBatch();
    }
    if (Draws.drawChance(context.getRandom(), SETTING_CHANGE_PERCENT)) {
      alterSetting();
    }
    if (!isScanning) {
      isScanning = true;
      scanProgressNanos = context.getNowNanos();
      scanOffset = 0;
      scanEndOffset = acknowledgedEndOffset;
      unseenKeys.putAll(lastOffsetsByKey);
      continueScan();
    }
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  /** None of these changes may cost a key its last record. */
  private void alterSetting() {
    String[] setting = Draws.drawElement(context.getRandom(), SETTINGS).split("=", 2);
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(PARTITION.topic());
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName(setting[0])
                .setValue(setting[1]));
    IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    brokers.sendRequest(
        brokers.drawBroker(),
        request,
        1,
        IncrementalAlterConfigsResponseData.class,
        response -> {
          if (response.responses().getFirst().errorCode() == Errors.NONE.code()) {
            context.coverage().increment("kafka.altered_settings");
          }
        },
        () -> {});
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return isScanning && scanProgressNanos < sinceNanos ? "scans at offset=" + scanOffset : null;
  }

  private void createTopic() {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(PARTITION.topic())
            .setNumPartitions(1)
            .setReplicationFactor((short) -1);
    topic
        .configs()
        .add(
            new CreateTopicsRequestData.CreatableTopicConfig()
                .setName("cleanup.policy")
                .setValue("compact"));
    topic
        .configs()
        .add(
            new CreateTopicsRequestData.CreatableTopicConfig()
                .setName("retention.ms")
                .setValue("-1"));
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request.topics().add(topic);
    brokers.sendRequest(
        brokers.drawBroker(),
        request,
        7,
        CreateTopicsResponseData.class,
        response -> {
          Errors error = Errors.forCode(response.topics().iterator().next().errorCode());
          isCreated |= error == Errors.NONE || error == Errors.TOPIC_ALREADY_EXISTS;
        },
        () -> {});
  }

  private void writeBatch() {
    Brokers.Leader leader = brokers.findLeader(PARTITION);
    if (leader == null) {
      return;
    }
    // Keys with high numbers are rare, so their last records grow old.
    SimpleRecord[] records =
        Stream.generate(
                () ->
                    new SimpleRecord(
                        0,
                        Utils.utf8(
                            "k"
                                + context
                                    .getRandom()
                                    .nextInt(1 + context.getRandom().nextInt(KEY_COUNT))),
                        Utils.utf8(context.getRandom().nextLong() + "x".repeat(40))))
            .limit(RECORDS_PER_BATCH)
            .toArray(SimpleRecord[]::new);
    var data =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(MemoryRecords.withRecords(Compression.NONE, records));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(2_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(PARTITION.topic())
                .setPartitionData(List.of(data)));
    brokers.sendRequest(
        leader.nodeId(),
        request,
        11,
        ProduceResponseData.class,
        response -> onProduced(records, response),
        brokers::refreshMetadata);
  }

  private void onProduced(SimpleRecord[] records, ProduceResponseData response) {
    var result = response.responses().iterator().next().partitionResponses().getFirst();
    if (result.errorCode() != Errors.NONE.code()) {
      brokers.refreshMetadata();
      return;
    }
    long offset = result.baseOffset();
    for (SimpleRecord record : records) {
      checkValue(offset, Utils.utf8(record.value()));
      lastOffsetsByKey.merge(Utils.utf8(record.key()), offset++, Math::max);
    }
    acknowledgedEndOffset = Math.max(acknowledgedEndOffset, offset);
  }

  private void continueScan() {
    if (scanOffset >= scanEndOffset && (isScanEndKnown || unseenKeys.isEmpty())) {
      isScanning = false;
      if (!unseenKeys.isEmpty()) {
        context.reportInvalidResponse("a scan of the compacted topic missed " + unseenKeys);
      }
      return;
    }
    Brokers.Leader leader = brokers.findLeader(PARTITION);
    if (leader == null) {
      retryScan();
      return;
    }
    var query =
        new FetchRequestData.FetchPartition()
            .setFetchOffset(scanOffset)
            .setPartitionMaxBytes(1 << 20);
    var topic =
        new FetchRequestData.FetchTopic().setTopic(PARTITION.topic()).setPartitions(List.of(query));
    brokers.sendRequest(
        leader.nodeId(),
        new FetchRequestData().setMaxWaitMs(100).setMinBytes(1).setTopics(List.of(topic)),
        12,
        FetchResponseData.class,
        this::onFetched,
        this::retryScan);
  }

  private void onFetched(FetchResponseData response) {
    var result = response.responses().getFirst().partitions().getFirst();
    if (result.errorCode() != Errors.NONE.code()) {
      brokers.requireRetriable(Errors.forCode(result.errorCode()), PARTITION);
      retryScan();
      return;
    }
    // A record may have been removed in favor of any later committed one.
    scanEndOffset = Math.max(scanEndOffset, result.highWatermark());
    isScanEndKnown = result.highWatermark() >= 0;
    for (Record record : ((MemoryRecords) result.records()).records()) {
      checkValue(record.offset(), Utils.utf8(record.value()));
      unseenKeys.computeIfPresent(
          Utils.utf8(record.key()), (_, offset) -> record.offset() >= offset ? null : offset);
      if (record.offset() > scanOffset) {
        context.coverage().increment("kafka.compacted_gaps");
      }
      if (record.offset() >= scanOffset) {
        scanOffset = record.offset() + 1;
        scanProgressNanos = context.getNowNanos();
      }
    }
    continueScan();
  }

  private void checkValue(long offset, String value) {
    String known = valuesByOffset.putIfAbsent(offset, value);
    if (known != null && !known.equals(value)) {
      context.reportInvalidResponse(
          "offset=%d held both %s and %s".formatted(offset, known, value));
    }
  }

  private void retryScan() {
    brokers.refreshMetadata();
    brokers.scheduleRetry(this::continueScan);
  }
}
