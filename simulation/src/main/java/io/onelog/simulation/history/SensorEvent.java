package io.onelog.simulation.history;

import java.util.List;

/** What the readers of the stream {@link #TOPIC} saw. */
public sealed interface SensorEvent extends Event.Sensor {
  String TOPIC = "sensors";

  /** One message of the sensor {@code key}. */
  record Reading(String key, int sequence) {}

  /** Persistent subscribers have been added, whose outcomes are to be checked. */
  record SubscribersAdded(List<String> clientIds, boolean alwaysHasOutcomes)
      implements SensorEvent {}

  /** A consumer has read a record. */
  record RecordRead(int shardIndex, long offset, Reading reading) implements SensorEvent {}

  /** A persistent subscriber has received a message. */
  record Received(String clientId, Reading reading) implements SensorEvent {}
}
