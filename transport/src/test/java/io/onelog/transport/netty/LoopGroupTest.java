package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.ClusterClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopGroupTest {
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private final LoopGroup group =
      new LoopGroup("test", ClusterClock.createForHost(), done::completeExceptionally);
  private final NativeEventLoop first = group.createLoop("first");
  private final NativeEventLoop second = group.createLoop("second");
  private final Set<LoopThread> usedThreads = ConcurrentHashMap.newKeySet();

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @Test
  void shouldSpreadBusyLoopsOverThreads() throws Exception {
    assertThat(first.call(Thread::currentThread)).isSameAs(second.call(Thread::currentThread));

    group.startBalancing(2);
    first.execute(() -> workUntilSpread(first));
    second.execute(() -> workUntilSpread(second));

    assertThat(done.get()).isTrue();
  }

  @Test
  void shouldLoseNoTaskOrTimerWhileLoopsMove() throws Exception {
    try (LoopGroup other = new LoopGroup("other", first.getClock(), done::completeExceptionally)) {
      List<LoopThread> threads =
          List.of(first.getAssignedThread(), other.createLoop("idle").getAssignedThread());
      first.execute(() -> passTask(first, second, threads, 5_000));

      assertThat(done.get()).isTrue();
      assertThat(usedThreads).hasSize(2);
    }
  }

  @Test
  void shouldRunTimersInOrderExceptCancelledOnes() throws Exception {
    List<Integer> delays = new ArrayList<>();
    first.execute(
        () -> {
          for (int delayMillis : List.of(0, 5, 49, 60)) {
            first.schedule(Duration.ofMillis(delayMillis), () -> delays.add(delayMillis));
            first.schedule(Duration.ofMillis(delayMillis), () -> delays.add(-1)).cancel();
          }
          first.schedule(Duration.ofMillis(70), () -> done.complete(true));
        });

    assertThat(done.get()).isTrue();
    assertThat(delays).containsExactly(0, 5, 49, 60);
  }

  @Test
  void shouldRunFinalTaskAfterCyclesOfOtherLoopsAndBeforeBacklog() throws Exception {
    List<String> events = new ArrayList<>();
    first.execute(
        () -> {
          first.executeInNextCycle(() -> done.complete(events.add("backlog")));
          first.executeAfterAllCycles(() -> events.add("final"));
          second.execute(() -> events.add("second"));
        });

    assertThat(done.get()).isTrue();
    assertThat(events).containsExactly("second", "final", "backlog");
  }

  private void workUntilSpread(NativeEventLoop loop) {
    LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    usedThreads.add((LoopThread) Thread.currentThread());
    if (usedThreads.size() == 2) {
      done.complete(true);
    } else {
      loop.executeInNextCycle(() -> workUntilSpread(loop));
    }
  }

  private void passTask(
      NativeEventLoop current, NativeEventLoop next, List<LoopThread> threads, int remainingCount) {
    usedThreads.add((LoopThread) Thread.currentThread());
    if (remainingCount == 0) {
      done.complete(true);
      return;
    }
    current.assignThread(threads.get(remainingCount / 3 % 2));
    current.schedule(
        Duration.ZERO,
        () -> next.execute(() -> passTask(next, current, threads, remainingCount - 1)));
  }
}
