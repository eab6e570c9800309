package io.onelog.systemtests.client;

import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;

/** The stock MQTT clients for Java. */
public enum MqttLibrary {
  PAHO_3,
  PAHO_5,
  HIVEMQ_3,
  HIVEMQ_5;

  private static final AtomicInteger DEVICE_COUNT = new AtomicInteger();

  /** Creates a device with an id that no other test of this JVM uses. */
  public Device createDevice() throws Exception {
    return createDevice(name().toLowerCase(Locale.ROOT) + "-" + DEVICE_COUNT.incrementAndGet());
  }

  public Device createDevice(String id) throws Exception {
    return switch (this) {
      case PAHO_3 -> new Paho3Device(id);
      case PAHO_5 -> new Paho5Device(id);
      case HIVEMQ_3 -> new HiveMq3Device(id);
      case HIVEMQ_5 -> new HiveMq5Device(id);
    };
  }
}
