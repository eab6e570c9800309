package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.unix.Socket;
import io.onelog.core.os.NativeFunction;
import java.lang.foreign.Linker;
import java.util.List;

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

  private static final NativeFunction GET_DESCRIPTOR_LIMIT =
      new NativeFunction("getdtablesize", List.of());
  private static final NativeFunction FCNTL =
      new NativeFunction(
          "fcntl", List.of(JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));

  private HighDescriptors() {}

  /**
   * Returns {@code socket} under a high descriptor if one is free. The argument may not be used
   * again.
   */
  static Socket moveSocket(Socket socket) {
    int limit = Math.min(GET_DESCRIPTOR_LIMIT.call(), MAX_DESCRIPTOR_LIMIT);
    int duplicate = FCNTL.call(socket.intValue(), F_DUPFD_CLOEXEC, limit - DESCRIPTOR_COUNT);
    if (duplicate < 0) {
      return socket;
    }
    SocketHandle.closeDescriptor(socket);
    return new Socket(duplicate);
  }
}
