package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventStreamRulesTest extends StateMachineTestBase {
  @Test
  void shouldCreateStreamsOutsideSequenceAtFinalization() {
    assertThat(getMetadata().getStreamByName("onelog.presence")).isNull();

    activateVersion3();

    assertThat(getMetadata().getStreamByName("onelog.presence").getKind())
        .isEqualTo(StreamKind.PRESENCE_EVENTS);
    assertThat(getMetadata().getStreamByName("onelog.deliveries").getKind())
        .isEqualTo(StreamKind.DELIVERY_EVENTS);
    assertThat(getMetadata().getStreams())
        .filteredOn(StreamInfo::areEventsEnabled)
        .extracting(StreamInfo::name)
        .containsExactly("commands", "onelog.deliveries", "onelog.presence");
    assertThat(getMetadata().getDeletedStreamCount()).isZero();
    assertThat(createStream("orders", "orders/{key}").value()).isEqualTo(4);
    executeCommand(0, new Command.DeleteStream(4, true));
    assertThat(getMetadata().getRecentDeletions().getLast().number())
        .isEqualTo(getMetadata().getDeletedStreamCount())
        .isOne();
  }

  @Test
  void shouldKeepClientStreamOfSameNameUntilItIsDeleted() {
    createStream("onelog.presence", "none");
    activateVersion3();
    assertThat(getMetadata().getStreamByName("onelog.presence").getKind())
        .isEqualTo(StreamKind.CLIENT);
    assertThat(getMetadata().getStream(StreamKind.DELIVERY_EVENTS_ID)).isNotNull();

    executeCommand(0, new Command.DeleteStream(4, true));

    assertThat(getMetadata().getStreamByName("onelog.presence").getKind())
        .isEqualTo(StreamKind.PRESENCE_EVENTS);
  }

  @Test
  void shouldRefuseDeletion() {
    activateVersion3();

    assertThat(
            executeCommand(0, new Command.DeleteStream(StreamKind.PRESENCE_EVENTS_ID, true))
                .message())
        .contains("built in");
    assertThat(getMetadata().getStream(StreamKind.PRESENCE_EVENTS_ID)).isNotNull();
  }

  @Test
  void shouldAcceptTemplateThatStartsWithKey() {
    activateVersion3();

    assertThat(createStream("status", "{key}/presence/x").isOk()).isTrue();
    assertThat(createStream("own", "$onelog/deliveries/{key}/#").isOk()).isFalse();
    assertThat(getMetadata().findStreamForTopic("d1/presence/x").name()).isEqualTo("status");
    assertThat(getMetadata().findStreamForTopic("$onelog/presence/x").name())
        .isEqualTo("onelog.presence");
  }

  @Test
  void shouldAcceptLevelWildcardsFromFinalizationOn() {
    assertThat(createStream("plant", "plant/+/+/{key}/#").status())
        .isEqualTo(CommandResult.Status.VERSION_INACTIVE);
    activateVersion3();

    int streamId = (int) createStream("plant", "plant/+/+/{key}/#").value();

    assertThat(createStream("depot", "plant/depot/{key}/data").message()).contains("overlaps");
    assertThat(createStream("any", "+/{key}/readings").message()).contains("overlaps");
    assertThat(createStream("state", "plant/STATE/{key}").isOk()).isTrue();
    assertThat(getMetadata().getStreamByName("mqtt").config().partitionsByEdgeNode())
        .as("an upgrade moves no key")
        .isFalse();
    executeCommand(0, new Command.DeleteStream(streamId, true));
    assertThat(createStream("depot", "plant/depot/{key}/data").isOk()).isTrue();
  }

  @Test
  void shouldNotChangePartitioningWithSettings() {
    activateVersion3();
    StreamInfo stream = getMetadata().getStreamByName("mqtt");

    executeCommand(
        0,
        new Command.UpdateStreamConfig(
            stream.id(),
            stream.config(),
            stream.config().withRetentionMs(1).withEdgeNodePartitioning(true)));

    assertThat(getMetadata().getStreamByName("mqtt").config())
        .isEqualTo(stream.config().withRetentionMs(1));
  }

  @ParameterizedTest
  @CsvSource({"1,1", "4,2", "7,1", "48,3", "96,6", "480,30"})
  void shouldDivideSessionShardCount(int sessionShardCount, int expected) {
    assertThat(EventStreamRules.computeShardCount(sessionShardCount)).isEqualTo(expected);
  }

  private ClusterMetadata getMetadata() {
    return stateMachine.getMetadata();
  }

  private CommandResult createStream(String name, String template) {
    return executeCommand(
        0,
        new Command.CreateStream(
            name,
            1,
            StreamConfig.createDefault(name).withTemplate(TopicTemplate.parse(template)),
            false,
            List.of()));
  }
}
