package io.onelog.bench.workload;

import java.net.InetSocketAddress;

/** Parses socket addresses. */
public final class Addresses {
  private Addresses() {}

  /**
   * Parses and resolves {@code HOST:PORT}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed or its host is unknown
   */
  public static InetSocketAddress resolve(String text) {
    int separator = text.lastIndexOf(':');
    String port = text.substring(separator + 1);
    if (separator <= 0 || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("address '" + text + "' is not HOST:PORT");
    }
    var address = new InetSocketAddress(text.substring(0, separator), Integer.parseInt(port));
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("host of address '" + text + "' cannot be resolved");
    }
    return address;
  }
}
