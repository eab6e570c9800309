package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.unix.Socket;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Makes a socket one of the first that Linux closes when this process is killed.
 *
 * <p>The kernel releases a dead process's sockets in descending order of their descriptors, and
 * 12,000 device sockets take 0.2 s. The sockets between nodes are opened early, so peers would
 * learn of the crash last. A descriptor near the descriptor limit reverses that. See
 * journal/14-failover.md.
 */
final class HighDescriptors {
  private static final int F_DUPFD_CLOEXEC = 1030;

  /** Once these descriptors are taken, further sockets keep their own. */
  private static final int DESCRIPTOR_COUNT = 256;

  /** Bounds the kernel's descriptor table at 8 MiB where the limit is practically infinite. */
  private static final int MAX_DESCRIPTOR_LIMIT = 1 << 20;

  private static final MethodHandle GET_DESCRIPTOR_LIMIT =
      linkFunction("getdtablesize", FunctionDescriptor.of(JAVA_INT));
  private static final MethodHandle FCNTL =
      linkFunction(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));

  private HighDescriptors() {}

  /**
   * Returns {@code socket} under a high descriptor if one is free. The argument may not be used
   * again.
   */
  static Socket moveSocket(Socket socket) {
    int limit = Math.min(callFunction(GET_DESCRIPTOR_LIMIT), MAX_DESCRIPTOR_LIMIT);
    int duplicate =
        callFunction(FCNTL, socket.intValue(), F_DUPFD_CLOEXEC, limit - DESCRIPTOR_COUNT);
    if (duplicate < 0) {
      return socket;
    }
    SocketHandle.closeSocket(socket);
    return new Socket(duplicate);
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call " + function + " failed", e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
