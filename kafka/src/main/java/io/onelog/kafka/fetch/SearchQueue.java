package io.onelog.kafka.fetch;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Runs a node's timestamp searches a few at a time. Each may decompress a batch of 16 MiB when its
 * read completes, and hundreds of such completions would wait in front of the loop's heartbeats.
 */
final class SearchQueue {
  private static final int MAX_RUNNING_COUNT = 2;

  /** A search that waits this long for its read no longer holds the others up. */
  private static final Duration SLOT_TIMEOUT = Duration.ofMillis(50);

  private final EventLoop loop;
  private final Queue<Search> waitingSearches = new ArrayDeque<>();
  private final Set<Search> runningSearches = new HashSet<>();

  /** Work that calls {@code onEnd} when it has ended. */
  interface Search {
    void start(Runnable onEnd);
  }

  SearchQueue(EventLoop loop) {
    this.loop = loop;
  }

  void addSearch(Search search) {
    waitingSearches.add(search);
    startNextSearch();
  }

  private void startNextSearch() {
    if (runningSearches.size() == MAX_RUNNING_COUNT || waitingSearches.isEmpty()) {
      return;
    }
    Search search = waitingSearches.remove();
    runningSearches.add(search);
    Runnable releaseSlot =
        () -> {
          if (runningSearches.remove(search)) {
            startNextSearch();
          }
        };
    loop.schedule(SLOT_TIMEOUT, releaseSlot);
    search.start(() -> loop.executeInNextCycle(releaseSlot));
  }
}
