package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves DescribeConfigs. Only topics and brokers have settings. */
public final class ConfigHandler {
  static final byte TOPIC_RESOURCE = 2;
  static final byte BROKER_RESOURCE = 4;
  static final AdminResult UNSUPPORTED_RESOURCE =
      new AdminResult(
          Errors.INVALID_REQUEST,
          "only topics have changeable settings; configure nodes in their TOML file");

  private final ClusterView cluster;
  private final BrokerSettings brokerSettings;
  private final ErrorCounter errors;

  public ConfigHandler(ClusterView cluster, BrokerSettings brokerSettings, ErrorCounter errors) {
    this.brokerSettings = brokerSettings;
    this.cluster = cluster;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeConfigsRequestData.class, 4, ApiKeys.DESCRIBE_CONFIGS, this::handleDescribeConfigs);
  }

  /** The Java admin client retries no error of this API, but asks another node after a close. */
  private void handleDescribeConfigs(KafkaRequest request, DescribeConfigsRequestData body) {
    if (!cluster.mayLackStream()
        || body.resources().stream()
            .noneMatch(resource -> resource.resourceType() == TOPIC_RESOURCE)) {
      sendSettings(request, body);
      return;
    }
    cluster.synchronizeMetadata(
        isCurrent -> {
          if (isCurrent) {
            sendSettings(request, body);
          } else {
            request.closeConnection(
                KafkaCloseReason.STALE_METADATA, "api=" + ApiKeys.DESCRIBE_CONFIGS);
          }
        });
  }

  private void sendSettings(KafkaRequest request, DescribeConfigsRequestData body) {
    request.respond(
        new DescribeConfigsResponseData()
            .setResults(body.resources().stream().distinct().map(this::describeResource).toList()));
  }

  private DescribeConfigsResult describeResource(DescribeConfigsResource resource) {
    DescribeConfigsResult result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName());
    AdminResult outcome = AdminResult.OK;
    if (resource.resourceType() == TOPIC_RESOURCE) {
      StreamInfo stream = cluster.findStream(resource.resourceName());
      if (stream == null) {
        outcome = AdminResult.createUnknownTopic();
      } else {
        result.setConfigs(describeSettings(stream, resource.configurationKeys()));
      }
    } else if (resource.resourceType() != BROKER_RESOURCE) {
      outcome = UNSUPPORTED_RESOURCE;
    } else if (resource.resourceName().equals(Integer.toString(cluster.getNodeId()))) {
      result.setConfigs(
          brokerSettings.listSettings().stream()
              .filter(setting -> isRequested(setting.name(), resource.configurationKeys()))
              .toList());
    } else if (!resource.resourceName().isEmpty()) {
      // The empty name asks for the dynamic defaults of all brokers, of which there are none.
      outcome =
          new AdminResult(
              Errors.INVALID_REQUEST,
              "a broker describes only itself, and this one has the id " + cluster.getNodeId());
    }
    return result
        .setErrorCode(errors.recordError(outcome.error()))
        .setErrorMessage(outcome.message());
  }

  private static boolean isRequested(String key, @Nullable List<String> keys) {
    return keys == null || keys.isEmpty() || keys.contains(key);
  }

  private static List<DescribeConfigsResourceResult> describeSettings(
      StreamInfo stream, @Nullable List<String> keys) {
    return Arrays.stream(TopicSetting.values())
        .filter(setting -> isRequested(setting.getKey(), keys))
        .map(
            setting ->
                new DescribeConfigsResourceResult()
                    .setName(setting.getKey())
                    .setValue(setting.getValue(stream.config()))
                    .setReadOnly(setting.isReadOnly())
                    .setConfigSource(setting.getSourceId(stream.name(), stream.config()))
                    .setConfigType(setting.getTypeId())
                    .setDocumentation(null))
        .toList();
  }
}
