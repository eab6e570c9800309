package io.onelog.kafka.protocol;

import java.nio.ByteBuffer;
import org.agrona.collections.Int2IntCounterMap;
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
 * it. The codec's hash tables take seconds for a few thousand elements with equal hash codes.
 */
final class RepeatedKeyCheck {
  private static final int MAX_EQUAL_KEYS = 256;
  private static final int MAX_EQUAL_PAIRS = MAX_EQUAL_KEYS * (MAX_EQUAL_KEYS - 1) / 2;
  private static final int INTEGERS_PER_FETCH_PARTITION = 4;

  private static final int MIN_CHECKED_ARRAY_LENGTH = 64;

  private final ApiKeys api;
  private final ByteBuffer body;
  private final ByteBufferAccessor varints;
  private int remainingElementCount;
  private int equalPairCount;

  private RepeatedKeyCheck(ApiKeys api, ByteBuffer body, int maxElementCount) {
    this.api = api;
    this.body = body;
    this.varints = new ByteBufferAccessor(body);
    this.remainingElementCount = maxElementCount;
  }

  /** Returns the number of strings and 32-bit integers up to which a request needs no check. */
  static int getMaxUncheckedKeyCount(ApiKeys api) {
    return api == ApiKeys.FETCH ? INTEGERS_PER_FETCH_PARTITION * MAX_EQUAL_KEYS : MAX_EQUAL_KEYS;
  }

  /** Throws a {@link RuntimeException} if {@code body} exceeds a limit or is malformed. */
  static void checkRequest(ApiKeys api, short version, ByteBuffer body, int maxElementCount) {
    // LeaveGroup uses no hash table, and names each static member with an empty member id.
    if (api != ApiKeys.LEAVE_GROUP) {
      new RepeatedKeyCheck(api, body.duplicate(), maxElementCount)
          .readKey(api.messageType.requestSchemas()[version]);
    }
  }

  /** Reads one value, and returns its first key outside nested arrays. */
  private @Nullable Object readKey(Type type) {
    if (type instanceof Schema schema) {
      Object firstKey = null;
      for (BoundField field : schema.fields()) {
        Object key = readKey(field.def.type);
        firstKey = firstKey == null ? key : firstKey;
      }
      return firstKey;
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
    Int2IntCounterMap countsByHash =
        length < MIN_CHECKED_ARRAY_LENGTH ? null : new Int2IntCounterMap(0);
    for (int index = 0; index < length; index++) {
      Object key = readKey(elementType);
      if (countsByHash != null && key != null) {
        equalPairCount += countsByHash.getAndIncrement(key.hashCode());
        if (equalPairCount > MAX_EQUAL_PAIRS) {
          throw new IllegalArgumentException(
              "repeated names or partitions exceed maxEqualPairs=" + MAX_EQUAL_PAIRS);
        }
      }
    }
  }
}
