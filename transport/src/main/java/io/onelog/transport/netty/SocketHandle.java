package io.onelog.transport.netty;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.onelog.core.Prefetchable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A non-blocking socket and its registration with a loop. */
abstract class SocketHandle implements Prefetchable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketHandle.class);
  private static final int UNREGISTERED = 0;
  private static final int EPOLLPRI = 0x2;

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

  /**
   * Called when the socket is ready. If it is neither {@code readable} nor {@code writable}, it has
   * failed or been reset.
   *
   * @param exceptional whether the input holds a FIN, an error or urgent data, at which a read
   *     stops
   */
  abstract void onReady(boolean readable, boolean writable, boolean exceptional);

  /**
   * Returns whether input may be reported only once, which saves the kernel a second poll of the
   * socket. If so, {@link #onReady} must read all of it or call {@link #rearmEvents}.
   */
  boolean isEdgeTriggered() {
    return false;
  }

  /**
   * Sets the operations to wait for. Errors are reported in any case, but only once while there is
   * no operation to wait for.
   */
  final void setInterest(boolean read, boolean write) {
    int requested =
        Native.EPOLLERR
            | (read ? Native.EPOLLIN | Native.EPOLLRDHUP | EPOLLPRI : 0)
            | (write ? Native.EPOLLOUT : 0)
            | (write || (read && !isEdgeTriggered()) ? 0 : Native.EPOLLET);
    if (requested != interest && socket.isOpen()) {
      interest = requested;
      loop.getPoller().setInterest(this, requested);
    }
  }

  /** Makes the next poll report the socket if it is still ready. */
  final void rearmEvents() {
    if (interest != UNREGISTERED) {
      loop.getPoller().setInterest(this, interest);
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
      onReady(
          (eventMask & Native.EPOLLIN) != 0,
          (eventMask & Native.EPOLLOUT) != 0,
          (eventMask & ~(Native.EPOLLIN | Native.EPOLLOUT)) != 0);
    } catch (Throwable failure) {
      loop.reportFailure(failure);
    }
  }
}
