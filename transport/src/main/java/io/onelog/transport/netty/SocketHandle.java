package io.onelog.transport.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A non-blocking socket and its level-triggered registration with a loop. */
abstract class SocketHandle implements EpollIoHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketHandle.class);

  final NettyEventLoop loop;
  final Socket socket;
  private @Nullable IoRegistration registration;
  private int interest;

  SocketHandle(NettyEventLoop loop, Socket socket) {
    this.loop = loop;
    this.socket = socket;
  }

  static void closeSocket(@Nullable Socket socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      LOGGER.debug("Closing {} failed; the descriptor is released regardless", socket, e);
    }
  }

  /** Called when the socket is ready for {@code operations}, or has failed or been reset. */
  abstract void onReady(EpollIoOps operations);

  /**
   * Sets the operations to wait for. Errors are reported in any case, but only once while there is
   * no operation to wait for.
   */
  final void setInterest(boolean read, boolean write) {
    int requested =
        EpollIoOps.EPOLLERR.value()
            | (read ? EpollIoOps.EPOLLIN.value() : 0)
            | (write ? EpollIoOps.EPOLLOUT.value() : 0)
            | (read || write ? 0 : EpollIoOps.EPOLLET.value());
    if (requested != interest && socket.isOpen()) {
      interest = requested;
      if (registration == null) {
        registration = loop.registerHandle(this);
      }
      registration.submit(EpollIoOps.valueOf(requested));
    }
  }

  /** Ends the registration and leaves the socket open. */
  final void unregister() {
    if (registration != null) {
      registration.cancel();
    }
  }

  final void closeHandle() {
    unregister();
    closeSocket(socket);
  }

  @Override
  public abstract void close();

  @Override
  public final FileDescriptor fd() {
    return socket;
  }

  @Override
  public final void handle(IoRegistration source, IoEvent event) {
    EpollIoOps operations = ((EpollIoEvent) event).ops();
    if (isClientSocket()) {
      loop.getClientSocketScheduler().handleEvent(this, operations);
    } else {
      dispatchEvent(operations);
    }
  }

  /** Returns whether the socket's events may wait for a later cycle. */
  boolean isClientSocket() {
    return false;
  }

  final void dispatchEvent(EpollIoOps operations) {
    loop.startTask();
    try {
      onReady(operations);
    } catch (Throwable failure) {
      loop.reportFailure(failure);
    }
  }
}
