package io.onelog.core.codec;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the codecs that {@link RecordCodec} describes from Java types. */
final class ValueCodecs {
  private static final Map<Class<?>, ValueCodec> SCALARS =
      Map.of(
          Boolean.class,
              ValueCodec.of(Boolean.class, WireWriter::writeBoolean, WireReader::readBoolean),
          Byte.class,
              ValueCodec.of(
                  Byte.class, (writer, value) -> writer.writeByte(value), WireReader::readByte),
          Short.class,
              ValueCodec.of(
                  Short.class,
                  (writer, value) -> writer.writeVarint(value),
                  reader -> (short) reader.readVarint()),
          Integer.class,
              ValueCodec.of(
                  Integer.class,
                  (writer, value) -> writer.writeVarint(value),
                  WireReader::readIntVarint),
          Long.class, ValueCodec.of(Long.class, WireWriter::writeVarint, WireReader::readVarint),
          Double.class,
              ValueCodec.of(
                  Double.class,
                  (writer, value) -> writer.writeLong(Double.doubleToLongBits(value)),
                  reader -> Double.longBitsToDouble(reader.readLong())),
          String.class,
              ValueCodec.of(String.class, WireWriter::writeString, WireReader::readString),
          byte[].class, ValueCodec.of(byte[].class, WireWriter::writeBytes, WireReader::readBytes),
          ByteBuffer.class,
              ValueCodec.of(ByteBuffer.class, WireWriter::writeBytes, WireReader::readSlice),
          UUID.class,
              ValueCodec.of(
                  UUID.class,
                  (writer, value) ->
                      writer
                          .writeLong(value.getMostSignificantBits())
                          .writeLong(value.getLeastSignificantBits()),
                  reader -> new UUID(reader.readLong(), reader.readLong())));

  private static final ClassValue<ValueCodec> CACHE =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private ValueCodecs() {}

  static ValueCodec forClass(Class<?> type) {
    return CACHE.get(type);
  }

  static ValueCodec forType(AnnotatedType type) {
    if (!(type instanceof AnnotatedParameterizedType generic)) {
      return forClass((Class<?>) type.getType());
    }
    Object rawType = ((java.lang.reflect.ParameterizedType) type.getType()).getRawType();
    AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
    if (rawType.equals(List.class)) {
      return forCollection(forType(arguments[0]), Collections::unmodifiableList);
    } else if (rawType.equals(Set.class)) {
      return forCollection(
          forType(arguments[0]), list -> Collections.unmodifiableSet(new LinkedHashSet<>(list)));
    } else if (rawType.equals(Map.class)) {
      return forMap(forType(arguments[0]), forType(arguments[1]));
    }
    throw new IllegalArgumentException("unsupported component type " + type);
  }

  private static ValueCodec createCodec(Class<?> type) {
    ValueCodec scalar = SCALARS.get(MethodType.methodType(type).wrap().returnType());
    if (scalar != null) {
      return scalar;
    } else if (type == int[].class) {
      return ValueCodec.of(int[].class, ValueCodecs::writeInts, ValueCodecs::readInts);
    } else if (type == long[].class) {
      return ValueCodec.of(long[].class, ValueCodecs::writeLongs, ValueCodecs::readLongs);
    } else if (type.isEnum()) {
      return forEnum(type);
    } else if (type.isRecord()) {
      RecordLayout layout = new RecordLayout(type);
      return new ValueCodec(layout::write, layout::read);
    } else if (type.isSealed()) {
      return forSealedInterface(type);
    }
    throw new IllegalArgumentException("unsupported component type " + type);
  }

  private static void writeInts(WireWriter writer, int[] values) {
    writer.writeUnsignedVarint(values.length);
    for (int value : values) {
      writer.writeVarint(value);
    }
  }

  private static int[] readInts(WireReader reader) {
    int[] values = new int[reader.readLength()];
    Arrays.setAll(values, _ -> reader.readIntVarint());
    return values;
  }

  private static void writeLongs(WireWriter writer, long[] values) {
    writer.writeUnsignedVarint(values.length);
    for (long value : values) {
      writer.writeVarint(value);
    }
  }

  private static long[] readLongs(WireReader reader) {
    long[] values = new long[reader.readLength()];
    Arrays.setAll(values, _ -> reader.readVarint());
    return values;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
  private static ValueCodec forEnum(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return new ValueCodec(
        (writer, value) -> writer.writeVarint(((Enum<?>) value).ordinal()),
        reader -> {
          int ordinal = reader.readIntVarint();
          if (ordinal < 0 || ordinal >= constants.length) {
            throw new DecodeException("unknown ordinal=" + ordinal + " of " + type.getName());
          }
          return constants[ordinal];
        });
  }

  private static ValueCodec forCollection(
      ValueCodec element, Function<List<Object>, Object> finisher) {
    return new ValueCodec(
        (writer, value) -> {
          Collection<?> elements = (Collection<?>) value;
          writer.writeUnsignedVarint(elements.size());
          elements.forEach(item -> element.encoder().accept(writer, item));
        },
        reader -> {
          int count = reader.readLength();
          List<Object> elements = new ArrayList<>(count);
          for (int index = 0; index < count; index++) {
            elements.add(element.decoder().apply(reader));
          }
          return finisher.apply(elements);
        });
  }

  private static ValueCodec forMap(ValueCodec keyCodec, ValueCodec valueCodec) {
    return new ValueCodec(
        (writer, value) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          writer.writeUnsignedVarint(map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            keyCodec.encoder().accept(writer, entry.getKey());
            valueCodec.encoder().accept(writer, entry.getValue());
          }
        },
        reader -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            map.put(keyCodec.decoder().apply(reader), valueCodec.decoder().apply(reader));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static ValueCodec forSealedInterface(Class<?> type) {
    Map<Integer, ValueCodec> codecsByTypeId = new HashMap<>();
    Map<Class<?>, Integer> typeIdsByClass = new HashMap<>();
    for (Class<?> member : listMembers(type).distinct().toList()) {
      int typeId = RecordCodec.getTypeId(member);
      typeIdsByClass.put(member, typeId);
      if (codecsByTypeId.put(typeId, forClass(member)) != null) {
        throw new IllegalArgumentException(
            "typeId=" + typeId + " is used twice in " + type.getName());
      }
    }
    return new ValueCodec(
        (writer, value) -> {
          writer.writeVarint(requireNonNull(typeIdsByClass.get(value.getClass())));
          forClass(value.getClass()).encoder().accept(writer, value);
        },
        reader -> {
          int typeId = reader.readIntVarint();
          ValueCodec codec = codecsByTypeId.get(typeId);
          if (codec == null) {
            throw new DecodeException("unknown typeId=" + typeId + " of " + type.getName());
          }
          return codec.decoder().apply(reader);
        });
  }

  private static Stream<Class<?>> listMembers(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(ValueCodecs::listMembers);
  }
}
