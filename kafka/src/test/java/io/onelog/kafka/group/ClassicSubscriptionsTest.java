package io.onelog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The codec's hash table takes cubic time for these messages. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClassicSubscriptionsTest {
  private static final int TOPIC_COUNT = 20_000;

  private final ByteBuffer message = ByteBuffer.allocate(256 << 10).putShort((short) 1);

  @Test
  void shouldDecodeSubscriptionThatRepeatsOwnedTopic() {
    message.putInt(0).putInt(-1);
    writeRepeatedTopic();

    assertThat(ClassicSubscriptions.listOwnedTopics(message.array()))
        .isEqualTo(Collections.nCopies(TOPIC_COUNT, "t"));
  }

  @Test
  void shouldDecodeAssignmentThatRepeatsTopic() {
    writeRepeatedTopic();

    assertThat(ClassicSubscriptions.listAssignedTopics(message.array()))
        .isEqualTo(Collections.nCopies(TOPIC_COUNT, "t"));
  }

  private void writeRepeatedTopic() {
    message.putInt(TOPIC_COUNT);
    for (int partition = 0; partition < TOPIC_COUNT; partition++) {
      message.putShort((short) 1).put((byte) 't').putInt(1).putInt(partition);
    }
  }
}
