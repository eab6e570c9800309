package io.onelog.stream.server.retained;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordEncoder;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import io.onelog.stream.server.migration.RetainedSnapshotV1;
import io.onelog.stream.server.migration.RetainedTopicsV1;
import io.onelog.stream.server.state.ChangeDispatcher;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedTableTest {
  private static final TopicTemplate READINGS = TopicTemplate.parse("devices/{key}/readings/#");
  private static final RetainedTable.Policy UNLIMITED = new RetainedTable.Policy(0, Long.MAX_VALUE);

  private ClusterMetadata metadata =
      new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build();
  private final MutableMetadataView view = new MutableMetadataView();
  private RetainedTable table = new RetainedTable(TopicTemplate.CATCH_ALL);
  private final List<ReplacedMessage> replacements = new ArrayList<>();
  private long endOffset;
  private long clientKey = Publication.NO_CLIENT;

  private void append(
      String topic, String payload, long expirySeconds, RetainedTable.Policy policy) {
    view.publish(metadata);
    Publication publication =
        new Publication()
            .setMessage(
                new MqttMessage(
                    topic,
                    1,
                    true,
                    payload.getBytes(UTF_8),
                    MessageProperties.NONE.withExpirySeconds(expirySeconds)));
    new TopicResolver(view).resolve(publication);
    WireWriter body = new WireWriter();
    new RecordEncoder().writeBody(publication, body);
    BatchWriter batch = new BatchWriter();
    batch.reset(endOffset++, 1);
    batch.appendRecord(0, new Slice().wrap(body.toByteArray()));
    table.addRecords(
        new RecordReader((_, _) -> InputStream.nullInputStream()).wrap(batch.finish()),
        policy,
        true,
        AppendTime.fromTimestamp(0),
        update -> new RetainedChange.Update(update.stored(), policy, clientKey),
        replacements);
  }

  private void append(String topic, String payload) {
    append(topic, payload, MessageProperties.NO_EXPIRY, UNLIMITED);
  }

  /** Scans two topics at a time. */
  private static List<String> listPayloads(RetainedTable source, String filter) {
    List<String> payloads = new ArrayList<>();
    for (String afterTopic = ""; afterTopic != null; ) {
      afterTopic =
          source.scanMessages(
              filter,
              afterTopic,
              Long.MAX_VALUE,
              2,
              retained -> payloads.add(new String(retained.message().payload(), UTF_8)));
    }
    return payloads;
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "+", "a", "a/#", "a/+", "+/b", "a/b/#", "a/+/c", "$a/#", "/#", "b"})
  void shouldScanExactlyTheMatchingTopics(String filter) {
    List<String> topics = List.of("$a", "/", "a", "a-", "a/", "a/b", "a/b/c", "a/bb", "a0", "c/b");
    topics.forEach(topic -> append(topic, topic));
    table.commitChanges(endOffset);

    assertThat(listPayloads(table, filter))
        .isEqualTo(topics.stream().filter(topic -> TopicFilter.matches(filter, topic)).toList());
  }

  @Test
  void shouldKnowFirstChangeOfEachTopicAcrossSnapshot() {
    table = new RetainedTable(READINGS);
    endOffset = 5;
    for (String payload : List.of("first", "", "last")) {
      append("devices/a/readings", payload);
      append("devices/b/readings", "");
    }
    table.commitChanges(endOffset);

    RetainedTable restored = restoreTable(READINGS);

    assertThat(restored.hasChangedTopicBelow("devices/a/readings", 5)).isFalse();
    assertThat(restored.hasChangedTopicBelow("devices/a/readings", 6)).isTrue();
    assertThat(restored.hasChangedTopicBelow("devices/b/readings", 6)).isFalse();
    assertThat(restored.hasChangedTopicBelow("devices/b/readings", 7)).isTrue();
  }

  @Test
  void shouldReportReplacedMessageAndItsPublisherUnlessUncommittedRemovalCoversIt() {
    clientKey = 11;
    append("a", "removed");
    clientKey = 22;
    append("b", "replaced");
    table.addChange(new RetainedChange.Removal(endOffset, 11, null));

    clientKey = 33;
    append("a", "new");
    append("b", "");

    assertThat(replacements)
        .map(
            replaced ->
                List.of(replaced.offset(), replaced.previous().offset(), replaced.clientKey()))
        .containsExactly(List.of(3L, 1L, 22L));
  }

  @Test
  void shouldHideUncommittedChangesButSnapshotThem() {
    append("a", "old");
    append("b", "deleted");
    append("a", "new");
    append("b", "");
    table.commitChanges(2);
    RetainedTable restored = restoreTable(TopicTemplate.CATCH_ALL);

    assertThat(listPayloads(table, "#")).containsExactly("old", "deleted");
    assertThat(listPayloads(restored, "#")).containsExactly("new");
    assertThat(restored.findMessage(0)).isNull();
    assertThat(restored.findMessage(2)).isNotNull();
  }

  @Test
  void shouldRememberRemovedTopicsAcrossSnapshot() {
    table = new RetainedTable(READINGS);
    append("devices/expired/readings", "value", 1, UNLIMITED);
    append("devices/deleted/readings", "");
    append("devices/present/readings", "value", 9, new RetainedTable.Policy(5000, Long.MAX_VALUE));
    table.commitChanges(endOffset);

    RetainedTable restored = restoreTable(READINGS);
    assertThat(restored.getCount()).isOne();
    assertThat(List.of("expired", "deleted", "present", "unused"))
        .filteredOn(key -> restored.hasChangedTopic("devices/" + key + "/readings"))
        .containsExactly("expired", "deleted", "present");
  }

  @Test
  void shouldReportExactlyTheRemovedTopicsAfterManyRemovals() {
    table = new RetainedTable(READINGS);
    List<String> topics = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      topics.add("devices/" + index + "/readings");
      append(topics.getLast(), "");
    }
    table.commitChanges(endOffset);

    assertThat(topics).allMatch(restoreTable(READINGS)::hasChangedTopic);
    assertThat(restoreTable(READINGS).hasChangedTopic("devices/unused/readings")).isFalse();
  }

  @Test
  void shouldKeepTombstoneThatIsInheritedOrNewerThanItsCheck() {
    table = new RetainedTable(READINGS);
    String inherited = "devices/inherited/readings";
    String repeated = "devices/repeated/readings";
    List<String> topics = List.of(inherited, repeated, "devices/obsolete/readings");
    topics.forEach(topic -> append(topic, ""));
    long checkedOffset = endOffset;
    append(repeated, "");

    table.addChange(
        new RetainedChange.TombstoneCollection(
            endOffset,
            checkedOffset,
            Tombstones.hashTopics(topics),
            Tombstones.hashTopics(List.of(inherited))));
    table.commitChanges(endOffset);

    assertThat(topics)
        .filteredOn(restoreTable(READINGS)::hasChangedTopic)
        .containsExactly(inherited, repeated);
  }

  private RetainedTable restoreTable(TopicTemplate template) {
    RetainedTable restored = new RetainedTable(template);
    table.listChanges().stream()
        .map(RetainedChange.CODEC::encode)
        .forEach(bytes -> restored.applyChange(RetainedChange.CODEC.decode(bytes)));
    return restored;
  }

  @Test
  void shouldRemoveStaleValueWhenNewOneDoesNotFit() {
    append("a", "small");
    append("a", "x".repeat(1000), MessageProperties.NO_EXPIRY, new RetainedTable.Policy(0, 1000));

    assertThat(table.commitChanges(endOffset)).isOne();
    assertThat(table.getCount()).isZero();
  }

  @Test
  void shouldRefuseSnapshotThatRepeatsTopic() {
    WireWriter snapshot = new WireWriter().writeUnsignedVarint(2);
    for (int offset = 0; offset < 2; offset++) {
      RecordCodec.of(RetainedTable.Stored.class)
          .write(snapshot, new RetainedTable.Stored("a", offset, 1, 1, new byte[1]));
    }
    snapshot.writeUnsignedVarint(0);

    assertThatThrownBy(
            () ->
                RetainedSnapshotV1.readSnapshot(
                    new WireReader(snapshot.getView()),
                    new RetainedPart(new ChangeDispatcher(), TopicTemplate.CATCH_ALL),
                    new RetainedTopicsV1(TopicTemplate.CATCH_ALL)))
        .isInstanceOf(DecodeException.class);
  }

  @Test
  void shouldRemoveEveryTopicOfKeyBehindLevelWildcard() {
    metadata =
        new ClusterMetadataBuilder()
            .addNodes(3)
            .addInitialStreams(1)
            .activateNewestVersion()
            .addStream(4, "s", "s/+/{key}/#", 1)
            .build();
    TopicTemplate template = TopicTemplate.parse("s/+/{key}/#");
    table = new RetainedTable(template);
    append("s/state/d1", "removed");
    append("s/config/d1/meter", "removed");
    append("s/d1/d10", "kept");
    table.commitChanges(endOffset);

    table.addChange(new RetainedChange.Removal(endOffset, 9, template.formatTopic("d1", null)));
    table.commitChanges(endOffset);

    assertThat(listPayloads(table, "#")).containsExactly("kept");
  }

  @Test
  void shouldRemoveExpiredMessagesByLoggedTime() {
    append("a", "expired", 1, UNLIMITED);
    append("b", "current", 9, UNLIMITED);
    append(
        "c", "later", MessageProperties.NO_EXPIRY, new RetainedTable.Policy(5000, Long.MAX_VALUE));
    table.commitChanges(endOffset);

    assertThat(listPayloads(table, "#")).containsExactly("current", "later");
  }

  @Test
  void shouldWithdrawOnlySupersededMessagesOfDeletedStream() {

    append("alarms/1", "alarm");
    append("tariffs/1", "tariff");
    table.addChange(new RetainedChange.Transfer(endOffset, 4, TopicTemplate.parse("alarms/{key}")));
    table.addChange(
        new RetainedChange.Transfer(endOffset, 5, TopicTemplate.parse("tariffs/{key}")));
    table.addChange(
        new RetainedChange.QuotaRelease(endOffset, endOffset, List.of("alarms/1", "tariffs/1")));
    table.addChange(new RetainedChange.TransferRemoval(endOffset, 4));
    table.commitChanges(endOffset);

    assertThat(restoreTable(TopicTemplate.CATCH_ALL).getSizeBytes()).isZero();
    assertThat(table.hasMessage("alarms/1")).isFalse();
    assertThat(table.hasMessage("tariffs/1")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRemoveInSlicesWhoseSnapshotsAllHaveTheSameResult(boolean isDeviceRemoval) {
    clientKey = 7;
    for (int index = 0; index < 100; index++) {
      append("alarms/" + index, "value");
    }
    table.addChange(new RetainedChange.Transfer(endOffset, 4, TopicTemplate.parse("alarms/{key}")));
    if (isDeviceRemoval) {
      table.addChange(new RetainedChange.Removal(endOffset, clientKey, "alarms"));
    } else {
      table.addChange(new RetainedChange.TransferArchival(endOffset, 4, 0));
      table.addChange(new RetainedChange.TransferRemoval(endOffset, 4));
    }
    append("alarms/99", "newer");

    List<RetainedTable> copies = new ArrayList<>(List.of(table));
    for (int count = 100; table.commitSlice(endOffset, 7) >= 0; count = table.getCount()) {
      assertThat(table.getCount()).isGreaterThanOrEqualTo(count - 7);
      RetainedTable copy = new RetainedTable(TopicTemplate.CATCH_ALL);
      table.listChanges().forEach(copy::applyChange);
      copies.add(copy);
    }

    assertThat(table.getArchive().getSizeBytes() > 0).isEqualTo(!isDeviceRemoval);
    assertThat(copies)
        .hasSizeGreaterThan(100 / 7)
        .allSatisfy(
            copy -> {
              assertThat(copy.listTopicsAfter("", 100)).containsExactly("alarms/99");
              assertThat(copy.listChanges()).isEqualTo(table.listChanges());
            });
  }
}
