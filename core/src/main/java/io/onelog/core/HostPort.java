package io.onelog.core;

/** An unresolved TCP address. */
public record HostPort(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public HostPort {
    if (host.isEmpty() || port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected a host and a port from 0 to 65535, got host='%s', port=%d"
              .formatted(host, port));
    }
  }

  /** Parses {@code host:port} or {@code [ipv6]:port}. */
  public static HostPort parse(String text) {
    int colonIndex = text.lastIndexOf(':');
    String port = text.substring(colonIndex + 1);
    if (colonIndex <= 0 || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("expected host:port, got '" + text + "'");
    }
    String host = text.substring(0, colonIndex).replaceFirst("^\\[(.*)]$", "$1");
    return new HostPort(host, Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
