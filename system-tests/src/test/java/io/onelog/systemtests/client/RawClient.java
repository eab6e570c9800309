package io.onelog.systemtests.client;

import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.HexFormat;

/** A TCP connection for input that no stock client sends. */
public final class RawClient implements AutoCloseable {
  private final Socket socket;

  public RawClient(HostPort address) throws IOException {
    socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
  }

  /** Writes the bytes of {@code hex}, which may contain spaces. */
  public void writeHex(String hex) throws IOException {
    socket.getOutputStream().write(HexFormat.of().parseHex(hex.replace(" ", "")));
  }

  /** Writes {@code bytes}, and returns false if the server closes the connection first. */
  public boolean writeUnlessClosed(byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
      return true;
    } catch (SocketException _) {
      return false;
    }
  }

  /** Reads one MQTT packet whose remaining length fits in one byte. */
  public byte[] readShortPacket() throws IOException {
    ByteArrayOutputStream packet = new ByteArrayOutputStream();
    byte[] header = socket.getInputStream().readNBytes(2);
    packet.write(header);
    packet.write(socket.getInputStream().readNBytes(header[1]));
    return packet.toByteArray();
  }

  /** Returns what arrives until the server closes or resets the connection. */
  public byte[] readUntilClosed() throws IOException {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(received);
    } catch (SocketException _) {
      return received.toByteArray();
    }
    return received.toByteArray();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
