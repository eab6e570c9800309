package io.onelog.kafka.access;

import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.access.AccessOperation;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;

/** Guards the APIs that show producers and abort their transactions, as Kafka does. */
record ProducerGuards(Guards guards) {
  void registerGuards(ApiRegistry registry) {
    registry.registerGuard(DescribeProducersRequestData.class, this::guardDescription);
    registry.registerGuard(WriteTxnMarkersRequestData.class, this::guardMarkers);
  }

  private void guardDescription(KafkaRequest request, DescribeProducersRequestData body) {
    var denied =
        Guards.removeDenied(
            body.topics(),
            topic -> Guards.isStreamAllowed(request, AccessOperation.READ, topic.name()));
    request.editResponse(
        DescribeProducersResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new DescribeProducersResponseData.TopicResponse().setName(topic.name());
            for (int index : topic.partitionIndexes()) {
              result
                  .partitions()
                  .add(
                      new DescribeProducersResponseData.PartitionResponse()
                          .setPartitionIndex(index)
                          .setErrorCode(guards.denyTopic(request)));
            }
            response.topics().add(result);
          }
        });
  }

  private void guardMarkers(KafkaRequest request, WriteTxnMarkersRequestData body) {
    if (!Guards.isClusterAllowed(request, AccessOperation.MANAGE)) {
      Errors error = Errors.forCode(guards.denyCluster(request));
      request.respond(
          new WriteTxnMarkersRequest.Builder(body)
              .build(request.getVersion())
              .getErrorResponse(0, error.exception())
              .data());
    }
  }
}
