package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.state.ConfigUpdateCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves IncrementalAlterConfigs, and AlterConfigs, which also resets the changeable settings that
 * it does not name. A change is a compare-and-set, repeated if another change came first.
 */
public final class AlterConfigsHandler {
  private static final byte SET_OPERATION = 0;
  private static final byte DELETE_OPERATION = 1;
  private static final byte APPEND_OPERATION = 2;
  private static final byte SUBTRACT_OPERATION = 3;
  private static final int MAX_ATTEMPTS = 100;

  private final ClusterView cluster;
  private final LocalNode node;
  private final ErrorCounter errors;

  /** The changes to one resource, and the receiver of their outcome. */
  private record Alteration(
      KafkaRequest request,
      byte resourceType,
      String name,
      List<AlterableConfig> changes,
      Consumer<AdminResult> callback) {}

  public AlterConfigsHandler(ClusterView cluster, LocalNode node, ErrorCounter errors) {
    this.node = node;
    this.cluster = cluster;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        IncrementalAlterConfigsRequestData.class,
        1,
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        this::handleIncrementalAlter);
    registry.register(AlterConfigsRequestData.class, 2, ApiKeys.ALTER_CONFIGS, this::handleAlter);
  }

  private void handleIncrementalAlter(
      KafkaRequest request, IncrementalAlterConfigsRequestData body) {
    IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
    List<Alteration> alterations = new ArrayList<>();
    for (var resource : body.resources()) {
      var result =
          new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      alterations.add(
          new Alteration(
              request,
              resource.resourceType(),
              resource.resourceName(),
              resource.configs().stream()
                  .filter(change -> hasEffect(resource.resourceType(), change))
                  .toList(),
              outcome ->
                  result
                      .setErrorCode(errors.recordError(outcome.error()))
                      .setErrorMessage(outcome.message())));
    }
    alterResources(alterations, body.validateOnly(), () -> request.respond(response));
  }

  /**
   * As in Kafka, deleting a setting that is not set succeeds. kafka-reassign-partitions deletes the
   * throttles, and MirrorMaker each setting that has its default in the source.
   */
  private static boolean hasEffect(byte resourceType, AlterableConfig change) {
    return change.configOperation() != DELETE_OPERATION
        || (resourceType == ConfigHandler.TOPIC_RESOURCE
            && TopicSetting.isSupported(change.name()));
  }

  private void handleAlter(KafkaRequest request, AlterConfigsRequestData body) {
    AlterConfigsResponseData response = new AlterConfigsResponseData();
    List<Alteration> alterations = new ArrayList<>();
    for (var resource : body.resources()) {
      var result =
          new AlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      List<AlterableConfig> changes = new ArrayList<>();
      for (TopicSetting setting : TopicSetting.values()) {
        // A reassignment sets PINNED, and in Kafka no change of settings undoes a reassignment.
        if (!setting.isReadOnly() && setting != TopicSetting.PINNED) {
          changes.add(
              new AlterableConfig().setName(setting.getKey()).setConfigOperation(DELETE_OPERATION));
        }
      }
      resource
          .configs()
          .forEach(
              entry ->
                  changes.add(new AlterableConfig().setName(entry.name()).setValue(entry.value())));
      alterations.add(
          new Alteration(
              request,
              resource.resourceType(),
              resource.resourceName(),
              changes,
              outcome ->
                  result
                      .setErrorCode(errors.recordError(outcome.error()))
                      .setErrorMessage(outcome.message())));
    }
    alterResources(alterations, body.validateOnly(), () -> request.respond(response));
  }

  private void alterResources(List<Alteration> alterations, boolean validateOnly, Runnable onDone) {
    // The barrier makes a topic visible that was created through another node a moment ago.
    AdminCommands.submitCommand(
        cluster,
        new Command.Barrier(),
        barrier -> {
          CompletionCounter completion = new CompletionCounter(onDone);
          for (Alteration alteration : alterations) {
            if (!barrier.isOk()) {
              alteration.callback().accept(barrier);
            } else if (alteration.resourceType() == ConfigHandler.BROKER_RESOURCE
                && alteration.changes().isEmpty()) {
              alteration.callback().accept(AdminResult.OK);
            } else if (alteration.resourceType() != ConfigHandler.TOPIC_RESOURCE) {
              alteration.callback().accept(ConfigHandler.UNSUPPORTED_RESOURCE);
            } else {
              completion.startOperation();
              alterTopic(
                  alteration,
                  validateOnly,
                  1,
                  alteration.callback().andThen(_ -> completion.completeOperation()));
            }
          }
          completion.seal();
        });
  }

  private void alterTopic(
      Alteration alteration,
      boolean validateOnly,
      int attemptCount,
      Consumer<AdminResult> callback) {
    if (alteration.request().isClosed()) {
      // The conflicting change may be a later one of this client.
      callback.accept(
          new AdminResult(Errors.REQUEST_TIMED_OUT, "the client has closed its connection"));
      return;
    }
    StreamInfo stream = cluster.findStream(alteration.name());
    if (stream == null) {
      callback.accept(AdminResult.createUnknownTopic());
      return;
    }
    StreamConfig config;
    try {
      config = applyChanges(stream, alteration.changes());
      TopicSetting.checkClusterVersion(config, cluster.getMetadata());
    } catch (IllegalArgumentException e) {
      callback.accept(AdminResult.createInvalidConfig(e));
      return;
    }
    CommandResult validation = ConfigUpdateCheck.validateUpdate(stream, config);
    if (validateOnly || !validation.isOk()) {
      callback.accept(AdminResult.fromCommand(validation));
      return;
    }
    cluster
        .getClient()
        .submit(
            new Command.UpdateStreamConfig(stream.id(), stream.config(), config),
            result -> {
              if (result.status() == CommandResult.Status.CONFLICT && attemptCount < MAX_ATTEMPTS) {
                alterTopic(alteration, false, attemptCount + 1, callback);
              } else if (result.isOk()
                  && (config.events() != stream.config().events() || setsEvents(alteration))) {
                node.confirmEventSettings(
                    failure ->
                        callback.accept(
                            failure
                                .map(reason -> new AdminResult(Errors.REQUEST_TIMED_OUT, reason))
                                .orElse(AdminResult.OK)));
              } else {
                callback.accept(AdminResult.fromCommand(result));
              }
            });
  }

  /** A request that is repeated after a timeout changes nothing, and must still wait. */
  private static boolean setsEvents(Alteration alteration) {
    return alteration.changes().stream()
        .anyMatch(
            change ->
                change.configOperation() == SET_OPERATION
                    && TopicSetting.fromKey(change.name()) == TopicSetting.EVENTS);
  }

  private static StreamConfig applyChanges(StreamInfo stream, List<AlterableConfig> changes) {
    StreamConfig config = stream.config();
    for (AlterableConfig change : changes) {
      TopicSetting setting = TopicSetting.fromKey(change.name());
      String value =
          switch (change.configOperation()) {
            case SET_OPERATION -> change.value();
            case DELETE_OPERATION -> setting.getDefaultValue(stream.name());
            case APPEND_OPERATION -> setting.editList(config, change.value(), true);
            case SUBTRACT_OPERATION -> setting.editList(config, change.value(), false);
            default ->
                throw new IllegalArgumentException(
                    "configOperation=" + change.configOperation() + " is unknown");
          };
      config = setting.applyValue(config, value);
      if (setting.isReadOnly()
          && !setting.getValue(config).equals(setting.getValue(stream.config()))) {
        throw new IllegalArgumentException(change.name() + " is fixed when the topic is created");
      }
    }
    return config;
  }
}
