package io.onelog.bench.interference;

import io.onelog.bench.kafka.KafkaClients;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.Errors;

/** Creates streams until the controller refuses one, and then deletes them. */
final class NewStreamsInterference implements Interference {
  private static final int STREAMS_PER_REQUEST = 100;

  @Override
  public void run(InterferenceContext context) throws Exception {
    try (Admin admin = KafkaClients.createAdmin(context.getPlan(), "new-streams")) {
      List<List<String>> namesByRequest = new ArrayList<>();
      do {
        namesByRequest.add(
            createStreams(context, admin, namesByRequest.size() * STREAMS_PER_REQUEST));
      } while (context.isRunning() && namesByRequest.getLast().size() == STREAMS_PER_REQUEST);
      while (context.isRunning() && !namesByRequest.isEmpty()) {
        List<String> names = namesByRequest.removeLast();
        admin.deleteTopics(names).all().get();
        context.recordServed("stream deletions", names.size());
      }
    }
  }

  /** Sends one request, and returns the names of the streams that it has created. */
  private static List<String> createStreams(
      InterferenceContext context, Admin admin, int firstIndex)
      throws InterruptedException, ExecutionException {
    List<NewTopic> topics =
        IntStream.range(firstIndex, firstIndex + STREAMS_PER_REQUEST)
            .mapToObj(
                index -> new NewTopic(context.createId(index), context.scaleSize(1), (short) 3))
            .toList();
    List<String> createdNames = new ArrayList<>();
    for (var result : admin.createTopics(topics).values().entrySet()) {
      try {
        result.getValue().get();
        createdNames.add(result.getKey());
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof PolicyViolationException)) {
          throw failure;
        }
        context.recordRefused("stream creations", Errors.POLICY_VIOLATION.name());
      }
    }
    context.recordServed("stream creations", createdNames.size());
    return createdNames;
  }
}
