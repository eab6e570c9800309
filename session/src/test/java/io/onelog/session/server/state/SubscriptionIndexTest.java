package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.Subscription;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class SubscriptionIndexTest {
  @Property(seed = "1", tries = 500)
  void shouldFindExactlyTheMatchingSubscriptionsAfterRemovals(
      @ForAll("filters") List<String> filters, @ForAll("topic") String topic) {
    SubscriptionIndex index = new SubscriptionIndex();
    Session session = new Session("client", 1);
    List<ActiveSubscription> added =
        filters.stream()
            .map(filter -> new ActiveSubscription(session, Subscription.of(filter, 1)))
            .toList();
    added.forEach(index::addSubscription);
    List<ActiveSubscription> expected = new ArrayList<>();
    for (int position = 0; position < added.size(); position++) {
      if (position % 3 == 1) {
        index.removeSubscription(added.get(position));
      } else if (TopicFilter.matches(filters.get(position), topic)) {
        expected.add(added.get(position));
      }
    }

    List<IndexEntry> entries = new ArrayList<>();
    index.collectMatches(topic, entries);
    List<IndexEntry> matches = new ArrayList<>();
    for (IndexEntry entry : entries) {
      if (entry instanceof SubscriberSet set) {
        Stream.generate(set.getConnected()::rotateFirst).limit(set.getSize()).forEach(matches::add);
      } else {
        matches.add(entry);
      }
    }
    assertThat(matches).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Provide
  Arbitrary<List<String>> filters() {
    return joinLevels("a", "b", "", "$c", "+", "#").filter(TopicFilter::isValid).list();
  }

  @Provide
  Arbitrary<String> topic() {
    return joinLevels("a", "b", "", "$c").filter(topic -> !topic.isEmpty());
  }

  private static Arbitrary<String> joinLevels(String... levels) {
    return Arbitraries.of(levels).list().ofMinSize(1).ofMaxSize(3).map(l -> String.join("/", l));
  }
}
