package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.security.Principal;
import io.onelog.session.Subscription;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One session has many filters, each with a retained scan in many shards. */
class WideSubscriptionTest {
  private static final int SHARD_COUNT = 48;
  private static final List<ShardId> SOURCES =
      IntStream.range(0, SHARD_COUNT).mapToObj(index -> new ShardId(1, index)).toList();

  private final SessionShardState state = new SessionShardState(0, new SubscriptionIndex());
  private final long sessionId = state.getNextConnectionEpoch();

  @BeforeEach
  void connectSession() {
    state.apply(new SessionOperation.SetCursors(1, new long[SHARD_COUNT]));
    state.apply(
        new SessionOperation.Connect(
            "wide", sessionId, sessionId, 1, 1, 0, 60, null, Principal.ANONYMOUS));
  }

  private List<String> subscribeFilters(int filterCount, String prefix) {
    List<String> filters =
        IntStream.range(0, filterCount).mapToObj(index -> prefix + index + "/#").toList();
    for (String filter : filters) {
      state.apply(new SessionOperation.Subscribe(sessionId, Subscription.of(filter, 1)));
      state.apply(new SessionOperation.StartRetainedScan(sessionId, 1, filter, SOURCES));
    }
    return filters;
  }

  @Test
  void shouldEncodeLessThanTheChargedBytes() {
    List<String> filters = subscribeFilters(20, "x".repeat(4000));
    SOURCES.forEach(
        source ->
            state.apply(
                new SessionOperation.Enqueue(source, 0, new PublishOptions(1, false, 0), filters)));

    WireWriter output = new WireWriter();
    SessionShardSnapshot.beginEncoding(state, output).runSlice(Integer.MAX_VALUE);
    SessionShardState restored = new SessionShardState(0, new SubscriptionIndex());
    SessionShardSnapshot.beginRestore(output.getView(), restored, new VersionGate())
        .runSlice(Integer.MAX_VALUE);

    assertThat((long) output.getSize()).isLessThan(state.getSizeBytes());
    assertThat(SessionShardSnapshotTest.describeSessions(restored))
        .isEqualTo(SessionShardSnapshotTest.describeSessions(state));
    assertThat(restored.getSizeBytes()).isEqualTo(state.getSizeBytes());
  }

  @Test
  void shouldAllocateInProportionToFiltersTimesShards() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long emptyBytes = state.getSizeBytes();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

    List<String> filters = subscribeFilters(1000, "site/");
    filters.forEach(filter -> state.apply(new SessionOperation.Unsubscribe(sessionId, filter)));

    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
        .isLessThan(4096L * filters.size() * SHARD_COUNT);
    state.apply(new SessionOperation.DropBacklog(sessionId, 1));
    assertThat(state.getSizeBytes()).isEqualTo(emptyBytes);
  }
}
