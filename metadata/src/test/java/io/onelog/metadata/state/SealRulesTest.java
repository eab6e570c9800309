package io.onelog.metadata.state;

import static io.onelog.metadata.BaseOffset.createResolved;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamDeletion.OffsetRange;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.protocol.MetadataDelta;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealRulesTest extends StateMachineTestBase {
  private static final String NAME = "orders";
  private static final String GROUP_ID = "billing";
  private static final NodeBuild VERSION_4_BUILD = new NodeBuild("new", 4, 5000);

  @Test
  void shouldRemoveUnreadStreamWithoutMqttTopicsAtOnce() {
    deleteStream(createStream(2));

    assertThat(stateMachine.getMetadata().getSealedStreams()).isEmpty();
    createStream(2);
    assertThat(getStream().baseOffsets()).isEmpty();
  }

  @Test
  void shouldResolveBaseThroughStreamThatWasDeletedWhileItWaited() {
    int firstId = createAndDeleteReadStream(1);
    deleteStream(createStream(1));
    createStream(1);
    assertThat(getStream().getBaseOffset(0).isPending()).isTrue();

    reportShard(firstId, 0, 70, false);

    assertThat(getStream().baseOffsets()).containsExactly(createResolved(70));
    assertThat(stateMachine.getMetadata().getSealedStreams()).isEmpty();
  }

  @Test
  void shouldContinuePartitionThatIntermediateStreamLacked() {
    int firstId = createAndDeleteReadStream(2);
    reportShard(firstId, 0, 10, false);
    int secondId = createStream(1);
    deleteStream(secondId);
    reportShard(secondId, 0, 15, false);
    createStream(1);

    executeCommand(0, new Command.AddShards(NAME, 3, false, List.of()));
    reportShard(firstId, 1, 20, false);

    assertThat(getStream().baseOffsets()).containsExactly(createResolved(15), createResolved(20));
    assertThat(getStream().getBaseOffset(2)).isEqualTo(BaseOffset.ZERO);
  }

  @Test
  void shouldKeepOnlyShardThatHoldsPacketIds() {
    int streamId = createAndDeleteReadStream(2);
    ClusterMetadata before = stateMachine.getMetadata();

    reportShard(streamId, 0, 10, true);
    reportShard(streamId, 1, 20, false);

    ClusterMetadata image =
        MetadataDelta.between(before, stateMachine.getMetadata()).applyTo(before, 0);
    assertThat(image.isStreamDeleted(streamId)).isTrue();
    assertThat(image.getStreamByName(NAME)).isNull();
    assertThat(image.getShard(new ShardId(streamId, 0))).isNotNull();
    assertThat(image.getShard(new ShardId(streamId, 1))).isNull();
    reportShard(streamId, 0, 10, false);
    assertThat(stateMachine.getMetadata().getSealedStreams()).isEmpty();
  }

  @Test
  void shouldNotAwaitShardWhoseReplicasAreAllLost() {
    createAndDeleteReadStream(1);
    registerNode(3, 1);
    createStream(1);
    List<Integer> lostIds = List.of(0, 1, 2);
    lostIds.forEach(nodeId -> setLiveness(nodeId, false));

    assertThat(executeCommand(3, new Command.AcceptDataLoss(lostIds)).isOk()).isTrue();

    assertThat(getStream().getBaseOffset(0).isPending()).isFalse();
    assertThat(stateMachine.getMetadata().getSealedStreams()).isEmpty();
  }

  @Test
  void shouldRestoreEndOffsetsAndSealsFromSnapshot() {
    int streamId = createAndDeleteReadStream(2);
    reportShard(streamId, 0, 10, false);

    ControllerStateMachine restored = new ControllerStateMachine();
    restored.restoreSnapshot(stateMachine.captureSnapshot().get());

    assertThat(restored.captureSnapshot().get()).isEqualTo(stateMachine.captureSnapshot().get());
    assertThat(restored.getMetadata().getSealedStreams())
        .isEqualTo(stateMachine.getMetadata().getSealedStreams())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldContinueOffsetsThatOutcomesHaveNamed(boolean isSwitchedOff) {
    List.of(0, 1, 2).forEach(nodeId -> applyRecord(createRegistration(nodeId, 1, VERSION_4_BUILD)));
    for (Command command :
        List.of(new Command.FinalizeUpgrade(4), new Command.ReportVersionPrepared(4))) {
      List.of(0, 1, 2).forEach(nodeId -> executeCommand(nodeId, command));
    }
    StreamConfig silent = createConfig(EventSetting.DEFAULT);
    StreamConfig reported = silent.withEvents(EventSetting.ON);
    executeCommand(0, new Command.CreateStream(NAME, 1, reported, false));
    int streamId = getStream().id();
    if (isSwitchedOff) {
      executeCommand(0, new Command.UpdateStreamConfig(streamId, getStream().config(), silent));
    }
    deleteStream(streamId);
    reportShard(streamId, 0, 70, false);
    createStream(1);

    assertThat(getStream().baseOffsets()).containsExactly(createResolved(70));
  }

  @Test
  void shouldPublishOffsetRangesOfDeletedStreamWithOutcomes() {
    NodeBuild build = new NodeBuild("new", 6, 5000);
    List.of(0, 1, 2).forEach(nodeId -> applyRecord(createRegistration(nodeId, 1, build)));
    for (Command command :
        List.of(new Command.FinalizeUpgrade(6), new Command.ReportVersionPrepared(6))) {
      List.of(0, 1, 2).forEach(nodeId -> executeCommand(nodeId, command));
    }
    executeCommand(0, new Command.CreateStream(NAME, 2, createConfig(EventSetting.ON), false));
    int streamId = getStream().id();
    deleteStream(streamId);
    reportShard(streamId, 1, 70, false);

    assertThat(stateMachine.getMetadata().getRecentDeletions().getLast().offsetRanges())
        .containsExactly(new OffsetRange(0, OffsetRange.PENDING), new OffsetRange(0, 70));
  }

  @Test
  void shouldTrimOldestOffsetRanges() {
    StreamDeletion deletion =
        new StreamDeletion(
            1,
            1,
            TopicTemplate.NONE,
            Collections.nCopies(DeletedOffsetRanges.MAX_RANGE_COUNT, new OffsetRange(0, 1)));

    assertThat(DeletedOffsetRanges.trimRanges(List.of(deletion, deletion)))
        .containsExactly(deletion.withOffsetRanges(List.of()), deletion);
  }

  @Test
  void shouldForgetOldestNamesBeyondTheLimit() {
    DeletedTopics topics = new DeletedTopics(_ -> {});
    List<BaseOffset> endOffsets =
        Collections.nCopies(DeletedTopics.MAX_ITEM_COUNT / 3, BaseOffset.ZERO);

    for (String name : List.of("a", "b", "a", "c")) {
      topics.addTopic(new DeletedTopics.Topic(name, endOffsets, Set.of(GROUP_ID), false));
    }

    assertThat(topics.listTopics()).extracting(DeletedTopics.Topic::name).containsExactly("a", "c");
  }

  @Test
  void shouldContinueOffsetsOfNameThatLaterDeletionsHaveEvicted() {
    NodeBuild build = new NodeBuild("new", 6, 5000);
    List.of(0, 1, 2).forEach(nodeId -> applyRecord(createRegistration(nodeId, 1, build)));
    for (Command command :
        List.of(new Command.FinalizeUpgrade(6), new Command.ReportVersionPrepared(6))) {
      List.of(0, 1, 2).forEach(nodeId -> executeCommand(nodeId, command));
    }
    int streamId = createAndDeleteReadStream(2);
    reportShard(streamId, 0, 70, false);
    reportShard(streamId, 1, 20, false);
    int shardCount = 100;
    for (int number = 0; number < DeletedTopics.MAX_ITEM_COUNT / shardCount; number++) {
      int otherId = createAndDeleteReadStream("other" + number, shardCount);
      assertThat(stateMachine.getMetadata().getSealedStreams().getFirst().baseOffsets()).isEmpty();
      executeCommand(
          0,
          new Command.ReportSealedShards(
              IntStream.range(0, shardCount)
                  .mapToObj(
                      index ->
                          new Command.SealedShard(new ShardId(otherId, index), 9, false, false))
                  .toList()));
    }
    stateMachine.restoreSnapshot(stateMachine.captureSnapshot().get());

    createStream(2);

    assertThat(getStream().baseOffsets()).containsExactly(createResolved(70), createResolved(70));
  }

  private int createAndDeleteReadStream(int shardCount) {
    return createAndDeleteReadStream(NAME, shardCount);
  }

  private int createAndDeleteReadStream(String name, int shardCount) {
    int streamId = createStream(name, shardCount);
    var offsets = Map.of(new ShardId(streamId, 0), new CommittedOffset(5, -1, ""));
    assertThat(executeCommand(0, new Command.CommitOffsets(GROUP_ID, -1, offsets)).isOk()).isTrue();
    deleteStream(streamId);
    return streamId;
  }

  private int createStream(int shardCount) {
    return createStream(NAME, shardCount);
  }

  private int createStream(String name, int shardCount) {
    var config =
        new StreamConfig(TopicTemplate.NONE, StreamConfig.UNLIMITED, StreamConfig.UNLIMITED, false);
    assertThat(executeCommand(0, new Command.CreateStream(name, shardCount, config, false)).isOk())
        .isTrue();
    return requireNonNull(stateMachine.getMetadata().getStreamByName(name)).id();
  }

  private void deleteStream(int streamId) {
    assertThat(executeCommand(0, new Command.DeleteStream(streamId)).isOk()).isTrue();
  }

  private void reportShard(int streamId, int index, long endOffset, boolean holdsPacketIds) {
    executeCommand(
        0,
        new Command.ReportSealedShards(
            List.of(
                new Command.SealedShard(
                    new ShardId(streamId, index), endOffset, holdsPacketIds, false))));
  }

  private StreamInfo getStream() {
    return requireNonNull(stateMachine.getMetadata().getStreamByName(NAME));
  }

  private static StreamConfig createConfig(EventSetting events) {
    return new StreamConfig(
            TopicTemplate.parse("orders/{key}"),
            StreamConfig.UNLIMITED,
            StreamConfig.UNLIMITED,
            false)
        .withEvents(events);
  }
}
