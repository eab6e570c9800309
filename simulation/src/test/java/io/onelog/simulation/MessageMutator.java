package io.onelog.simulation;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import io.onelog.stream.protocol.WriteRequest;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** Generates records with boundary values, and replaces single fields of existing ones. */
final class MessageMutator {
  private static final long[] BOUNDARY_VALUES = {
    0,
    1,
    2,
    -1,
    -2,
    65_536,
    1L << 40,
    -(1L << 40),
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };
  private static final List<String> STRINGS =
      List.of("", "a", "#", "a/#/b", "+", "$share/", "$share/g/a", "\0", "x".repeat(70_000));
  private static final int MAX_MUTATED_BYTE_INDEX = 96;
  private static final String CONNECTION_ID = "connectionId";

  private final Random random;

  /** The ids and sequences of the mutated message, with which a generated part finds state. */
  private final List<Long> observedNumbers = new ArrayList<>();

  private long observedConnectionId;
  private boolean isWriteRequest;

  MessageMutator(Random random) {
    this.random = random;
  }

  Object mutateMessage(Object message) throws ReflectiveOperationException {
    observedNumbers.clear();
    isWriteRequest = message instanceof WriteRequest;
    return mutateValue(message.getClass(), message);
  }

  private Object mutateValue(Type type, Object value) throws ReflectiveOperationException {
    if (value instanceof Record && value.getClass().getRecordComponents().length > 0) {
      Object[] fields = readFields(value);
      if (type != value.getClass() && random.nextInt(3) == 0) {
        return generateValue(type);
      }
      RecordComponent[] components = value.getClass().getRecordComponents();
      int index = random.nextInt(fields.length);
      for (int count = 0; count < 3 && components[index].getType().isPrimitive(); count++) {
        index = random.nextInt(fields.length);
      }
      fields[index] = mutateValue(components[index].getGenericType(), fields[index]);
      return createRecord(value.getClass(), fields);
    }
    if (value instanceof List<?> list && !list.isEmpty()) {
      List<Object> elements = new ArrayList<>(list);
      int index = random.nextInt(list.size());
      Object mutated = mutateValue(getTypeArgument(type, 0), list.get(index));
      if (random.nextBoolean()) {
        elements.set(index, mutated);
      } else {
        elements.add(index + 1, mutated);
      }
      return elements;
    }
    return mutateLeaf(type, value);
  }

  private Object mutateLeaf(Type type, Object value) throws ReflectiveOperationException {
    if (value instanceof long[] numbers && numbers.length > 0 && random.nextBoolean()) {
      long[] mutated = numbers.clone();
      mutated[random.nextInt(numbers.length)] = generateNumber();
      return mutated;
    }
    if (value instanceof int[] numbers && numbers.length > 0 && random.nextBoolean()) {
      int[] mutated = numbers.clone();
      mutated[random.nextInt(numbers.length)] = (int) generateNumber();
      return mutated;
    }
    if (value instanceof ByteBuffer bytes && isWriteRequest && random.nextBoolean()) {
      return replaceOperations(bytes);
    }
    return value instanceof ByteBuffer bytes && bytes.hasRemaining()
        ? mutateBytes(bytes)
        : generateValue(type);
  }

  /** Returns the first of {@code batches} with a generated operation in place of its own. */
  private ByteBuffer replaceOperations(ByteBuffer batches) {
    ByteBuffer input = batches.slice();
    ShardBatch batch = new ShardBatch().wrap(input);
    if (!batch.readNext() || !batch.hasOperation()) {
      return batches;
    }
    int oldLength = batch.getSizeBytes() - input.position();
    int headerLength = input.position() - new WireWriter().writeUnsignedVarint(oldLength).getSize();
    WriteOperation original = batch.readOperation();
    WriteOperationType type = selectElement(List.of(WriteOperationType.values()));
    int packetId = (int) generateOrKeep(original.getPacketId());
    WireWriter operation = new WireWriter();
    WriteOperation.writeHeader(
        operation,
        type,
        generateOrKeep(original.getSessionId()),
        generateOrKeep(original.getConnectionEpoch()),
        packetId);
    if (packetId != 0 && (type.isPublish() || type == WriteOperationType.PROBE)) {
      operation.writeLong(generateNumber()).writeByte(random.nextInt(2));
    }
    if (type.hasRecord()) {
      operation
          .writeLong(generateOrKeep(original.getClientKey()))
          .writeLong(generateOrKeep(original.getKeySuffix()))
          .writeUnsignedVarint(generateOrKeep(0));
      int start =
          WriteOperation.startBody(operation, generateOrKeep(original.getMonotonicMillis()));
      if (original.getType().hasRecord()) {
        int length = original.getBody().getLength();
        for (int index = input.position() - length; index < input.position(); index++) {
          operation.writeByte(input.get(index));
        }
      }
      WriteOperation.finishBody(operation, start);
    }
    byte[] length = new WireWriter().writeUnsignedVarint(operation.getSize()).toByteArray();
    return ByteBuffer.allocate(headerLength + length.length + operation.getSize())
        .put(input.slice(0, headerLength))
        .put(length)
        .put(operation.toByteArray())
        .flip();
  }

  private long generateOrKeep(long value) {
    return random.nextInt(3) == 0 ? generateNumber() : value;
  }

  /** Replaces a byte, or the varint that starts at it. */
  private ByteBuffer mutateBytes(ByteBuffer original) {
    byte[] bytes = new byte[original.remaining()];
    original.duplicate().get(bytes);
    int start = random.nextInt(Math.min(bytes.length, MAX_MUTATED_BYTE_INDEX));
    if (random.nextBoolean()) {
      bytes[start] = (byte) (random.nextBoolean() ? random.nextInt(8) : random.nextInt(256));
      return ByteBuffer.wrap(bytes);
    }
    int end = start + 1;
    while (end < bytes.length && bytes[end - 1] < 0) {
      end++;
    }
    byte[] varint = new WireWriter().writeUnsignedVarint(generateNumber()).toByteArray();
    return ByteBuffer.allocate(bytes.length - (end - start) + varint.length)
        .put(bytes, 0, start)
        .put(varint)
        .put(bytes, end, bytes.length - end)
        .flip();
  }

  Object generateValue(Type type) throws ReflectiveOperationException {
    Class<?> rawType =
        (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    if (rawType.isRecord()) {
      RecordComponent[] components = rawType.getRecordComponents();
      Object[] fields = new Object[components.length];
      for (int index = 0; index < fields.length; index++) {
        fields[index] =
            components[index].getName().equals(CONNECTION_ID) && random.nextInt(8) > 0
                ? (Object) observedConnectionId
                : generateValue(components[index].getGenericType());
      }
      return createRecord(rawType, fields);
    }
    if (rawType.isEnum()) {
      return selectElement(Arrays.asList(rawType.getEnumConstants()));
    }
    if (rawType.isArray()) {
      Object array = Array.newInstance(rawType.getComponentType(), random.nextInt(3));
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, generateValue(rawType.getComponentType()));
      }
      return array;
    }
    return switch (rawType.getSimpleName()) {
      case "long", "Long" -> (Object) generateNumber();
      case "int", "Integer" -> (Object) (int) generateNumber();
      case "short" -> (Object) (short) generateNumber();
      case "byte" -> (Object) (byte) generateNumber();
      case "double", "Double" -> (Object) ((double) generateNumber() / random.nextInt(2));
      case "boolean", "Boolean" -> (Object) random.nextBoolean();
      case "String" -> selectElement(STRINGS);
      case "ByteBuffer" -> ByteBuffer.wrap((byte[]) generateValue(byte[].class));
      case "List" -> generateList(getTypeArgument(type, 0));
      case "Set" -> new LinkedHashSet<>(generateList(getTypeArgument(type, 0)));
      case "UUID" -> new UUID(generateNumber(), generateNumber());
      case "Map" -> generateMap(type);
      default -> generateValue(selectElement(Arrays.asList(rawType.getPermittedSubclasses())));
    };
  }

  private List<Object> generateList(Type elementType) throws ReflectiveOperationException {
    List<Object> elements = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      elements.add(generateValue(elementType));
    }
    return elements;
  }

  private Map<Object, Object> generateMap(Type type) throws ReflectiveOperationException {
    Map<Object, Object> entries = new LinkedHashMap<>();
    for (Object key : generateList(getTypeArgument(type, 0))) {
      entries.put(key, generateValue(getTypeArgument(type, 1)));
    }
    return entries;
  }

  private long generateNumber() {
    return !observedNumbers.isEmpty() && random.nextInt(3) == 0
        ? selectElement(observedNumbers)
        : BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Object[] readFields(Object value) throws ReflectiveOperationException {
    RecordComponent[] components = value.getClass().getRecordComponents();
    Object[] fields = new Object[components.length];
    for (int index = 0; index < fields.length; index++) {
      components[index].getAccessor().setAccessible(true);
      fields[index] = components[index].getAccessor().invoke(value);
      if (fields[index] instanceof Long number) {
        observedNumbers.add(number);
        if (components[index].getName().equals(CONNECTION_ID)) {
          observedConnectionId = number;
        }
      }
    }
    return fields;
  }

  private static Object createRecord(Class<?> type, Object[] fields)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(fields);
  }

  private static Type getTypeArgument(Type type, int index) {
    return ((ParameterizedType) type).getActualTypeArguments()[index];
  }
}
