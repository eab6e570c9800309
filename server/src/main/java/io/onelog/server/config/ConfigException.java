package io.onelog.server.config;

import java.net.UnknownHostException;

/** The configuration is unreadable or invalid. The message names the key. */
public final class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns whether a host name did not resolve, which may change without any edit. */
  public boolean isRetriable() {
    return getCause() instanceof UnknownHostException
        || (getCause() instanceof ConfigException cause && cause.isRetriable());
  }
}
