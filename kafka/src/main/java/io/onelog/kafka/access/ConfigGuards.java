package io.onelog.kafka.access;

import static io.onelog.kafka.access.Guards.isClusterAllowed;
import static io.onelog.kafka.access.Guards.isStreamAllowed;
import static io.onelog.kafka.access.Guards.removeDenied;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;

import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.access.AccessOperation;
import java.util.ArrayList;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;

/** Guards the settings APIs. A resource that is not a topic counts as the cluster. */
final class ConfigGuards {
  private final Guards guards;

  ConfigGuards(Guards guards) {
    this.guards = guards;
  }

  void registerGuards(ApiRegistry registry) {
    registry.registerGuard(DescribeConfigsRequestData.class, this::guardDescribe);
    registry.registerGuard(AlterConfigsRequestData.class, this::guardAlter);
    registry.registerGuard(IncrementalAlterConfigsRequestData.class, this::guardIncrementalAlter);
  }

  private void guardDescribe(KafkaRequest request, DescribeConfigsRequestData body) {
    var denied =
        removeDenied(
            body.resources(),
            item -> isAllowed(request, DESCRIBE, item.resourceType(), item.resourceName()));
    request.editResponse(
        DescribeConfigsResponseData.class,
        response -> {
          response.setResults(new ArrayList<>(response.results()));
          for (var item : denied) {
            response
                .results()
                .add(
                    new DescribeConfigsResult()
                        .setResourceType(item.resourceType())
                        .setResourceName(item.resourceName())
                        .setErrorMessage(null)
                        .setErrorCode(denyResource(request, item.resourceType())));
          }
        });
  }

  private void guardAlter(KafkaRequest request, AlterConfigsRequestData body) {
    var denied =
        removeDenied(
            body.resources(),
            item -> isAllowed(request, MANAGE, item.resourceType(), item.resourceName()));
    request.editResponse(
        AlterConfigsResponseData.class,
        response -> {
          for (var item : denied) {
            response
                .responses()
                .add(
                    new AlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(item.resourceType())
                        .setResourceName(item.resourceName())
                        .setErrorMessage(null)
                        .setErrorCode(denyResource(request, item.resourceType())));
          }
        });
  }

  private void guardIncrementalAlter(
      KafkaRequest request, IncrementalAlterConfigsRequestData body) {
    var denied =
        removeDenied(
            body.resources(),
            item -> isAllowed(request, MANAGE, item.resourceType(), item.resourceName()));
    request.editResponse(
        IncrementalAlterConfigsResponseData.class,
        response -> {
          for (var item : denied) {
            response
                .responses()
                .add(
                    new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(item.resourceType())
                        .setResourceName(item.resourceName())
                        .setErrorMessage(null)
                        .setErrorCode(denyResource(request, item.resourceType())));
          }
        });
  }

  private static boolean isAllowed(
      KafkaRequest request, AccessOperation operation, byte type, String name) {
    return type == ConfigResource.Type.TOPIC.id()
        ? isStreamAllowed(request, operation, name)
        : isClusterAllowed(request, operation);
  }

  private short denyResource(KafkaRequest request, byte type) {
    return type == ConfigResource.Type.TOPIC.id()
        ? guards.denyTopic(request)
        : guards.denyCluster(request);
  }
}
