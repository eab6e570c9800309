package io.onelog.core;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The objects that all loops of one node share, at most one of each class. Thread-safe. */
public final class SharedObjects {
  private final Map<Class<?>, Object> objectsByType = new HashMap<>();

  synchronized <T> T getOrCreate(Class<T> type, Supplier<T> factory) {
    return type.cast(objectsByType.computeIfAbsent(type, _ -> factory.get()));
  }
}
