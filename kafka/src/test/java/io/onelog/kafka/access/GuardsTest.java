package io.onelog.kafka.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceDataCollection;
import org.junit.jupiter.api.Test;

class GuardsTest {
  private static final int TOPIC_COUNT = 200;

  private int hashCount;

  private final class CollidingTopic extends TopicProduceData {
    @Override
    public boolean equals(Object other) {
      return this == other;
    }

    @Override
    public int hashCode() {
      hashCount++;
      return 0;
    }
  }

  @Test
  void shouldRemoveCollidingItemsWithoutRehashingTheOthers() {
    TopicProduceDataCollection topics = new TopicProduceDataCollection(TOPIC_COUNT);
    for (int index = 0; index < TOPIC_COUNT; index++) {
      topics.add(new CollidingTopic().setName("t" + index));
    }
    hashCount = 0;

    List<TopicProduceData> denied =
        Guards.removeDenied(topics, topic -> topic.name().endsWith("77"));

    assertThat(hashCount).isLessThanOrEqualTo(TOPIC_COUNT);
    assertThat(denied).hasSize(TOPIC_COUNT - 2);
    assertThat(topics).map(TopicProduceData::name).containsExactly("t77", "t177");
  }
}
