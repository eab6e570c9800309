package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.RequestGenerator;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.access.Resource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends generated requests of every offered API version as a user with few or no rules. */
class GuardCoverageTest {
  /** The generated requests never name it, so no response has a reason to. */
  private static final String HIDDEN_TOPIC = "commands";

  private static final String HIDDEN_METADATA = "hidden offset metadata";

  private final SecuredCluster secured =
      new SecuredCluster(KafkaConfig.DEFAULT.withTopics(new TopicDefaults(1, true, true)));
  private final KafkaCluster cluster = secured.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRevealAndChangeNothingThatNoRuleAllows(boolean hasOtherRules) {
    if (hasOtherRules) {
      secured.addRules(Resource.STREAM, "orders", READ, WRITE, MANAGE);
      secured.addRules(Resource.GROUP, "orders", READ, MANAGE);
    }
    WireClient admin = secured.logIn("admin");
    Requests.appendValues(admin, "a", "b");
    commitHiddenOffset();
    Object stateBefore = describeProtectedState(admin);

    List<WireClient> clients = new ArrayList<>(List.of(secured.logIn(USER)));
    new RequestGenerator(cluster, new SplittableRandom(23))
        .forEachRequest(
            (request, version) -> {
              if (request instanceof ProduceRequestData produce) {
                produce.setAcks((short) 1);
                RequestGenerator.addMissingPartition(produce);
              }
              if (ApiKeys.forId(request.apiKey()).name.startsWith("Sasl")) {
                return;
              }
              WireClient.Call<?> call = clients.getLast().send(request, version);
              if (cluster.getSimulator().tryRunUntil(call::isDone, Duration.ofSeconds(61))) {
                checkResponse(call.awaitResponse());
              } else {
                // It may wait for members of earlier requests, for as long as they asked.
                assertThat(request)
                    .as("no answer; does the API have a guard?")
                    .isInstanceOf(JoinGroupRequestData.class);
                clients.add(secured.logIn(USER));
              }
            });

    assertThat(secured.countCloses("unauthorized_request")).as("APIs without a guard").isZero();
    assertThat(secured.countCloses("unencodable_response")).isZero();
    assertThat(describeProtectedState(secured.logIn("admin"))).isEqualTo(stateBefore);
  }

  private static void checkResponse(ApiMessage response) {
    assertThat(response.toString()).doesNotContain(HIDDEN_TOPIC, HIDDEN_METADATA, "devices/{key}");
    if (response instanceof FetchResponseData fetch) {
      fetch.responses().stream()
          .filter(topic -> topic.topic().equals(KafkaCluster.TOPIC))
          .flatMap(topic -> topic.partitions().stream())
          .forEach(
              partition ->
                  Requests.assertError(partition.errorCode(), Errors.TOPIC_AUTHORIZATION_FAILED));
    }
  }

  private void commitHiddenOffset() {
    Map<ShardId, CommittedOffset> offsets =
        Map.of(
            new ShardId(cluster.getStream().id(), 0), new CommittedOffset(1, 0, HIDDEN_METADATA));
    for (String groupId : List.of("consumer", "orders", HIDDEN_TOPIC)) {
      Command commit = new Command.CommitOffsets(groupId, -1, offsets);
      assertThat(cluster.getNodes().getMetadataCluster().executeCommand(0, commit).isOk()).isTrue();
    }
    cluster.runFor(Duration.ofMillis(100));
  }

  private List<Object> describeProtectedState(WireClient admin) {
    return List.of(
        secured.getMetadata().getStreams().stream()
            .filter(stream -> !stream.name().equals("orders"))
            .map(stream -> List.of(stream.id(), stream.config(), stream.getShardCount()))
            .toList(),
        secured.getMetadata().getAccessControl(),
        cluster.getNodes().getNode(0).metadataClient().getGroups().getGroups().stream()
            .filter(group -> !group.groupId().equals("orders"))
            .map(group -> List.of(group.groupId(), group.version(), group.offsets()))
            .toList(),
        Requests.listOffset(admin, Requests.EARLIEST).offset(),
        Requests.getValues(Requests.fetch(admin, 0)));
  }
}
