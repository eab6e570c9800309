package io.onelog.session.server.routing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.state.SubscriptionIndex;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream shard for any number of searches, in ascending passes. A search joins the pass
 * when that approaches its offset, and leaves with the first page that has a message for it. Its
 * callback may add the next search, which then stays in the same pass. A search that the pass has
 * already passed waits for the next one.
 */
final class SharedScan {

  enum State {
    RUNNABLE,
    READING,
    FINISHED
  }

  /** A search joins this many offsets ahead, so that one read serves searches of many offsets. */
  private static final int JOIN_DISTANCE = 4096;

  private static final int MAX_MESSAGES_PER_READ = 4096;

  /** Lets about one in 30,000 other keys pass, each of which can cost the source a disk read. */
  private static final int KEY_FILTER_SIZE_FACTOR = 4;

  private static final int MAX_KEY_FILTER_BIT_COUNT = 1 << 20;

  /** A search without a message ends after this time, so that its session logs the progress. */
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_PROGRESS_REPORTS_PER_PAGE = 32;
  private static final int SEARCHES_PER_WORK_UNIT = 64;

  private static final Comparator<BacklogSearch> BY_OFFSET =
      Comparator.comparingLong(search -> search.fromOffset);

  private record FilterSearches(int keyHash, Set<BacklogSearch> searches) {}

  private final EventLoop loop;
  private final SubscriptionIndex index;
  private final LogReader reader;
  private final ShardId source;
  private final Runnable onRunnable;
  private final @Nullable Consumer<BacklogSearch> regrouper;

  /** The searches that the reads are for, in order of joining. */
  private final Set<BacklogSearch> joined = new LinkedHashSet<>();

  private final Map<String, FilterSearches> joinedByFilter = new HashMap<>();

  // The filters and searches that have yet to be checked against the page.
  private final Queue<String> dueFilters = new ArrayDeque<>();
  private final Queue<BacklogSearch> dueSearches = new ArrayDeque<>();

  private Queue<BacklogSearch> currentPass = new PriorityQueue<>(BY_OFFSET);
  private Queue<BacklogSearch> nextPass = new PriorityQueue<>(BY_OFFSET);

  /** No joined search has a message between its own offset and this one, except in the page. */
  private long nextOffset;

  /** It is fixed when the pass starts, so that the pass ends although the log grows. */
  private long passEndOffset;

  private long nextPassEndOffset;
  private long messageLimit;
  private long finishedReadCount;
  private int purgeThreshold;
  private @Nullable MatchedPage page;

  /**
   * Creates a scan that calls {@code onRunnable} whenever it leaves {@link State#READING}.
   *
   * @param regrouper null if the scan may wait for the object store. Otherwise it gets back all
   *     searches when a read would.
   */
  SharedScan(
      EventLoop loop,
      SubscriptionIndex index,
      LogReader reader,
      ShardId source,
      Runnable onRunnable,
      @Nullable Consumer<BacklogSearch> regrouper) {
    this.regrouper = regrouper;
    this.loop = loop;
    this.index = index;
    this.reader = reader;
    this.source = source;
    this.onRunnable = onRunnable;
  }

  void addSearch(BacklogSearch search) {
    if (isInCurrentPass(search)) {
      currentPass.add(search);
    } else {
      nextPass.add(search);
      nextPassEndOffset = Math.max(nextPassEndOffset, search.endOffset);
    }
    // Each reconnect adds searches, also while the source is unavailable.
    if (currentPass.size() + nextPass.size() > purgeThreshold) {
      currentPass.removeIf(waiting -> !waiting.isNeeded.getAsBoolean());
      nextPass.removeIf(waiting -> !waiting.isNeeded.getAsBoolean());
      purgeThreshold = 2 * (currentPass.size() + nextPass.size());
    }
  }

  int countSearches() {
    return joined.size() + currentPass.size() + nextPass.size();
  }

  State runStep() {
    if (page != null) {
      distributePage(page);
    } else if (!currentPass.isEmpty()
        && (joined.isEmpty() || currentPass.element().fromOffset - nextOffset < JOIN_DISTANCE)) {
      admitSearch(currentPass.remove());
    } else if (!joined.isEmpty()) {
      startRead();
      return State.READING;
    } else if (nextPass.isEmpty()) {
      return State.FINISHED;
    } else {
      startPass();
    }
    return State.RUNNABLE;
  }

  private boolean isInCurrentPass(BacklogSearch search) {
    return search.fromOffset >= nextOffset && search.fromOffset < passEndOffset;
  }

  private void startPass() {
    currentPass = nextPass;
    nextPass = new PriorityQueue<>(BY_OFFSET);
    passEndOffset = nextPassEndOffset;
    nextPassEndOffset = 0;
    nextOffset = 0;
    messageLimit = 0;
  }

  private void admitSearch(BacklogSearch search) {
    if (!search.isNeeded.getAsBoolean()) {
      return;
    }
    if (!isInCurrentPass(search)) {
      addSearch(search);
      return;
    }
    if (joined.isEmpty()) {
      skipToOffset(search.fromOffset);
    }
    joined.add(search);
    search.joinedAtNanos = loop.getMonotonicNanos();
    search.deletedEndOffset = 0;
    List<String> filters = search.filters.topicFilters();
    int[] keyHashes = search.filters.keyHashes();
    for (int filterIndex = 0; filterIndex < filters.size(); filterIndex++) {
      int keyHash = keyHashes == null ? 0 : keyHashes[filterIndex];
      joinedByFilter
          .computeIfAbsent(
              filters.get(filterIndex),
              _ -> new FilterSearches(keyHash, LinkedHashSet.newLinkedHashSet(1)))
          .searches()
          .add(search);
    }
    loop.getWorkBudget().charge(filters.size());
  }

  private void removeSearch(BacklogSearch search) {
    joined.remove(search);
    for (String filter : search.filters.topicFilters()) {
      Set<BacklogSearch> searches = requireNonNull(joinedByFilter.get(filter)).searches();
      searches.remove(search);
      if (searches.isEmpty()) {
        joinedByFilter.remove(filter);
      }
    }
  }

  private void skipToOffset(long offset) {
    if (offset > nextOffset) {
      nextOffset = offset;
      messageLimit = 0;
    }
  }

  private void startRead() {
    long lowestOffset = Long.MAX_VALUE;
    long requestedCount = 0;
    for (BacklogSearch search : joined) {
      lowestOffset = Math.min(lowestOffset, search.fromOffset);
      requestedCount += search.maxMessages;
    }
    loop.getWorkBudget().charge((joined.size() + joinedByFilter.size()) / SEARCHES_PER_WORK_UNIT);
    skipToOffset(lowestOffset);
    // The source also returns messages that match no filter, so consecutive reads double in size.
    messageLimit = Math.min(Math.max(2 * messageLimit, requestedCount), MAX_MESSAGES_PER_READ);
    // The last read has no end offset, because the sessions' positions advance while it runs.
    long endOffset = currentPass.isEmpty() ? Long.MAX_VALUE : currentPass.element().fromOffset;
    long readNumber = finishedReadCount;
    reader.readScanPage(
        source,
        createSelection(endOffset),
        () -> readNumber == finishedReadCount,
        this::finishRead,
        this::endPassIfBlocking,
        regrouper == null ? null : () -> loop.execute(this::regroupSearches));
  }

  private void regroupSearches() {
    List<BacklogSearch> searches = new ArrayList<>(joined);
    searches.addAll(currentPass);
    searches.addAll(nextPass);
    List.of(joined, currentPass, nextPass).forEach(Collection::clear);
    joinedByFilter.clear();
    passEndOffset = 0;
    finishedReadCount++;
    loop.getWorkBudget().charge(searches.size() / SEARCHES_PER_WORK_UNIT);
    searches.forEach(requireNonNull(regrouper));
    onRunnable.run();
  }

  private Selection createSelection(long endOffset) {
    BacklogSearch.Filters filters = joined.iterator().next().filters;
    if (filters.keyHashes() == null || (filters.levelMask() != 0 && !reader.canSelectLevels())) {
      return Selection.ofRange(nextOffset, endOffset, KeyFilter.ALL_KEYS, (int) messageLimit);
    }
    KeyFilter keyFilter =
        KeyFilter.createEmpty(
            KEY_FILTER_SIZE_FACTOR * joinedByFilter.size(), MAX_KEY_FILTER_BIT_COUNT);
    joinedByFilter.values().forEach(filter -> keyFilter.addKey(filter.keyHash()));
    return Selection.ofRange(
        nextOffset, endOffset, keyFilter, filters.levelMask(), (int) messageLimit);
  }

  /**
   * Abandons a failed read if no search needs it, or if one waits for lower offsets. A follower can
   * serve those while the end of the log is unavailable.
   */
  private void endPassIfBlocking() {
    if ((!nextPass.isEmpty() && nextPass.element().fromOffset < nextOffset)
        || joined.stream().noneMatch(search -> search.isNeeded.getAsBoolean())) {
      passEndOffset = nextOffset;
      finishRead(new MessagePage(source.index(), nextOffset, nextOffset, List.of()));
    }
  }

  private void finishRead(MessagePage result) {
    finishedReadCount++;
    page = new MatchedPage(result);
    nextOffset = result.nextOffset();
    int searchIndex = 0;
    for (BacklogSearch search : joined) {
      search.deletedEndOffset = Math.max(search.deletedEndOffset, result.deletedEndOffset());
      if (hasReachedEnd(search)
          || (searchIndex++ < MAX_PROGRESS_REPORTS_PER_PAGE && isProgressDue(search))) {
        dueSearches.add(search);
      }
    }
    loop.getWorkBudget().charge(joined.size() / SEARCHES_PER_WORK_UNIT);
    onRunnable.run();
  }

  private boolean hasReachedEnd(BacklogSearch search) {
    return nextOffset >= Math.min(search.endOffset, passEndOffset);
  }

  private boolean isProgressDue(BacklogSearch search) {
    return loop.getMonotonicNanos() - search.joinedAtNanos >= PROGRESS_INTERVAL_NANOS;
  }

  /** Does one step of passing {@code matched} to the searches. */
  private void distributePage(MatchedPage matched) {
    if (matched.hasUnmatchedMessages()) {
      matched.matchNextMessage(index, loop.getWorkBudget(), dueFilters::add);
    } else if (!dueSearches.isEmpty()) {
      completeSearchIfDue(dueSearches.remove(), matched);
    } else if (dueFilters.isEmpty()) {
      page = null;
    } else {
      FilterSearches filter = joinedByFilter.get(dueFilters.remove());
      if (filter != null) {
        dueSearches.addAll(filter.searches());
      }
    }
  }

  private void completeSearchIfDue(BacklogSearch search, MatchedPage matched) {
    if (!joined.contains(search)) {
      return;
    }
    if (search.fromOffset >= nextOffset) {
      if (nextOffset >= passEndOffset) {
        removeSearch(search);
        addSearch(search);
      }
      return;
    }
    MessagePage result = matched.selectMessages(search);
    loop.getWorkBudget()
        .charge((long) search.filters.topicFilters().size() + result.messages().size());
    if (!result.messages().isEmpty() || hasReachedEnd(search) || isProgressDue(search)) {
      removeSearch(search);
      if (search.isNeeded.getAsBoolean()) {
        search.callback.accept(result);
      }
    }
  }
}
