package io.onelog.core.net;

import io.onelog.core.Prefetchable;
import java.nio.ByteBuffer;

/** Receives the events of one {@link Connection}. */
public interface ConnectionHandler extends Prefetchable {
  /**
   * Consumes whole frames by advancing the position of {@code data}, which is borrowed and may be
   * direct. Unconsumed bytes are offered again with the next bytes to arrive, so the handler must
   * close the connection when a frame's claimed length exceeds its limit.
   */
  void onData(ByteBuffer data);

  /**
   * Called when a layer, such as TLS, has consumed the socket's bytes, which may have held no data.
   */
  default void onLayerInputConsumed() {}

  /** Returns a positive bound on the next read from the socket, which keeps the other bytes. */
  default int getMaxReadBytes() {
    return Integer.MAX_VALUE;
  }

  /** Called when {@link Connection#getQueuedBytes} has returned to zero. */
  default void onDrained() {}

  /**
   * Called when the heap that holds the unconsumed bytes has changed by {@code deltaBytes}. A close
   * frees that memory without a call.
   */
  default void onInputMemoryChanged(int deltaBytes) {}

  /** Called exactly once, last, whichever side closed the connection. */
  void onClosed();
}
