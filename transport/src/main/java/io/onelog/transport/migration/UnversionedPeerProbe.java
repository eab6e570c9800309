package io.onelog.transport.migration;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Finds out whether a cluster still runs the last build without cluster versions. That build closes
 * a connection with a newer handshake without an answer, so the probe sends the old handshake.
 */
public final class UnversionedPeerProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int HELLO_TYPE = 1;
  private static final int SELECT_TYPE = 2;
  private static final int PING_TYPE = 3;

  /** A connection on the bulk lane does not make the peer consider this node alive. */
  private static final int BULK_LANE = 1;

  private final Consumer<OptionalInt> callback;
  private int pendingCount;
  private boolean isComplete;

  private UnversionedPeerProbe(int peerCount, Consumer<OptionalInt> callback) {
    this.pendingCount = peerCount;
    this.callback = callback;
  }

  /** Gives {@code callback} one of {@code peers} that runs that build, or none. */
  public static void findUnversionedPeer(
      EventLoop loop,
      Network network,
      int nodeId,
      int shardLoopCount,
      Map<Integer, HostPort> peers,
      Consumer<OptionalInt> callback) {
    UnversionedPeerProbe probe = new UnversionedPeerProbe(peers.size(), callback);
    loop.schedule(
        peers.isEmpty() ? Duration.ZERO : TIMEOUT, () -> probe.complete(OptionalInt.empty()));
    peers.forEach(
        (peerId, address) ->
            network.connect(
                address,
                connection -> {
                  connection.write(encodeHello(nodeId, peerId, shardLoopCount));
                  connection.write(encodeSelect(loop.getRandom().nextLong()));
                  loop.schedule(TIMEOUT, connection::abort);
                  return probe.new AnswerHandler(peerId, connection);
                },
                _ -> probe.onPeerFinished()));
  }

  private static ByteBuffer encodeHello(int nodeId, int peerId, int shardLoopCount) {
    WireWriter body = new WireWriter();
    UnversionedHello.CODEC.write(
        body, new UnversionedHello(UnversionedHello.LAST_MAGIC, nodeId, peerId, BULK_LANE, false));
    return encodeFrame(HELLO_TYPE, body.writeVarint(shardLoopCount));
  }

  private static ByteBuffer encodeSelect(long bootId) {
    return encodeFrame(SELECT_TYPE, new WireWriter().writeVarint(bootId).writeVarint(1));
  }

  private static ByteBuffer encodeFrame(int typeId, WireWriter body) {
    WireWriter frame = new WireWriter().writeInt(3 * Short.BYTES + body.getSize());
    return frame.writeShort(typeId).writeShort(0).writeShort(0).writeRaw(body.getView()).getView();
  }

  private void onPeerFinished() {
    if (--pendingCount == 0) {
      complete(OptionalInt.empty());
    }
  }

  private void complete(OptionalInt peerId) {
    if (!isComplete) {
      isComplete = true;
      callback.accept(peerId);
    }
  }

  /** Only the old build accepts the handshake, which it shows by selecting the connection. */
  private final class AnswerHandler implements ConnectionHandler {
    private final int peerId;
    private final Connection connection;

    AnswerHandler(int peerId, Connection connection) {
      this.peerId = peerId;
      this.connection = connection;
    }

    @Override
    public void onData(ByteBuffer data) {
      while (data.remaining() >= Integer.BYTES + 3 * Short.BYTES) {
        WireReader header = new WireReader(data);
        header.skip(Integer.BYTES);
        int typeId = header.readUnsignedShort();
        header.skip(2 * Short.BYTES);
        if (typeId == SELECT_TYPE) {
          complete(OptionalInt.of(peerId));
        }
        if (typeId != PING_TYPE) {
          connection.abort();
          return;
        }
      }
    }

    @Override
    public void onClosed() {
      onPeerFinished();
    }
  }
}
