package io.onelog.metadata.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
  @Test
  void shouldKeepMaximumAboveMinimumThatRatisHasAlreadyRead() {
    RaftProperties properties = RatisConfig.DEFAULT.toProperties(Path.of("unused"));
    TimeDuration second = TimeDuration.ONE_SECOND;
    ElectionBackoff.raiseFirstElectionTimeouts(properties, second.multiply(8), second.multiply(10));
    TimeDuration minimum = RaftServerConfigKeys.Rpc.firstElectionTimeoutMin(properties);

    ElectionBackoff.raiseFirstElectionTimeouts(properties, second.multiply(4), second.multiply(5));

    assertThat(minimum).isEqualTo(second.multiply(8));
    assertThat(RaftServerConfigKeys.Rpc.firstElectionTimeoutMax(properties)).isGreaterThan(minimum);
  }
}
