package io.onelog.bench.interference;

import io.onelog.bench.kafka.KafkaClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Creates and deletes a stream whose topics match the subscriptions of 100,000 offline sessions.
 */
final class StreamChangesInterference implements Interference {
  private static final Duration STREAM_LIFETIME = Duration.ofSeconds(2);

  @Override
  public void prepare(InterferenceContext context) {
    BroadcastInterference.createSessions(context);
  }

  @Override
  public void run(InterferenceContext context) throws Exception {
    try (Admin admin = KafkaClients.createAdmin(context.getPlan(), "stream-changes")) {
      for (int index = 0; context.isRunning(); index++) {
        NewTopic topic =
            new NewTopic(context.createId(index), 1, (short) 3)
                .configs(Map.of("mqtt.topic.template", "tariffs/{key}/#"));
        admin.createTopics(List.of(topic)).all().get();
        Thread.sleep(STREAM_LIFETIME);
        admin.deleteTopics(List.of(topic.name())).all().get();
        context.recordServed("streams created and deleted", 1);
      }
    }
  }
}
