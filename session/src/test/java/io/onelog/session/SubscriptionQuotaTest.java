package io.onelog.session;

import static io.onelog.session.SubscribeResult.GRANTED;
import static io.onelog.session.SubscribeResult.QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionQuotaTest {
  private final Device device =
      new Device(new SessionCluster(1, SessionConfig.DEFAULT), "d1").connect(0);

  @Test
  void shouldLimitWildcardPatternsButAcceptFurtherFiltersOfKnownOnes() {
    List<SubscribeResult> results =
        subscribeFilters(
            index -> "a" + Integer.toBinaryString(index).replace("0", "/a").replace("1", "/+"));

    assertThat(results.indexOf(QUOTA_EXCEEDED)).isEqualTo(64);
    assertThat(device.subscribe(Subscription.of("b/+", 1))).containsExactly(GRANTED);
  }

  @Test
  void shouldLimitTotalLengthOfFiltersAcrossRequests() {
    List<SubscribeResult> results = subscribeFilters(index -> "%04096d".formatted(index));

    assertThat(results.indexOf(QUOTA_EXCEEDED)).isEqualTo(64);
    assertThat(device.subscribe(Subscription.of("b", 1))).containsExactly(QUOTA_EXCEEDED);
  }

  private List<SubscribeResult> subscribeFilters(IntFunction<String> createFilter) {
    return device.subscribe(
        IntStream.range(0, 100)
            .mapToObj(index -> Subscription.of(createFilter.apply(index), 1))
            .toArray(Subscription[]::new));
  }
}
