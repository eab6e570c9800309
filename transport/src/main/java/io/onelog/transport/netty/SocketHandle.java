package io.onelog.transport.netty;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A non-blocking socket and its level-triggered registration with a loop. */
abstract class SocketHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketHandle.class);
  private static final int UNREGISTERED = 0;

  final NativeEventLoop loop;
  final Socket socket;
  private int interest = UNREGISTERED;

  SocketHandle(NativeEventLoop loop, Socket socket) {
    this.loop = loop;
    this.socket = socket;
  }

  static void closeDescriptor(@Nullable FileDescriptor descriptor) {
    try {
      if (descriptor != null) {
        descriptor.close();
      }
    } catch (IOException e) {
      LOGGER.debug("Closing {} failed; the descriptor is released regardless", descriptor, e);
    }
  }

  /** Called when the socket is ready. If it is neither, it has failed or been reset. */
  abstract void onReady(boolean readable, boolean writable);

  /**
   * Sets the operations to wait for. Errors are reported in any case, but only once while there is
   * no operation to wait for.
   */
  final void setInterest(boolean read, boolean write) {
    int requested =
        Native.EPOLLERR
            | (read ? Native.EPOLLIN : 0)
            | (write ? Native.EPOLLOUT : 0)
            | (read || write ? 0 : Native.EPOLLET);
    if (requested != interest && socket.isOpen()) {
      interest = requested;
      loop.getPoller().setInterest(this, requested);
    }
  }

  /** Ends the registration and leaves the socket open. */
  final void unregister() {
    if (interest != UNREGISTERED) {
      interest = UNREGISTERED;
      loop.getPoller().removeSocket(this);
    }
  }

  final void closeHandle() {
    unregister();
    closeDescriptor(socket);
  }

  final void dispatchEvent(int eventMask) {
    if (interest == UNREGISTERED) {
      return;
    }
    loop.getWorkBudget().reset();
    try {
      onReady((eventMask & Native.EPOLLIN) != 0, (eventMask & Native.EPOLLOUT) != 0);
    } catch (Throwable failure) {
      loop.reportFailure(failure);
    }
  }
}
