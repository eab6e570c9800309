package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.Request;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves DescribeConfigs and IncrementalAlterConfigs. Only topics have settings. */
public final class ConfigHandler {
  private static final byte TOPIC_RESOURCE = 2;
  private static final byte BROKER_RESOURCE = 4;
  private static final byte SET_OPERATION = 0;
  private static final byte DELETE_OPERATION = 1;
  private static final AdminResult UNSUPPORTED_RESOURCE =
      new AdminResult(
          Errors.INVALID_REQUEST, "only topics have settings; configure nodes in their TOML file");

  private final ClusterView cluster;
  private final ErrorCounter errors;

  public ConfigHandler(ClusterView cluster, ErrorCounter errors) {
    this.cluster = cluster;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeConfigsRequestData.class, 4, ApiKeys.DESCRIBE_CONFIGS, this::handleDescribeConfigs);
    registry.register(
        IncrementalAlterConfigsRequestData.class,
        1,
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        this::handleAlterConfigs);
  }

  private void handleDescribeConfigs(Request request, DescribeConfigsRequestData body) {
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
    }
    return result
        .setErrorCode(errors.recordError(outcome.error()))
        .setErrorMessage(outcome.message());
  }

  private static List<DescribeConfigsResourceResult> describeSettings(
      StreamInfo stream, @Nullable List<String> keys) {
    return Arrays.stream(TopicSetting.values())
        .filter(setting -> keys == null || keys.isEmpty() || keys.contains(setting.getKey()))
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

  private void handleAlterConfigs(Request request, IncrementalAlterConfigsRequestData body) {
    // The changes apply to the local copy of the settings, which the barrier brings up to date.
    AdminCommands.submitCommand(
        cluster, new Command.Barrier(), barrier -> alterResources(request, body, barrier));
  }

  private void alterResources(
      Request request, IncrementalAlterConfigsRequestData body, AdminResult barrier) {
    IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    for (AlterConfigsResource resource : body.resources()) {
      AlterConfigsResourceResponse result =
          new AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      completion.startOperation();
      Consumer<AdminResult> callback =
          outcome -> {
            result
                .setErrorCode(errors.recordError(outcome.error()))
                .setErrorMessage(outcome.message());
            completion.completeOperation();
          };
      StreamInfo stream = cluster.findStream(resource.resourceName());
      if (!barrier.isOk()) {
        callback.accept(barrier);
      } else if (resource.resourceType() != TOPIC_RESOURCE) {
        callback.accept(UNSUPPORTED_RESOURCE);
      } else if (stream == null) {
        callback.accept(AdminResult.createUnknownTopic());
      } else {
        alterTopic(stream, resource, body.validateOnly(), callback);
      }
    }
    completion.seal();
  }

  private void alterTopic(
      StreamInfo stream,
      AlterConfigsResource resource,
      boolean validateOnly,
      Consumer<AdminResult> callback) {
    StreamConfig config;
    try {
      config = applyChanges(stream, resource);
    } catch (IllegalArgumentException e) {
      callback.accept(AdminResult.createInvalidConfig(e));
      return;
    }
    if (validateOnly) {
      callback.accept(AdminResult.OK);
    } else {
      AdminCommands.submitCommand(
          cluster, new Command.UpdateStreamConfig(stream.id(), config), callback);
    }
  }

  private static StreamConfig applyChanges(StreamInfo stream, AlterConfigsResource resource) {
    StreamConfig config = stream.config();
    for (AlterableConfig change : resource.configs()) {
      TopicSetting setting = TopicSetting.fromKey(change.name());
      String value =
          switch (change.configOperation()) {
            case SET_OPERATION -> change.value();
            case DELETE_OPERATION -> setting.getDefaultValue(stream.name());
            default ->
                throw new IllegalArgumentException(change.name() + " can only be set or deleted");
          };
      config = setting.applyValue(config, value);
    }
    if (!config.template().equals(stream.config().template())) {
      throw new IllegalArgumentException(
          TopicSetting.MQTT_TEMPLATE.getKey() + " is fixed when the topic is created");
    }
    return config;
  }
}
