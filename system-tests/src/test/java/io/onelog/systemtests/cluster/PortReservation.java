package io.onelog.systemtests.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;

/**
 * A {@code --port-offset} that no other test uses. It is held by listening on the port of the
 * offset itself, so it excludes other JVMs and ends with this one.
 */
public record PortReservation(int offset, ServerSocket lock) implements AutoCloseable {
  private static final List<Integer> BASE_PORTS = List.of(1883, 7070, 8080);
  private static final int KAFKA_BASE_PORT = 9092;

  // The last two digits of the base ports keep clusters of up to 10 nodes disjoint from each other
  // and from the ports that follow a lock. All are below Linux's ephemeral range.
  private static final int FIRST_OFFSET = 14_000;
  private static final int LAST_OFFSET = 20_000;
  private static final int OFFSET_STEP = 100;

  /** Reserves the ports of {@code nodeCount} nodes. */
  public static PortReservation acquire(int nodeCount) throws IOException {
    return acquire(nodeCount, nodeCount);
  }

  /**
   * Also reserves site ports. A probe binds its port for a moment, so it covers no more ports than
   * the cluster uses: a further one may belong to another cluster's restarting node.
   */
  static PortReservation acquire(int nodeCount, int kafkaPortCount) throws IOException {
    for (int offset = FIRST_OFFSET; offset <= LAST_OFFSET; offset += OFFSET_STEP) {
      ServerSocket lock = tryListen(offset);
      if (lock != null && arePortsFree(offset, nodeCount, kafkaPortCount)) {
        return new PortReservation(offset, lock);
      }
      if (lock != null) {
        lock.close();
      }
    }
    throw new IOException(
        "no port offset from %d to %d is free".formatted(FIRST_OFFSET, LAST_OFFSET));
  }

  /** Returns the first of 60 consecutive ports that no cluster of any offset uses. */
  public int getFirstSparePort() {
    return offset + 1;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static boolean arePortsFree(int offset, int nodeCount, int kafkaPortCount)
      throws IOException {
    for (int basePort : BASE_PORTS) {
      if (!isRangeFree(basePort + offset, nodeCount)) {
        return false;
      }
    }
    return isRangeFree(KAFKA_BASE_PORT + offset, kafkaPortCount);
  }

  private static boolean isRangeFree(int firstPort, int portCount) throws IOException {
    for (int port = firstPort; port < firstPort + portCount; port++) {
      try (ServerSocket socket = tryListen(port)) {
        if (socket == null) {
          return false;
        }
      }
    }
    return true;
  }

  private static ServerSocket tryListen(int port) throws IOException {
    try {
      return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    } catch (BindException _) {
      return null;
    }
  }
}
