package io.onelog.core.codec;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the codecs that {@link RecordCodec} describes from Java types. */
final class ValueCodecs {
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
    if (rawType.equals(List.class) || rawType.equals(Set.class)) {
      return new CollectionCodec(forType(arguments[0]), rawType.equals(Set.class));
    } else if (rawType.equals(Map.class)) {
      return new MapCodec(forType(arguments[0]), forType(arguments[1]));
    }
    throw new IllegalArgumentException("unsupported component type " + type);
  }

  private static ValueCodec createCodec(Class<?> type) {
    Scalar scalar = Scalar.findScalar(MethodType.methodType(type).unwrap().returnType());
    if (scalar != null) {
      return CodecGenerator.generateScalarCodec(scalar);
    } else if (type.isEnum()) {
      return new EnumCodec(type);
    } else if (type.isRecord()) {
      ValueCodec codec = CodecGenerator.generateRecordCodec(type);
      return type.isAnnotationPresent(Since.class) ? new GatedRecordCodec(type, codec) : codec;
    } else if (type.isSealed()) {
      return new SealedInterfaceCodec(type);
    }
    throw new IllegalArgumentException("unsupported component type " + type);
  }

  private static ClusterVersion getFirstVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? ClusterVersion.OLDEST : since.value();
  }

  /** The codec of a record that is marked with {@link Since}. */
  private static final class GatedRecordCodec extends ValueCodec {
    private final String name;
    private final ClusterVersion firstVersion;
    private final ValueCodec codec;

    GatedRecordCodec(Class<?> type, ValueCodec codec) {
      this.name = type.getSimpleName();
      this.firstVersion = getFirstVersion(type);
      this.codec = codec;
    }

    @Override
    public void write(WireWriter writer, Object value) {
      codec.write(writer.requireVersion(firstVersion, name), value);
    }

    @Override
    public Object read(WireReader reader) {
      if (!reader.getClusterVersion().isAtLeast(firstVersion)) {
        throw new DecodeException(name + " is unknown in " + reader.getClusterVersion());
      }
      return codec.read(reader);
    }
  }

  private static final class EnumCodec extends ValueCodec {
    private final Class<?> type;
    private final Object[] constants;
    private final ClusterVersion[] firstVersions;

    EnumCodec(Class<?> type) {
      this.type = type;
      constants = type.getEnumConstants();
      firstVersions = new ClusterVersion[constants.length];
      for (int index = 0; index < constants.length; index++) {
        try {
          firstVersions[index] =
              getFirstVersion(type.getField(((Enum<?>) constants[index]).name()));
        } catch (NoSuchFieldException e) {
          throw new LinkageError("a constant of " + type.getName() + " has no field", e);
        }
      }
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
    public void write(WireWriter writer, Object value) {
      Enum<?> constant = (Enum<?>) value;
      writer.requireVersion(firstVersions[constant.ordinal()], constant.name());
      writer.writeVarint(constant.ordinal());
    }

    @Override
    public Object read(WireReader reader) {
      int ordinal = reader.readIntVarint();
      if (ordinal < 0
          || ordinal >= constants.length
          || !reader.getClusterVersion().isAtLeast(firstVersions[ordinal])) {
        throw new DecodeException("unknown ordinal=" + ordinal + " of " + type.getName());
      }
      return constants[ordinal];
    }
  }

  private static final class CollectionCodec extends ValueCodec {
    private final ValueCodec elementCodec;
    private final boolean isSet;

    CollectionCodec(ValueCodec elementCodec, boolean isSet) {
      this.elementCodec = elementCodec;
      this.isSet = isSet;
    }

    @Override
    public void write(WireWriter writer, Object value) {
      Collection<?> elements = (Collection<?>) value;
      int count = elements.size();
      writer.writeUnsignedVarint(count);
      if (count > 0) {
        // The collection's class varies, so an iterator would cost two virtual calls per element.
        for (Object element : elements.toArray()) {
          elementCodec.write(writer, element);
        }
      }
    }

    @Override
    public Object read(WireReader reader) {
      int count = reader.readLength();
      if (!isSet && count <= 1) {
        return count == 0 ? List.of() : List.of(elementCodec.read(reader));
      }
      List<Object> elements = new ArrayList<>(count);

      for (int index = 0; index < count; index++) {
        elements.add(elementCodec.read(reader));
      }
      return isSet
          ? Collections.unmodifiableSet(new LinkedHashSet<>(elements))
          : Collections.unmodifiableList(elements);
    }
  }

  private static final class MapCodec extends ValueCodec {
    private final ValueCodec keyCodec;
    private final ValueCodec valueCodec;

    MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
      this.keyCodec = keyCodec;
      this.valueCodec = valueCodec;
    }

    @Override
    public void write(WireWriter writer, Object value) {
      Map<?, ?> map = (Map<?, ?>) value;
      writer.writeUnsignedVarint(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyCodec.write(writer, entry.getKey());
        valueCodec.write(writer, entry.getValue());
      }
    }

    @Override
    public Object read(WireReader reader) {
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int remaining = reader.readLength(); remaining > 0; remaining--) {
        map.put(keyCodec.read(reader), valueCodec.read(reader));
      }
      return Collections.unmodifiableMap(map);
    }
  }

  private static final class SealedInterfaceCodec extends ValueCodec {
    private record Member(int typeId, ValueCodec codec) {}

    private final Class<?> type;
    private final IdentityHashMap<Class<?>, Member> membersByClass = new IdentityHashMap<>();
    private @Nullable ValueCodec[] codecsByTypeId = {};

    SealedInterfaceCodec(Class<?> type) {
      this.type = type;
      for (Class<?> record : listMembers(type).distinct().toList()) {
        Member member = new Member(RecordCodec.getTypeId(record), forClass(record));
        membersByClass.put(record, member);
        codecsByTypeId =
            Arrays.copyOf(codecsByTypeId, Math.max(codecsByTypeId.length, member.typeId() + 1));
        if (codecsByTypeId[member.typeId()] != null) {
          throw new IllegalArgumentException(
              "typeId=" + member.typeId() + " is used twice in " + type.getName());
        }
        codecsByTypeId[member.typeId()] = member.codec();
      }
    }

    @Override
    public void write(WireWriter writer, Object value) {
      Member member = requireNonNull(membersByClass.get(value.getClass()));
      member.codec().write(writer.writeVarint(member.typeId()), value);
    }

    @Override
    public Object read(WireReader reader) {
      int typeId = reader.readIntVarint();
      ValueCodec codec =
          typeId >= 0 && typeId < codecsByTypeId.length ? codecsByTypeId[typeId] : null;
      if (codec == null) {
        throw new DecodeException("unknown typeId=" + typeId + " of " + type.getName());
      }
      return codec.read(reader);
    }
  }

  private static Stream<Class<?>> listMembers(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(ValueCodecs::listMembers);
  }
}
