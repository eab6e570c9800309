package io.onelog.bench.workload;

import java.util.Locale;

/** How the devices' loops wait. Over loopback, the sender of a packet pays for a wake-up. */
public enum GeneratorMode {
  /** A busy loop sleeps on a timer, so the broker does not wake it. */
  POLL,
  /** A loop sleeps until a packet arrives or a reading is due. */
  EPOLL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
