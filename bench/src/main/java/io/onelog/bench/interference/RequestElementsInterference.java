package io.onelog.bench.interference;

import io.onelog.bench.workload.RunPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Repeats Kafka requests that name as many unknown topics or partitions as the field limit allows.
 */
final class RequestElementsInterference implements Interference {
  private static final int TOPIC_COUNT = 9_000;
  private static final int PARTITION_COUNT = 24_000;
  private static final short VERSION = 11;

  private List<AbstractRequest> requests = List.of();

  @Override
  public void prepare(InterferenceContext context) {
    var metadata = new MetadataRequestData().setAllowAutoTopicCreation(false);
    var produce = new ProduceRequestData().setAcks((short) -1);
    for (int count = 0; count < TOPIC_COUNT; count++) {
      metadata
          .topics()
          .add(new MetadataRequestData.MetadataRequestTopic().setName(context.createId(count)));
      produce
          .topicData()
          .add(new ProduceRequestData.TopicProduceData().setName(context.createId(count)));
    }
    var fetchTopic =
        new FetchRequestData.FetchTopic()
            .setTopic(RunPlan.COMMANDS_TOPIC)
            .setPartitions(
                IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new FetchRequestData.FetchPartition().setPartition(index))
                    .toList());
    requests =
        List.of(
            new MetadataRequest(metadata, VERSION),
            new ProduceRequest(produce, VERSION),
            new FetchRequest(new FetchRequestData().setTopics(List.of(fetchTopic)), VERSION));
  }

  @Override
  public void run(InterferenceContext context) {
    context.runClients(
        context.scaleSize(1),
        _ -> {
          try (var client =
              new BlockingKafkaClient(context.getPlan().kafkaAddresses().getFirst())) {
            for (int index = 0; context.isRunning(); index++) {
              AbstractRequest request = requests.get(index % requests.size());
              client.exchangeRequest(request);
              context.recordServed(request.apiKey().name + " requests", 1);
            }
          }
        });
  }
}
