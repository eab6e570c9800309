package io.onelog.bench.interference;

import io.onelog.bench.workload.Addresses;
import java.io.IOException;
import java.net.Socket;

/** Opens the sockets of the blocking clients. */
final class Sockets {
  static final int TIMEOUT_MS = 60_000;

  private Sockets() {}

  /** Connects to {@code address}. The connect and each read fail after {@link #TIMEOUT_MS}. */
  static Socket openSocket(String address) throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout(TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    socket.connect(Addresses.resolve(address), TIMEOUT_MS);
    return socket;
  }
}
