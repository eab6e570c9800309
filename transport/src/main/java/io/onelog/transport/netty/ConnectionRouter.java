package io.onelog.transport.netty;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each connection of a port that several loops share to the loop that its first bytes select.
 * The selection is only a preference: the accepting loop keeps a connection that is slow, stale or
 * unrecognized, or whose preferred loop is near one of its limits. Thread-safe.
 */
public final class ConnectionRouter {
  /** A result of the selector. */
  public static final int NO_LOOP = -1;

  private final ToIntFunction<ByteBuffer> selector;
  private final AtomicReferenceArray<@Nullable RoutingAcceptor> acceptors;

  /**
   * Creates the router of one port.
   *
   * @param selector maps a prefix of the input to an index below {@code loopCount}, on any loop
   */
  public ConnectionRouter(int loopCount, ToIntFunction<ByteBuffer> selector) {
    this.selector = selector;
    acceptors = new AtomicReferenceArray<>(loopCount);
  }

  void setAcceptor(int loopIndex, @Nullable RoutingAcceptor acceptor) {
    acceptors.set(loopIndex, acceptor);
  }

  @Nullable RoutingAcceptor selectAcceptor(ByteBuffer input) {
    int loopIndex = selector.applyAsInt(input);
    return loopIndex == NO_LOOP ? null : acceptors.get(loopIndex);
  }
}
