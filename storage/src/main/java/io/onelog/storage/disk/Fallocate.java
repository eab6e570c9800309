package io.onelog.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Linux's {@code fallocate}, which the JDK does not expose. */
final class Fallocate {
  private static final int O_WRONLY = 1;

  private Fallocate() {}

  /** Returns whether the first {@code size} bytes of {@code path} now have blocks reserved. */
  static boolean tryAllocate(Path path, long size) throws IOException {
    if (Linker.nativeLinker().defaultLookup().find("fallocate").isEmpty()) {
      return false;
    }
    MethodHandle open = linkFunction("open", ADDRESS, JAVA_INT);
    MethodHandle fallocate = linkFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    MethodHandle close = linkFunction("close", JAVA_INT);
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) open.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
      if (descriptor < 0) {
        return false;
      }
      int result = (int) fallocate.invokeExact(descriptor, 0, 0L, size);
      return (int) close.invokeExact(descriptor) == 0 && result == 0;
    } catch (Throwable e) {
      throw new IOException("fallocate failed for path=" + path + ", size=" + size, e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
