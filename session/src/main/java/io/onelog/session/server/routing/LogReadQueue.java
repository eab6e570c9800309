package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Reads in order of request. The oldest read of payloads is merged with those that wait for the
 * records just after its own, so that sessions that resume together share disk reads.
 */
final class LogReadQueue {

  private static final int MAX_MERGE_DISTANCE = 4096;
  private static final int MAX_MERGED_OFFSET_COUNT = 512;

  private record Request(ReadTask task, long sequence) {
    long[] getOffsets() {
      return task.selection().offsets();
    }

    /** A failing or large record must not delay further reads. */
    boolean isMergeable() {
      return getOffsets().length > 0
          && task.selection().selectsLogMessages()
          && task.attemptCount() == 0
          && !task.isLarge();
    }
  }

  private final NavigableSet<Request> requests =
      new TreeSet<>(Comparator.comparingLong(Request::sequence));
  private final NavigableSet<Request> mergeableRequests =
      new TreeSet<>(
          Comparator.comparing((Request request) -> request.task().source())
              .thenComparingLong(request -> request.getOffsets()[0])
              .thenComparingLong(Request::sequence));
  private final Consumer<ReadTask> taskRouter;
  private long nextSequence;

  /** {@code taskRouter} queues the parts of a merged task that is split again. */
  LogReadQueue(Consumer<ReadTask> taskRouter) {
    this.taskRouter = taskRouter;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addTask(ReadTask task) {
    addRequest(new Request(task, nextSequence++));
  }

  /** Returns a task that serves the oldest request, and possibly others. */
  ReadTask removeTask() {
    Request oldest = requests.removeFirst();
    if (!oldest.isMergeable()) {
      return oldest.task();
    }
    List<Request> merged = removeNeighbors(oldest);
    if (merged.size() == 1) {
      return oldest.task();
    }
    long[] offsets =
        merged.stream()
            .map(Request::getOffsets)
            .flatMapToLong(Arrays::stream)
            .sorted()
            .distinct()
            .toArray();
    return new ReadTask(
        oldest.task().source(),
        Selection.ofOffsets(offsets),
        () -> merged.stream().anyMatch(request -> request.task().isNeeded().getAsBoolean()),
        page -> distributePage(page, merged),
        null,
        () -> merged.forEach(request -> taskRouter.accept(request.task())),
        0,
        false,
        oldest.task().isRemote());
  }

  private void addRequest(Request request) {
    requests.add(request);
    if (request.isMergeable()) {
      mergeableRequests.add(request);
    }
  }

  /** The result starts with {@code first}. */
  private List<Request> removeNeighbors(Request first) {
    List<Request> removed = new ArrayList<>();
    int offsetCount = 0;
    for (Iterator<Request> candidates = mergeableRequests.tailSet(first).iterator();
        candidates.hasNext(); ) {
      Request next = candidates.next();
      offsetCount += next.getOffsets().length;
      if (!next.task().source().equals(first.task().source())
          || next.getOffsets()[0] - first.getOffsets()[0] > MAX_MERGE_DISTANCE
          || (offsetCount > MAX_MERGED_OFFSET_COUNT && !removed.isEmpty())) {
        break;
      }
      candidates.remove();
      requests.remove(next);
      removed.add(next);
    }
    return removed;
  }

  /** A request that {@code page} does not reach returns to its position in the queue. */
  private void distributePage(MessagePage page, List<Request> merged) {
    Long2ObjectHashMap<SourceMessage> messagesByOffset = new Long2ObjectHashMap<>();
    page.messages().forEach(message -> messagesByOffset.put(message.offset(), message));
    for (Request request : merged) {
      Selection selection = request.task().selection();
      if (selection.fromOffset() >= page.nextOffset()) {
        addRequest(request);
      } else if (request.task().isNeeded().getAsBoolean()) {
        List<SourceMessage> messages =
            Arrays.stream(selection.offsets())
                .mapToObj(messagesByOffset::get)
                .filter(Objects::nonNull)
                .toList();
        long nextOffset = Math.min(page.nextOffset(), selection.endOffset());
        request
            .task()
            .callback()
            .accept(
                new MessagePage(page.shardIndex(), selection.fromOffset(), nextOffset, messages));
      }
    }
  }
}
