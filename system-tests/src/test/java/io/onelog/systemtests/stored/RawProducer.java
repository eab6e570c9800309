package io.onelog.systemtests.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** An idempotent producer for partition 0 that, unlike a stock one, another process can resume. */
record RawProducer(LocalCluster cluster, String topic, long id, long timestamp) {
  static final String KEY = "sequence";

  private static final short PRODUCE_VERSION = 9;
  private static final int TIMEOUT_MS = (int) LocalCluster.TIMEOUT.toMillis();

  static RawProducer create(LocalCluster cluster, String topic) {
    var data =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(TIMEOUT_MS);
    AbstractRequest request = new InitProducerIdRequest.Builder(data).build((short) 4);
    InitProducerIdResponse response =
        await("a producer id")
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () -> (InitProducerIdResponse) sendRequest(cluster.getNode(0), request),
                candidate -> candidate.error() == Errors.NONE);
    return new RawProducer(
        cluster, topic, response.data().producerId(), System.currentTimeMillis());
  }

  /**
   * Sends the batch of {@code sequence}, which always has the same bytes, and returns its offset.
   */
  long sendBatch(int sequence) {
    return await("a leader of " + topic)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> trySendBatch(sequence), offset -> offset >= 0);
  }

  /** Returns -1 if every node answers with a retriable error. */
  private long trySendBatch(int sequence) throws IOException {
    SimpleRecord record =
        new SimpleRecord(timestamp, KEY.getBytes(UTF_8), String.valueOf(sequence).getBytes(UTF_8));
    PartitionProduceData partition =
        new PartitionProduceData()
            .setRecords(
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, id, (short) 0, sequence, record));
    ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
    data.topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    for (ClusterNode node : cluster.getStorageNodes()) {
      var response = (ProduceResponse) sendRequest(node, new ProduceRequest(data, PRODUCE_VERSION));
      var result = response.data().responses().iterator().next().partitionResponses().getFirst();
      if (result.errorCode() == Errors.NONE.code()) {
        return result.baseOffset();
      }
      assertThat(Errors.forCode(result.errorCode()).exception())
          .isInstanceOf(RetriableException.class);
    }
    return -1;
  }

  private static AbstractResponse sendRequest(ClusterNode node, AbstractRequest request)
      throws IOException {
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "raw", 1);
    ByteBuffer encoded = request.serializeWithHeader(header);
    try (Socket socket = new Socket(node.getKafkaAddress().host(), node.getKafkaAddress().port())) {
      socket.setSoTimeout(TIMEOUT_MS);
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(encoded.remaining());
      output.write(encoded.array(), encoded.position(), encoded.remaining());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return AbstractResponse.parseResponse(
          ByteBuffer.wrap(input.readNBytes(input.readInt())), header);
    }
  }
}
