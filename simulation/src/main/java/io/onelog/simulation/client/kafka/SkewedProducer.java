package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Produces commands whose timestamps are wrong, as from a bad clock or a lagging stream processor.
 */
public final class SkewedProducer {
  private static final String CATCH_ALL_TOPIC = "mqtt";
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final List<Integer> CLOCK_ERRORS_SECONDS =
      List.of(-86_400, -60, -10, 0, 30, 1_200);

  private final ClientContext context;
  private final Brokers brokers;

  public SkewedProducer(ClientContext context) {
    this.context = context;
    brokers = new Brokers(context, Duration.ofMillis(TIMEOUT_MILLIS));
  }

  /** Sends one command without retries. {@code callback} gets whether it was acknowledged. */
  public void produceCommand(
      String mqttTopic, byte[] payload, Duration expiry, Consumer<Boolean> callback) {
    byte[] key = Utils.utf8(mqttTopic);
    int partition =
        Utils.toPositive(Utils.murmur2(key))
            % Math.max(1, brokers.countPartitions(CATCH_ALL_TOPIC));
    Brokers.Leader leader = brokers.findLeader(new TopicPartition(CATCH_ALL_TOPIC, partition));
    if (leader == null) {
      callback.accept(false);
      return;
    }
    long timestamp =
        SimulatedHost.toTrueTimeMillis(context.getNowNanos())
            + 1000L * Draws.drawElement(context.getRandom(), CLOCK_ERRORS_SECONDS);
    Header[] headers = {
      new RecordHeader("mqtt.message-expiry", Utils.utf8(Long.toString(expiry.toSeconds())))
    };
    var data =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition)
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(timestamp, key, payload, headers)));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MILLIS);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(CATCH_ALL_TOPIC)
                .setPartitionData(List.of(data)));
    Runnable onFailure =
        () -> {
          brokers.refreshMetadata();
          callback.accept(false);
        };
    brokers.sendRequest(
        leader.nodeId(),
        request,
        11,
        ProduceResponseData.class,
        response -> {
          var result = response.responses().iterator().next().partitionResponses().getFirst();
          if (result.errorCode() == Errors.NONE.code()) {
            context.coverage().increment("kafka.skewed_commands");
            callback.accept(true);
          } else {
            brokers.requireRetriable(Errors.forCode(result.errorCode()), mqttTopic);
            onFailure.run();
          }
        },
        onFailure);
  }
}
