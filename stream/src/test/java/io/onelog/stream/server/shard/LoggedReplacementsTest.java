package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.server.retained.Replacement;
import io.onelog.stream.server.state.RecordTimes;
import io.onelog.stream.server.state.StateChanges;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggedReplacementsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepOtherChangesAndTheirFirst(boolean hasAppendTime) {
    List<Replacement> replacements =
        List.of(new Replacement(9, "a/é", 3, 2, -7), new Replacement(10, "b", 9, 0, 0));
    WireWriter log = new WireWriter();
    if (hasAppendTime) {
      StateChanges.startChange(RecordTimes.LEGACY_APPEND_TIME, 1234, log);
    }
    new StreamShardState(TopicTemplate.NONE).getRetainedPart().setDeletionNumber(5, log);
    assertThat(LoggedReplacements.readReplacements(log.getView())).isEmpty();

    ByteBuffer changes = LoggedReplacements.insertReplacements(log.getView(), replacements);

    assertThat(LoggedReplacements.readReplacements(changes)).isEqualTo(replacements);
    assertThat(changes.get(1) == RecordTimes.LEGACY_APPEND_TIME).isEqualTo(hasAppendTime);
    StreamShardState state = new StreamShardState(TopicTemplate.parse("a/{key}"));
    state.apply(changes);
    assertThat(state.getRetainedPart().getDeletionNumber()).isEqualTo(5);
  }
}
