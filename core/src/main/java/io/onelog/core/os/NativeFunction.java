package io.onelog.core.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** A function of the C library that returns {@code int}. Calls box their arguments. */
public final class NativeFunction {
  private final String name;
  private final MethodHandle handle;

  public NativeFunction(String name, List<MemoryLayout> parameters, Linker.Option... options) {
    this.name = name;
    MemoryLayout[] layouts = parameters.toArray(MemoryLayout[]::new);
    handle = createHandle(name, FunctionDescriptor.of(JAVA_INT, layouts), options);
  }

  /** Returns the downcall of a function with any result type. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  public static MethodHandle createHandle(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  /** Returns the downcall. As a {@code static final} constant, it is called without boxing. */
  public MethodHandle getHandle() {
    return handle;
  }

  public int call(Object... arguments) {
    try {
      return (int) handle.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call " + name + " failed", e);
    }
  }
}
