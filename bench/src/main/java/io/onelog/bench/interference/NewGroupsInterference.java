package io.onelog.bench.interference;

import io.onelog.bench.kafka.KafkaClients;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.protocol.Errors;

/** Commits an offset in every shard of a 360-shard stream for each of 9,900 new groups. */
final class NewGroupsInterference implements Interference {
  private static final int GROUP_COUNT = 9_900;
  private static final int SHARD_COUNT = 360;
  private static final int CLIENT_COUNT = 8;

  private final Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();

  @Override
  public void prepare(InterferenceContext context) throws Exception {
    String topic = context.createId(0);
    try (Admin admin = KafkaClients.createAdmin(context.getPlan(), "new-groups")) {
      admin.createTopics(List.of(new NewTopic(topic, SHARD_COUNT, (short) 3))).all().get();
    }
    for (int index = 0; index < SHARD_COUNT; index++) {
      offsets.put(new TopicPartition(topic, index), new OffsetAndMetadata(0));
    }
  }

  @Override
  public void run(InterferenceContext context) {
    int clientCount = context.scaleSize(CLIENT_COUNT);
    context.runClients(
        clientCount,
        clientIndex -> {
          try (Admin admin =
              KafkaClients.createAdmin(context.getPlan(), "new-groups-" + clientIndex)) {
            for (int index = clientIndex;
                index < context.scaleSize(GROUP_COUNT) && context.isRunning();
                index += clientCount) {
              context.recordKafkaOutcome(
                  "groups", commitOffsets(admin, context.createId(index)).code());
            }
          }
        });
  }

  private Errors commitOffsets(Admin admin, String groupId)
      throws InterruptedException, ExecutionException {
    try {
      admin
          .alterConsumerGroupOffsets(groupId, offsets)
          .partitionResult(offsets.keySet().iterator().next())
          .get();
      return Errors.NONE;
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof InvalidCommitOffsetSizeException) {
        return Errors.INVALID_COMMIT_OFFSET_SIZE;
      }
      throw failure;
    }
  }
}
