package io.onelog.mqtt.codec;

/** The supported protocol versions. */
public enum ProtocolVersion {
  MQTT_3_1,
  MQTT_3_1_1,
  MQTT_5
}
