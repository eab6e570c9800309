package io.onelog.security;

import static io.onelog.metadata.access.AccessOperation.READ;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.access.Resource;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Compares {@link Permissions} with a reference that uses regular expressions, for random streams,
 * rules and client ids over an alphabet small enough to enumerate every topic.
 */
class PermissionsPropertyTest {
  private static final List<String> TOPIC_LEVELS = List.of("a", "b", "ab", "", "$a", "z");
  private static final List<String> FILTER_LEVELS = List.of("a", "b", "ab", "", "$a", "+", "+");
  private static final List<String> TEMPLATE_LEVELS = List.of("a", "b", "$a", "+");
  private static final List<String> KEY_LEVELS =
      List.of(
          "a", "b", "+", "+", "a*", "{client_id}", "{client_id}*", "a{client_id}", "{principal}");
  private static final List<String> STREAM_PATTERNS =
      List.of("mqtt", "mqtt", "s0", "s1", "s*", "*");
  private static final List<String> CLIENT_IDS =
      List.of("a", "a", "b", "ab", "a/b", "+", "#", "$a", "*", "");
  private static final String PRINCIPAL_NAME = "b";
  private static final List<String> TOPICS = enumerateTopics();

  /** One random cluster and client. */
  private static final class Scenario {
    final AccessFixture fixture = new AccessFixture();
    final SplittableRandom random;
    final String clientId;
    final Permissions permissions;

    Scenario(long seed) {
      random = new SplittableRandom(seed);
      clientId = pickValue(CLIENT_IDS);
      permissions =
          fixture.authorizer.getPermissions(new Principal.Device(PRINCIPAL_NAME), clientId);
      for (int index = 0; index < 3; index++) {
        addStreamUnlessOverlapping("s" + index);
      }
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        String key = random.nextInt(4) == 0 ? "#" : createPath(KEY_LEVELS);
        fixture.addRule("role:device", READ, Resource.STREAM, pickValue(STREAM_PATTERNS), key);
      }
    }

    String pickValue(List<String> values) {
      return values.get(random.nextInt(values.size()));
    }

    String createPath(List<String> levels) {
      String path =
          Stream.generate(() -> pickValue(levels))
              .limit(random.nextInt(1, 4))
              .collect(Collectors.joining("/"));
      return random.nextInt(3) == 0 ? path + "/#" : path;
    }

    private void addStreamUnlessOverlapping(String name) {
      List<String> levels = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        levels.add(pickValue(TEMPLATE_LEVELS));
      }
      levels.add(random.nextInt(levels.size() + 1), "{key}");
      String text = String.join("/", levels) + (random.nextBoolean() ? "/#" : "");
      if (fixture.view.getMetadata().getStreams().stream()
          .noneMatch(stream -> stream.config().template().overlaps(TopicTemplate.parse(text)))) {
        fixture.addStream(name, text);
      }
    }

    /** Returns the reference's test of whether a topic may be received. */
    Predicate<String> createReference() {
      ClusterMetadata metadata = fixture.view.getMetadata();
      List<Pattern> patterns =
          metadata.getAccessControl().rules().stream()
              .filter(rule -> rule.operation() == READ && rule.resource() == Resource.STREAM)
              .map(rule -> Pattern.compile(toRegex(rule.name()) + " " + toRegex("/" + rule.key())))
              .toList();
      return topic -> {
        StreamInfo stream = requireNonNull(metadata.findStreamForTopic(topic));
        String key = requireNonNull(stream.config().template().match(topic)).key();
        return patterns.stream()
            .anyMatch(pattern -> pattern.matcher(stream.name() + " /" + key).matches());
      };
    }

    private String toRegex(String pattern) {
      boolean isPlain = clientId.matches("[^/+#$]+");
      return pattern
          .replace("*", "+")
          .replace("+", "[^/]*")
          .replace("/#", "(/.*)?")
          .replace("{principal}", PRINCIPAL_NAME)
          .replace("{client_id}", isPlain ? Pattern.quote(clientId) : "(?!)");
    }
  }

  @Property(tries = 150, seed = "23")
  void shouldAllowExactlyTheTopicsOfTheReference(@ForAll long seed) {
    Scenario scenario = new Scenario(seed);

    assertThat(TOPICS.stream().filter(scenario.permissions::canReceive).toList())
        .isEqualTo(TOPICS.stream().filter(scenario.createReference()).toList());
  }

  @Property(tries = 150, seed = "23")
  void shouldAcceptOnlyFiltersWhoseTopicsAreAllAllowed(@ForAll long seed) {
    Scenario scenario = new Scenario(seed);
    List<String> deniedTopics =
        TOPICS.stream().filter(scenario.createReference().negate()).toList();

    for (int round = 0; round < 60; round++) {
      String filter = round == 0 ? "#" : scenario.createPath(FILTER_LEVELS);
      if (TopicFilter.isValid(filter) && scenario.permissions.canSubscribe(filter)) {
        assertThat(deniedTopics)
            .as("filter=%s", filter)
            .noneMatch(topic -> TopicFilter.matches(filter, topic));
      }
    }
  }

  @Property(tries = 50, seed = "23")
  void shouldAcceptFilterWithoutWildcardExactlyIfItsTopicIsAllowed(@ForAll long seed) {
    Scenario scenario = new Scenario(seed);

    assertThat(TOPICS.stream().filter(scenario.permissions::canSubscribe).toList())
        .isEqualTo(TOPICS.stream().filter(scenario.createReference()).toList());
  }

  private static List<String> enumerateTopics() {
    List<String> topics = new ArrayList<>(TOPIC_LEVELS);
    List<String> longest = TOPIC_LEVELS;
    for (int levelCount = 2; levelCount <= 4; levelCount++) {
      longest =
          longest.stream()
              .flatMap(topic -> TOPIC_LEVELS.stream().map(level -> topic + "/" + level))
              .toList();
      topics.addAll(longest);
    }
    topics.remove("");
    return topics;
  }
}
