package io.onelog.session.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamMatcherTest {
  private final ClusterMetadata metadata =
      new ClusterMetadataBuilder()
          .addNodes(3)
          .addInitialStreams(1)
          .addStream(4, "orders", "$streams/orders/{key}/#", 1)
          .addStream(5, "status", "{key}/status", 1)
          .build();

  /** The expected streams are listed as name:key, with * for any key. */
  @ParameterizedTest
  @CsvSource({
    "devices/d1/commands,   commands:d1",
    "devices/d1/commands/#, commands:d1",
    "devices/+/readings/a,  readings:*",
    "devices/d1/+,          readings:d1 commands:d1 mqtt:*",
    "devices/d1,            mqtt:devices/d1",
    "devices/#,             readings:* commands:* mqtt:* status:devices",
    "'#',                   readings:* commands:* mqtt:* status:*",
    "+/orders/k,            mqtt:*",
    "$streams/orders/k,     mqtt:$streams/orders/k orders:k",
    "d1/status/a,           mqtt:d1/status/a",
    "d1/status/#,           mqtt:* status:d1",
  })
  void shouldFindStreamsAndKeysOfFilter(String filter, String expected) {
    String[] levels = StreamMatcher.splitLevels(filter);
    List<String> overlaps = new ArrayList<>();
    for (StreamInfo stream : metadata.getStreams()) {
      StreamMatcher matcher = new StreamMatcher(stream, metadata);
      if (!stream.isInternal() && matcher.overlapsFilter(levels)) {
        String key = Objects.requireNonNullElse(matcher.findKeyText(filter, levels), "*");
        overlaps.add(stream.name() + ":" + key);
      }
    }

    assertThat(String.join(" ", overlaps)).isEqualTo(expected);
  }
}
