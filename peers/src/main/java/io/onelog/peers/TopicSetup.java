package io.onelog.peers;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;

/** Creates the topics of the benchmark, with the brokers' default replication factor. */
final class TopicSetup {
  static final String READINGS_TOPIC = "readings";
  static final String COMMANDS_TOPIC = "commands";

  private TopicSetup() {}

  /**
   * Takes the bootstrap servers, the number of brokers to wait for, and the partition counts of
   * readings and of commands.
   */
  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    int brokerCount = Integer.parseInt(arguments[1]);
    try (Admin admin =
        Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, arguments[0]))) {
      while (admin.describeCluster().nodes().get().size() < brokerCount) {
        Thread.sleep(100);
      }
      admin
          .createTopics(
              List.of(
                  describeTopic(READINGS_TOPIC, arguments[2]),
                  describeTopic(COMMANDS_TOPIC, arguments[3])))
          .all()
          .get();
    }
  }

  private static NewTopic describeTopic(String name, String partitionCount) {
    return new NewTopic(name, Optional.of(Integer.parseInt(partitionCount)), Optional.empty());
  }
}
