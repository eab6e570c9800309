package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.Command.CreateStream;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamRulesTest extends StateMachineTestBase {
  private static final StreamConfig CONFIG = StreamConfig.createDefault("orders");

  @Test
  void shouldRefuseCreationRetriablyWhileEveryStorageNodeIsDead() {
    List.of(0, 1, 2).forEach(nodeId -> setLiveness(nodeId, false));

    assertThat(executeCommand(0, new CreateStream("orders", 1, CONFIG, false)).status())
        .isEqualTo(Status.OVERLOADED);
  }

  @ParameterizedTest
  @CsvSource({
    "orders, 1, orders/{key}, OK",
    "readings, 1, other/{key}, ALREADY_EXISTS",
    "a/b, 1, other/{key}, INVALID_NAME",
    "__sessions, 1, other/{key}, INVALID_NAME",
    ".., 1, other/{key}, INVALID_NAME",
    "orders, 0, other/{key}, INVALID_SHARD_COUNT",
    "orders, 10001, other/{key}, INVALID_SHARD_COUNT",
    "orders, 1, devices/d1/{key}, INVALID_CONFIG",
    "orders, 1, '#', INVALID_CONFIG"
  })
  void shouldValidateWithoutCreating(
      String name, int shardCount, String template, Status expected) {
    Command command =
        new CreateStream(
            name, shardCount, CONFIG.withTemplate(TopicTemplate.parse(template)), true);
    assertThat(executeCommand(0, command).status()).isEqualTo(expected);
    assertThat(stateMachine.getMetadata().getStreams()).hasSize(4);
  }

  @Test
  void shouldReserveNameOfTransactionStream() {
    List<Integer> nodeIds = List.of(0, 1, 2);
    nodeIds.forEach(id -> applyRecord(createRegistration(id, 1, new NodeBuild("new", 4, 0))));
    executeCommand(0, new Command.FinalizeUpgrade(4));
    nodeIds.forEach(id -> executeCommand(id, new Command.ReportVersionPrepared(4)));

    assertThat(executeCommand(0, new CreateStream("__transactions", 1, CONFIG, false)).status())
        .isEqualTo(CommandResult.Status.INVALID_NAME);
  }

  @ParameterizedTest
  @CsvSource({"4", "5"})
  void shouldReplayEarlierCreationWithReservedName(int rulesVersion) {
    ControllerRecord batch = createBatch(0, new CreateStream("__sessions", 1, CONFIG, false));

    stateMachine.apply(
        stateMachine.getVersion() + 1,
        new ControllerEntry(0, List.of(batch), 0, 0, rulesVersion),
        (_, _) -> {});

    assertThat(stateMachine.getMetadata().getStreams()).hasSize(5);
  }

  @Test
  void shouldGiveRecreatedStreamNewIdAndUuid() {
    StreamInfo first = createOrders();
    executeCommand(0, new Command.DeleteStream(first.id()));
    StreamInfo second = createOrders();
    assertThat(second.uuid()).isNotEqualTo(first.uuid());
    assertThat(stateMachine.getMetadata().isStreamDeleted(first.id())).isTrue();
    assertThat(stateMachine.getMetadata().isStreamDeleted(second.id() + 1)).isFalse();
  }

  @Test
  void shouldStartRecreatedStreamAboveEarlierLeaderEpochs() {
    StreamInfo first = createOrders();
    executeCommand(0, new Command.DeleteStream(first.id()));

    assertThat(createOrders().shards().getFirst().leaderEpoch())
        .isGreaterThan(first.shards().getFirst().leaderEpoch());
  }

  @Test
  void shouldLetRecreatedStreamInheritEarlierProducers() {
    StreamInfo first = createOrders();
    long firstProducerId = executeCommand(0, new Command.AllocateProducerIds(10)).value();
    executeCommand(0, new Command.DeleteStream(first.id()));

    assertThat(createOrders().inheritedProducerIdLimit()).isEqualTo(firstProducerId + 10);
  }

  @Test
  void shouldRefuseToDeleteSessionAndCatchAllStreams() {
    assertThat(executeCommand(0, new Command.DeleteStream(0)).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(executeCommand(0, new Command.DeleteStream(3)).status())
        .isEqualTo(Status.INVALID_CONFIG);
  }

  @Test
  void shouldChangeRetentionButNotTemplate() {
    int streamId = createOrders().id();
    StreamConfig shorter = new StreamConfig(CONFIG.template(), 1000, 2000, true);
    assertThat(executeCommand(0, new Command.UpdateStreamConfig(streamId, CONFIG, shorter)).isOk())
        .isTrue();
    for (StreamConfig invalid :
        List.of(
            shorter.withTemplate(TopicTemplate.parse("x/{key}")),
            new StreamConfig(CONFIG.template(), -2, 0, false))) {
      assertThat(
              executeCommand(0, new Command.UpdateStreamConfig(streamId, shorter, invalid))
                  .status())
          .isEqualTo(Status.INVALID_CONFIG);
    }
    assertThat(requireNonNull(stateMachine.getMetadata().getStream(streamId)).config())
        .isEqualTo(shorter);
  }

  @Test
  void shouldKeepDeadNodeAsReplicaOutsideIsr() {
    setLiveness(1, false);
    assertThat(createOrders().shards())
        .allMatch(
            shard ->
                shard.replicas().contains(1)
                    && !shard.isr().contains(1)
                    && shard.hasLeader()
                    && shard.leaderId() != 1);
  }

  @Test
  void shouldRouteUnmatchedAndInternalTopicsToCatchAllStream() {
    createOrders();
    assertThat(
            Stream.of("devices/d1/commands/x", "$streams/orders/k", "$sessions/k", "other")
                .map(stateMachine.getMetadata()::findStreamForTopic))
        .extracting(StreamInfo::name)
        .containsExactly("commands", "orders", "mqtt", "mqtt");
  }

  private StreamInfo createOrders() {
    CommandResult result = executeCommand(0, new CreateStream("orders", 3, CONFIG, false));
    return requireNonNull(stateMachine.getMetadata().getStream((int) result.value()));
  }
}
