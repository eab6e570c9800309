package io.onelog.stream.mapping;

import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import io.onelog.stream.record.SparseBatchWriter;
import java.util.function.Consumer;

/** Refuses a record from a Kafka producer that one shard could not deliver over MQTT as asked. */
public final class ProducedRecordCheck implements Consumer<RecordReader> {

  private static final int MAX_TOPIC_LEVELS = 128;

  /** Every replica decodes them in one task. A default batch of librdkafka has as many records. */
  private static final int MAX_RETAINED_RECORDS_PER_BATCH = 10_000;

  private final TopicResolver resolver;

  private final TopicTemplate template;
  private final int levelWildcardCount;
  private final boolean partitionsByEdgeNode;
  private final int shardCount;
  private final int shardIndex;
  private final ShardRouting routing;
  private final boolean isParent;
  private final long defaultExpirySeconds;
  private final boolean expiresFromTimestamp;
  private boolean isCompacted;
  private int retainedRecordCount;
  private boolean hasWindowedRetain;
  private boolean hasDisallowedTopic;

  private long arrivalMillis;
  private int expiredRecordCount;
  private long fingerprint;
  private long movedRecordId;

  public ProducedRecordCheck(TopicResolver resolver, StreamInfo stream, int shardIndex) {
    this.resolver = resolver;

    this.template = stream.config().template();
    this.levelWildcardCount =
        stream.config().hasLevelWildcard() ? template.countLevelWildcards() : 0;
    this.partitionsByEdgeNode = stream.config().partitionsByEdgeNode();
    this.shardCount = stream.getShardCount();
    this.shardIndex = shardIndex;
    this.routing = stream.getRouting();
    this.isParent = routing.isParent(shardIndex);
    this.defaultExpirySeconds = stream.config().messageExpirySeconds();
    this.expiresFromTimestamp =
        stream.config().messageExpiryStart() == ExpiryStart.TIMESTAMP
            && !stream.config().batches().useLogAppendTime();
  }

  /** Precedes the records of each batch. */
  public void startBatch(boolean isStreamCompacted, long nowMillis) {
    isCompacted = isStreamCompacted;
    retainedRecordCount = 0;
    hasWindowedRetain = false;
    arrivalMillis = nowMillis;
    expiredRecordCount = 0;
    movedRecordId = 0;
    resetFingerprint();
  }

  /** Precedes a pass of {@link #addToFingerprint} over a batch whose check has failed. */
  public void resetFingerprint() {
    fingerprint = MessageFingerprint.UNKNOWN;
  }

  /** Adds {@code record} to the fingerprint without checking it. */
  public void addToFingerprint(RecordReader record) {
    if (record.getBatch().getProducerId() != RecordBatch.NO_PRODUCER_ID) {
      fingerprint = MessageFingerprint.addRecord(fingerprint, record);
    }
  }

  @Override
  public void accept(RecordReader record) {
    addToFingerprint(record);
    hasDisallowedTopic = false;
    Slice key = record.getKey();
    if (isCompacted && key.isNull()) {
      throw createError("a record of a compacted topic needs a key");
    }
    if (isCompacted && record.getBody().getLength() > SparseBatchWriter.MAX_RECORD_BYTES) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "a record of a compacted topic exceeds maxRecordBytes="
              + SparseBatchWriter.MAX_RECORD_BYTES);
    }
    if (template.isCatchAll() && resolver.findOwnerOfCatchAllKey(key) != TopicResolver.NO_STREAM) {
      throw createError("key '" + key + "' is a topic of another stream");
    }
    if (template.isCatchAll()) {
      checkTopicLevels(key);
    }

    EffectiveHeaders headers = new EffectiveHeaders(template, record);
    long expirySeconds = MessageProperties.NO_EXPIRY;
    long deadlineMillis = Long.MAX_VALUE;
    while (headers.nextHeader()) {
      MqttHeader header = headers.getHeader();
      if (header != null) {
        checkHeader(header, record);
      }
      if (header == MqttHeader.MESSAGE_EXPIRY) {
        expirySeconds = MqttHeader.parseNumber(record.getHeaderValue());
      } else if (header == MqttHeader.EXPIRES_AT) {
        deadlineMillis = MqttHeader.parseNumber(record.getHeaderValue());
      }
    }
    if (expirySeconds == MessageProperties.NO_EXPIRY && deadlineMillis == Long.MAX_VALUE) {
      expirySeconds = defaultExpirySeconds;
    }
    if (expiresFromTimestamp && expirySeconds >= 0 && record.getTimestamp() >= 0) {
      deadlineMillis = Math.min(deadlineMillis, record.getTimestamp() + expirySeconds * 1000);
    }
    expiredRecordCount += deadlineMillis < arrivalMillis ? 1 : 0;
    checkDisallowedTopic(record);
    if (levelWildcardCount > 0) {
      checkWildcardLevels(record);
    }
    findMovedKey(record);
  }

  /** A stream processor with old metadata partitions by an earlier shard count. */
  private boolean isWindowedKey(Slice key) {
    for (int index = 0; index < routing.steps().size(); index++) {
      if (WindowedKeys.isWindowedKey(key, shardIndex, routing.steps().get(index).previousCount())) {
        return true;
      }
    }
    return WindowedKeys.isWindowedKey(key, shardIndex, shardCount);
  }

  private void findMovedKey(RecordReader record) {
    if (!isParent || movedRecordId != 0 || record.getKey().isNull()) {
      return;
    }
    int keyHash = Partitioner.hashKey(record.getKey(), partitionsByEdgeNode);
    int ownerIndex = keyHash % shardCount;
    if (ownerIndex != shardIndex
        && routing.isAncestor(shardIndex, ownerIndex)
        && !isWindowedKey(record.getKey())) {
      movedRecordId = (record.getTimestamp() << Integer.SIZE) + keyHash + 1;
    }
  }

  /**
   * Identifies the first record of the current batch whose key a split has taken from the shard. It
   * is 0 if there is none.
   */
  public long getMovedRecordId() {
    return movedRecordId;
  }

  /** The tombstone of a compacted stream is about a key, and needs no topic. */
  private void checkWildcardLevels(RecordReader record) {
    String subtopic = RecordDecoder.findSubtopic(template, record);
    if (subtopic == null && isCompacted && record.getValue().isNull()) {
      return;
    }
    int levelCount = subtopic == null ? 0 : subtopic.split("/", -1).length;
    if (levelCount < levelWildcardCount
        || (levelCount > levelWildcardCount && !template.hasWildcard())) {
      throw createError(
          "header mqtt.topic has levelCount=%d, but template '%s' needs one level for each of its %d + levels"
              .formatted(levelCount, template, levelWildcardCount));
    }
  }

  private void checkDisallowedTopic(RecordReader record) {
    // A deletion must still reach a retained message that an earlier release accepted.
    if (hasDisallowedTopic
        && (record.getValue().getLength() > 0 || !RecordDecoder.isRetained(template, record))) {
      throw createError("the MQTT topic contains a control character or noncharacter");
    }
  }

  /** Returns how many records of the current batch had expired when it arrived. */
  public int getExpiredRecordCount() {
    return expiredRecordCount;
  }

  /** Returns the fingerprint of the current batch, if its producer is idempotent. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Returns whether a record had the RETAIN flag in the current batch. */
  public boolean hasRetainedRecord() {
    return retainedRecordCount > 0;
  }

  private void checkHeader(MqttHeader header, RecordReader record) {
    // A stream processor may have copied the header from a record of another stream.
    if (header == MqttHeader.TOPIC && !template.hasTopicsUnderKey()) {
      return;
    }
    if (!header.isValidValue(record.getHeaderValue())) {
      throw createError("header " + record.getHeaderName() + " has an invalid value");
    }
    if (template.equals(TopicTemplate.NONE)) {
      return;
    }
    if (header == MqttHeader.TOPIC) {
      checkTopicLevels(record.getHeaderValue());
    }
    if (header == MqttHeader.RETAIN && MqttHeader.parseNumber(record.getHeaderValue()) == 1) {
      if (isWindowedKey(record.getKey())) {
        hasWindowedRetain = true;
      } else {
        checkRetainedRecord(record);
      }
      // A shard applies RETAIN to either all records of a batch that have the header, or none.
      if (hasWindowedRetain && hasRetainedRecord()) {
        throw createError("a batch cannot have mqtt.retain on both windowed and other keys");
      }
    }
  }

  /** A key that is not MQTT text has an unambiguous escape. */
  private void checkTopicLevels(Slice levels) {
    checkLevelCount(levels);
    if (MqttStrings.hasDisallowedCharacter(levels) && MqttStrings.isLevelSequence(levels)) {
      hasDisallowedTopic = true;
    }
  }

  private void checkRetainedRecord(RecordReader record) {
    if (record.getBatch().isTransactional()) {
      throw createError("a record of a transaction cannot have mqtt.retain");
    }
    if (++retainedRecordCount > MAX_RETAINED_RECORDS_PER_BATCH) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "batch exceeds maxRetainedRecordCount=" + MAX_RETAINED_RECORDS_PER_BATCH);
    }
    int keyShardIndex = Partitioner.selectShard(record.getKey(), shardCount, partitionsByEdgeNode);
    if (keyShardIndex != shardIndex) {
      throw createError(
          "a retained record belongs in partition " + keyShardIndex + ", not " + shardIndex);
    }
  }

  private static void checkLevelCount(Slice topic) {
    int levelCount = 0;
    for (int start = 0; start <= topic.getLength(); start = topic.findByte('/', start) + 1) {
      levelCount++;
    }
    if (levelCount > MAX_TOPIC_LEVELS) {
      throw createError(
          "topic has levelCount=" + levelCount + ", above the limit of " + MAX_TOPIC_LEVELS);
    }
  }

  private static InvalidBatchException createError(String message) {
    return new InvalidBatchException(ProduceError.INVALID_RECORD, message);
  }
}
