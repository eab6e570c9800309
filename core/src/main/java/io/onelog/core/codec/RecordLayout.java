package io.onelog.core.codec;

import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the components of one record class. */
final class RecordLayout {
  private record Component(
      Method accessor, ValueCodec codec, boolean nullable, @Nullable AddedIn addedIn) {
    @Nullable Object readValue(WireReader reader) {
      WireReader source =
          addedIn != null && reader.getFormatVersion() < addedIn.formatVersion()
              ? new WireReader(new WireWriter().writeVarint(addedIn.defaultValue()).toByteArray())
              : reader;
      return !nullable || source.readBoolean() ? codec.decoder().apply(source) : null;
    }
  }

  private final Component[] components;
  private final Constructor<?> constructor;

  RecordLayout(Class<?> type) {
    RecordComponent[] declared = type.getRecordComponents();
    components = Stream.of(declared).map(RecordLayout::describeComponent).toArray(Component[]::new);
    try {
      constructor =
          type.getDeclaredConstructor(
              Stream.of(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type.getName() + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  private static Component describeComponent(RecordComponent component) {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    AnnotatedType type = component.getAnnotatedType();
    return new Component(
        accessor,
        ValueCodecs.forType(type),
        type.isAnnotationPresent(Nullable.class),
        component.getAnnotation(AddedIn.class));
  }

  void write(WireWriter writer, Object record) {
    for (Component component : components) {
      Object value;
      try {
        value = component.accessor().invoke(record);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot call " + component.accessor(), e);
      }
      if (component.nullable()) {
        writer.writeBoolean(value != null);
      }
      if (value != null || !component.nullable()) {
        component.codec().encoder().accept(writer, value);
      }
    }
  }

  Object read(WireReader reader) {
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = components[index].readValue(reader);
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new DecodeException("invalid components for " + constructor.getName(), e);
    }
  }
}
