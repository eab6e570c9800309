package io.onelog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicTemplateTest {
  private static final List<String> LEVELS = List.of("a", "b", "");
  private static final int MAX_LEVEL_COUNT = 4;

  @ParameterizedTest
  @CsvSource({
    "devices/{key}/readings/#, devices/d42/readings, d42,",
    "devices/{key}/readings/#, devices/d42/readings/, d42, ''",
    "devices/{key}/readings/#, devices/d42/readings/a/b, d42, a/b",
    "devices/{key}/readings/#, devices//readings, '',",
    "{key}/status, k/status, k,",
    "a/{key}/#, a/k/x, k, x",
    "s/+/+/{key}/#, s/g/DATA/e, e, g/DATA",
    "s/+/+/{key}/#, s/g/DATA/e/meter/1, e, g/DATA/meter/1",
    "+/{key}/a/+, /k/a/, k, /",
    "a/{key}/+/#, a/k/, k, ''",
    "a/{key}/+/#, a/k//, k, /",
    "'#', any/topic, any/topic,"
  })
  void shouldSplitTopicAndRebuildIt(
      String text, String topic, String key, @Nullable String suffix) {
    TopicTemplate template = TopicTemplate.parse(text);
    assertThat(template.match(topic)).isEqualTo(new TopicTemplate.Match(key, suffix));
    assertThat(template.formatTopic(key, suffix)).isEqualTo(topic);
    assertThat(template).hasToString(text);
  }

  @ParameterizedTest
  @CsvSource({
    "devices/{key}/readings/#, devices/d42/readingsX",
    "devices/{key}/readings/#, devices/d42",
    "devices/{key}/readings/#, devices/a/b/readings",
    "a/+/{key}, a/k",
    "a/{key}/+, a/k",
    "a/{key}/+, a/k/x/y",
    "+/a/{key}, x/ab/k",
    "a/{key}, a/k/x",
    "a/{key}, a"
  })
  void shouldNotMatchOtherTopics(String text, String topic) {
    assertThat(TopicTemplate.parse(text).match(topic)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "a/b",
        "a/#",
        "a{key}/b",
        "{key}/{key}",
        "a+/{key}",
        "{key}/+a",
        "++/{key}",
        "+{key}",
        "+/+/#",
        "{key}/#/a",
        "{key}/a#",
        "{id}/{key}"
      })
  void shouldRejectInvalidTemplate(String text) {
    assertThatThrownBy(() -> TopicTemplate.parse(text))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Property(seed = "1", tries = 300)
  void shouldOverlapExactlyWhenSomeTopicMatchesBoth(
      @ForAll("createTemplates") TopicTemplate first,
      @ForAll("createTemplates") TopicTemplate second) {
    boolean expected =
        listTopics(MAX_LEVEL_COUNT)
            .anyMatch(topic -> first.matches(topic) && second.matches(topic));
    assertThat(first.overlaps(second)).isEqualTo(expected);
  }

  @Provide
  Arbitrary<TopicTemplate> createTemplates() {
    return Arbitraries.randomValue(
        random -> {
          List<String> levels = new ArrayList<>();
          random
              .ints(random.nextInt(MAX_LEVEL_COUNT), 0, LEVELS.size() + 1)
              .forEach(index -> levels.add(index == LEVELS.size() ? "+" : LEVELS.get(index)));
          levels.add(random.nextInt(levels.size() + 1), "{key}");
          return TopicTemplate.parse(String.join("/", levels) + (random.nextBoolean() ? "/#" : ""));
        });
  }

  private static Stream<String> listTopics(int maxLevelCount) {
    return maxLevelCount == 1
        ? LEVELS.stream()
        : Stream.concat(
            LEVELS.stream(),
            listTopics(maxLevelCount - 1)
                .flatMap(topic -> LEVELS.stream().map(level -> topic + "/" + level)));
  }
}
