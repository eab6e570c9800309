package io.onelog.kafka.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request in which an array repeats a name or partition very often, before the codec sees
 * it. The codec's hash tables take seconds for a few thousand elements with equal hash codes, and
 * as long for distinct ones that fall into the same slots.
 */
final class RepeatedKeyCheck {
  private static final int MAX_EQUAL_KEYS = 256;
  private static final int MAX_EQUAL_PAIRS = MAX_EQUAL_KEYS * (MAX_EQUAL_KEYS - 1) / 2;
  private static final int INTEGERS_PER_FETCH_PARTITION = 4;

  private static final int MIN_CHECKED_ARRAY_LENGTH = 64;

  /** About that of 840 equal keys. */
  private static final long MAX_REHASH_COST = 300_000_000;

  /** The codec sizes a request's table for at most this many elements, and then grows it. */
  private static final int MAX_PREALLOCATED_ELEMENT_COUNT = 1000;

  /** The size with which the table of a response starts. */
  private static final int DEFAULT_SLOT_COUNT = 5;

  /** The results for unknown topic ids have equal keys, which takes quadratic time. */
  private static final int MAX_TOPIC_COUNT = 10_000;

  /** The requests of which the codec decodes an array into a hash table. */
  private static final Set<ApiKeys> HASHED_REQUEST_APIS =
      Set.of(
          ApiKeys.PRODUCE,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.DESCRIBE_LOG_DIRS,
          ApiKeys.ELECT_LEADERS,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.ALTER_REPLICA_LOG_DIRS,
          ApiKeys.JOIN_GROUP,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH);

  /** The requests whose response has a hash table of the same keys. */
  private static final Set<ApiKeys> HASHED_RESPONSE_APIS =
      Set.of(
          ApiKeys.PRODUCE,
          ApiKeys.METADATA,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.DELETE_GROUPS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH);

  private final ApiKeys api;
  private final ByteBuffer body;
  private final ByteBufferAccessor varints;
  private int remainingElementCount;
  private int equalPairCount;
  private long rehashCost;

  private RepeatedKeyCheck(ApiKeys api, ByteBuffer body, int maxElementCount) {
    this.api = api;
    this.body = body;
    this.varints = new ByteBufferAccessor(body);
    this.remainingElementCount = maxElementCount;
  }

  /**
   * Returns the number of strings, UUIDs and 32-bit integers up to which a request needs no check.
   */
  static int getMaxUncheckedKeyCount(ApiKeys api) {
    return api == ApiKeys.FETCH ? INTEGERS_PER_FETCH_PARTITION * MAX_EQUAL_KEYS : MAX_EQUAL_KEYS;
  }

  /** Throws a {@link RuntimeException} if {@code body} exceeds a limit or is malformed. */
  static void checkRequest(ApiKeys api, short version, ByteBuffer body, int maxElementCount) {
    // These use no hash table. LeaveGroup names each static member with an empty member id, and
    // CreateAcls repeats a topic for each of its principals.
    if (api != ApiKeys.LEAVE_GROUP && api != ApiKeys.CREATE_ACLS) {
      new RepeatedKeyCheck(api, body.duplicate(), maxElementCount)
          .readKey(api.messageType.requestSchemas()[version]);
    }
  }

  /**
   * Reads one value, and returns its key, or for a structure the hash code that the codec gives it.
   */
  private @Nullable Object readKey(Type type) {
    if (type instanceof Schema schema) {
      Object firstKey = null;
      int hash = 0;
      for (BoundField field : schema.fields()) {
        Object key = readKey(field.def.type);
        if (key instanceof Byte) {
          hash = 31 * hash + key.hashCode();
        } else if (key != null && firstKey == null) {
          firstKey = key;
          hash = 31 * hash + key.hashCode();
        }
      }
      // The key of a produced topic ends with its id, which is zero beside a name.
      int factor = api == ApiKeys.PRODUCE && firstKey instanceof String ? 31 : 1;
      return firstKey == null ? null : factor * hash;
    } else if (type.isArray()) {
      int length =
          type instanceof CompactArrayOf ? varints.readUnsignedVarint() - 1 : body.getInt();
      readElements(type.arrayElementType().orElseThrow(), countElements(length));
      return null;
    } else if (type instanceof TaggedFields) {
      for (int count = countElements(varints.readUnsignedVarint()); count > 0; count--) {
        varints.readUnsignedVarint();
        varints.readByteBuffer(varints.readUnsignedVarint());
      }
      return null;
    }
    Object value = type.read(body);
    return isKey(value) ? value : null;
  }

  /**
   * Metadata by topic id leaves every name empty. A Fetch repeats a topic for each run of its
   * partitions. Neither array is decoded into a hash table.
   */
  private boolean isKey(@Nullable Object value) {
    return value instanceof Integer
        || (value instanceof Byte
            && (api == ApiKeys.ALTER_CONFIGS || api == ApiKeys.INCREMENTAL_ALTER_CONFIGS))
        || (value instanceof String && api != ApiKeys.FETCH)
        || (value instanceof Uuid && api == ApiKeys.METADATA && !value.equals(Uuid.ZERO_UUID));
  }

  private int countElements(int length) {
    remainingElementCount -= Math.max(0, length);
    if (remainingElementCount < 0) {
      throw new IllegalArgumentException("the request's elements exceed maxRequestFields");
    }
    return length;
  }

  private void readElements(Type elementType, int length) {
    if (length > MAX_TOPIC_COUNT && (api == ApiKeys.METADATA || api == ApiKeys.DELETE_TOPICS)) {
      throw new IllegalArgumentException("the request exceeds maxTopicCount=" + MAX_TOPIC_COUNT);
    }
    Int2IntCounterMap countsByHash =
        length < MIN_CHECKED_ARRAY_LENGTH ? null : new Int2IntCounterMap(0);
    IntArrayList hashes = new IntArrayList();
    for (int index = 0; index < length; index++) {
      Object key = readKey(elementType);
      if (countsByHash != null && key != null) {
        hashes.addInt(key.hashCode());
        equalPairCount += countsByHash.getAndIncrement(key.hashCode());
        if (equalPairCount > MAX_EQUAL_PAIRS) {
          throw new IllegalArgumentException(
              "repeated names or partitions exceed maxEqualPairs=" + MAX_EQUAL_PAIRS);
        }
      }
    }
    if (!hashes.isEmpty() && HASHED_REQUEST_APIS.contains(api)) {
      chargeResizes(hashes.toIntArray(), 2 * Math.min(length, MAX_PREALLOCATED_ELEMENT_COUNT) + 1);
    }
    if (!hashes.isEmpty() && HASHED_RESPONSE_APIS.contains(api)) {
      chargeResizes(hashes.toIntArray(), DEFAULT_SLOT_COUNT);
    }
  }

  /** The codec resizes a table of n slots to 2n + 1 when it is half full. */
  private void chargeResizes(int[] hashes, int initialSlotCount) {
    for (int slotCount = initialSlotCount;
        slotCount / 2 <= hashes.length;
        slotCount = 2 * slotCount + 1) {
      chargeRehashCost(Arrays.copyOf(hashes, slotCount / 2), slotCount);
    }
  }

  /**
   * The codec probes linearly. Each removal in a resize inserts the rest of its cluster again, so a
   * cluster costs its length times its probes.
   */
  private void chargeRehashCost(int[] hashes, int slotCount) {
    int[] slots =
        Arrays.stream(hashes)
            .map(hash -> (hash & Integer.MAX_VALUE) % slotCount)
            .sorted()
            .toArray();
    int nextFreeSlot = 0;
    long clusterLength = 0;
    long probeCount = 0;
    for (int slot : slots) {
      if (slot > nextFreeSlot) {
        rehashCost += clusterLength * probeCount;
        clusterLength = 0;
        probeCount = 0;
        nextFreeSlot = slot;
      }
      clusterLength++;
      probeCount += nextFreeSlot++ - slot;
    }
    rehashCost += clusterLength * probeCount;
    if (rehashCost > MAX_REHASH_COST) {
      throw new IllegalArgumentException(
          "colliding names or partitions exceed maxRehashCost=" + MAX_REHASH_COST);
    }
  }
}
