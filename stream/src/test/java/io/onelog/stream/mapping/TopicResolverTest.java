package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.stream.record.Slice;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopicResolverTest {
  private static final int CATCH_ALL_ID = 3;

  private final MutableMetadataView view = new MutableMetadataView();
  private final TopicResolver resolver = new TopicResolver(view);

  @Test
  void shouldFollowDeletionAndReplacementOfTemplatesWithCommonLevels() {
    ClusterMetadataBuilder metadata =
        new ClusterMetadataBuilder()
            .addNodes(3)
            .addInitialStreams(1)
            .addStream(4, "short", "a/{key}", 1)
            .addStream(5, "long", "a/{key}/b", 1);
    assertThat(resolveTopics(metadata)).containsExactly(4, 5);
    assertThat(resolveTopics(metadata.removeStream(4))).containsExactly(CATCH_ALL_ID, 5);
    assertThat(resolveTopics(metadata.addStream(6, "short", "a/{key}", 1))).containsExactly(6, 5);
    assertThat(resolveTopics(metadata.removeStream(5))).containsExactly(6, CATCH_ALL_ID);
    assertThat(resolveTopics(metadata.removeStream(6).addStream(7, "both", "a/{key}/#", 1)))
        .containsExactly(7, 7);
    assertThat(resolveTopics(metadata.removeStream(7))).containsExactly(CATCH_ALL_ID, CATCH_ALL_ID);
  }

  @Test
  void shouldFindShardThatTopicHadBeforeItsStreamWasCreated() {
    ClusterMetadataBuilder metadata =
        new ClusterMetadataBuilder().addNodes(3).addInitialStreams(48);
    List<String> topics = List.of("a/k", "a/%2B", "a/%25", "a/%2F/b", "a/", "a/é");
    view.publish(metadata.build());
    List<ShardId> expected = topics.stream().map(this::resolveTopic).toList();

    view.publish(metadata.addStream(4, "new", "a/{key}/#", 1).build());
    assertThat(topics.stream().map(resolver::findCatchAllShard)).isEqualTo(expected);

    view.publish(metadata.removeStream(CATCH_ALL_ID).build());
    assertThat(resolver.findCatchAllShard("a/k")).isNull();
  }

  @Test
  void shouldSplitTopicAsTemplateWithLevelWildcardsDoes() {
    ClusterMetadataBuilder metadata =
        new ClusterMetadataBuilder()
            .addNodes(3)
            .addInitialStreams(1)
            .activateNewestVersion()
            .addStream(4, "s", "é/+/a/{key}/+/#", 1);
    view.publish(metadata.build());
    TopicTemplate template = TopicTemplate.parse("é/+/a/{key}/+/#");

    for (String topic : List.of("é/ü/a/k/x", "é//a//", "é/g/a/k/x/", "é/g/a/k/x/y/z")) {
      Publication publication =
          new Publication()
              .setMessage(new MqttMessage(topic, 1, false, new byte[0], MessageProperties.NONE));
      assertThat(resolver.resolve(publication)).isEqualTo(new ShardId(4, 0));
      assertThat(
              new TopicTemplate.Match(
                  publication.getKey().toString(), publication.getSubtopic().toString()))
          .isEqualTo(template.match(topic));
    }
    assertThat(resolveTopic("é/g/a/k").streamId()).isEqualTo(CATCH_ALL_ID);
    view.publish(metadata.removeStream(4).build());
    assertThat(resolveTopic("é/g/a/k/x").streamId()).isEqualTo(CATCH_ALL_ID);
  }

  @Test
  void shouldPartitionOnlySparkplugTopicsByEdgeNode() {
    assertThat(
            Stream.of("NBIRTH/e", "DBIRTH/e/meter", "NDATA/e", "DDATA/e/meter", "NDEATH/e")
                .map(suffix -> selectShard("spBv1.0/g/" + suffix, true)))
        .containsOnly(selectShard("spBv1.0/g/NCMD/e", true));
    for (String format : List.of("spBv1.0/g%d/NDATA/e", "spBv1.0/g/NDATA/e%d")) {
      assertThat(
              IntStream.range(0, 1000)
                  .map(index -> selectShard(String.format(format, index), true))
                  .distinct())
          .hasSize(48);
    }
    for (String key :
        List.of("spBv1.0/STATE/host", "spBv1.0/g", "spBv1.0/", "spBv1.01/g/NDATA/e")) {
      assertThat(selectShard(key, true)).isEqualTo(selectShard(key, false));
    }
  }

  private static int selectShard(String key, boolean partitionsByEdgeNode) {
    return Partitioner.selectShard(new Slice().wrap(key.getBytes(UTF_8)), 48, partitionsByEdgeNode);
  }

  private ShardId resolveTopic(String topic) {
    MqttMessage message = new MqttMessage(topic, 1, false, new byte[0], MessageProperties.NONE);
    return requireNonNull(resolver.resolve(new Publication().setMessage(message)));
  }

  private List<Integer> resolveTopics(ClusterMetadataBuilder metadata) {
    view.publish(metadata.build());
    return Stream.of("a/k", "a/k/b").map(topic -> resolveTopic(topic).streamId()).toList();
  }
}
