package io.onelog.bench.interference;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** A Kafka connection with blocking calls, for requests that no stock client sends. */
final class BlockingKafkaClient implements Closeable {
  /** The highest version that Onelog offers. */
  private static final short PRODUCE_VERSION = 11;

  private static final short METADATA_VERSION = 12;

  private final Socket socket;
  private int correlationId;

  BlockingKafkaClient(String address) throws IOException {
    socket = Sockets.openSocket(address);
  }

  static BlockingKafkaClient connectToLeader(InterferenceContext context, TopicPartition partition)
      throws IOException {
    try (var bootstrap = new BlockingKafkaClient(context.getPlan().kafkaAddresses().getFirst())) {
      var request =
          new MetadataRequest.Builder(List.of(partition.topic()), false).build(METADATA_VERSION);
      Node leader =
          ((MetadataResponse) bootstrap.exchangeRequest(request))
              .buildCluster()
              .leaderFor(partition);
      if (leader == null) {
        throw new IOException("partition " + partition + " has no leader");
      }
      return new BlockingKafkaClient(leader.host() + ":" + leader.port());
    }
  }

  /** Sends {@code request} and returns its response. */
  AbstractResponse exchangeRequest(AbstractRequest request) throws IOException {
    var header =
        new RequestHeader(
            request.apiKey(), request.version(), "bench-interference", correlationId++);
    ByteBuffer encoded = request.serializeWithHeader(header);
    var output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(encoded.remaining());
    output.write(encoded.array(), encoded.arrayOffset(), encoded.remaining());
    var input = new DataInputStream(socket.getInputStream());
    byte[] response = new byte[input.readInt()];
    input.readFully(response);
    return AbstractResponse.parseResponse(ByteBuffer.wrap(response), header);
  }

  /** Produces {@code records} with {@code acks=all}, and returns the partition's error code. */
  short produceRecords(TopicPartition partition, MemoryRecords records) throws IOException {
    return produceBatches(partition, List.of(records)).getFirst();
  }

  /** Produces {@code batches} in one request, and returns the error code of each. */
  List<Short> produceBatches(TopicPartition partition, List<MemoryRecords> batches)
      throws IOException {
    var partitionData =
        batches.stream()
            .map(
                records ->
                    new ProduceRequestData.PartitionProduceData()
                        .setIndex(partition.partition())
                        .setRecords(records))
            .toList();
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(Sockets.TIMEOUT_MS / 2);
    data.topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(partitionData));
    var response = (ProduceResponse) exchangeRequest(new ProduceRequest(data, PRODUCE_VERSION));
    return response.data().responses().iterator().next().partitionResponses().stream()
        .map(result -> result.errorCode())
        .toList();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
