package io.onelog.transport.netty;

import io.netty.channel.unix.Socket;
import io.onelog.core.net.Listener;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket. */
final class SocketListener extends SocketHandle implements Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketListener.class);
  private static final int MAX_ACCEPTS_PER_CYCLE = 128;
  private static final Duration ACCEPT_FAILURE_BACKOFF = Duration.ofSeconds(1);
  private static final int ENCODED_ADDRESS_BYTES = 26;

  private final Consumer<Socket> onAccepted;
  private final byte[] peerAddress = new byte[ENCODED_ADDRESS_BYTES];

  SocketListener(NativeEventLoop loop, Socket socket, Consumer<Socket> onAccepted) {
    super(loop, socket);
    this.onAccepted = onAccepted;
    setInterest(true, false);
  }

  @Override
  void onReady(boolean readable, boolean writable, boolean exceptional) {
    acceptSockets(MAX_ACCEPTS_PER_CYCLE, onAccepted);
  }

  @Override
  public void discardBacklog() {
    acceptSockets(NettyNetwork.BACKLOG, SocketHandle::closeDescriptor);
  }

  private void acceptSockets(int maxCount, Consumer<Socket> consumer) {
    try {
      for (int count = 0; count < maxCount && socket.isOpen(); count++) {
        int descriptor = socket.accept(peerAddress);
        if (descriptor < 0) {
          return;
        }
        consumer.accept(new Socket(descriptor));
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot accept on {}; retrying in {}: {}",
          socket.localAddress(),
          ACCEPT_FAILURE_BACKOFF,
          e.getMessage());
      setInterest(false, false);
      loop.schedule(ACCEPT_FAILURE_BACKOFF, () -> setInterest(true, false));
    }
  }

  @Override
  public void close() {
    closeHandle();
  }
}
