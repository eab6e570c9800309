package io.onelog.session.server.routing;

import io.onelog.core.loop.WorkBudget;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A page of a {@link SharedScan}, whose messages are matched once for all of its searches. */
final class MatchedPage {

  private final MessagePage page;
  private final long[] offsets;
  private final Map<String, BitSet> messageIndexesByFilter = new HashMap<>();
  private int matchedCount;

  MatchedPage(MessagePage page) {
    this.page = page;
    offsets = page.messages().stream().mapToLong(SourceMessage::offset).toArray();
  }

  boolean hasUnmatchedMessages() {
    return matchedCount < offsets.length;
  }

  /** Gives {@code onFirstMatch} each filter that matches the next message and no earlier one. */
  void matchNextMessage(SubscriptionIndex index, WorkBudget budget, Consumer<String> onFirstMatch) {
    List<IndexEntry> matches = new ArrayList<>();
    int shapeCount =
        index.collectMatches(page.messages().get(matchedCount).message().topic(), matches);
    budget.charge((long) matches.size() + shapeCount / MessagePageRouter.SHAPES_PER_WORK_UNIT);
    for (IndexEntry match : matches) {
      BitSet indexes = messageIndexesByFilter.computeIfAbsent(match.getFilter(), _ -> new BitSet());
      if (indexes.isEmpty()) {
        onFirstMatch.accept(match.getFilter());
      }
      indexes.set(matchedCount);
    }
    matchedCount++;
  }

  /** Returns the result of {@code search}, which no earlier page had a message for. */
  MessagePage selectMessages(BacklogSearch search) {
    BitSet indexes = new BitSet();
    for (String filter : search.filters.topicFilters()) {
      BitSet filterIndexes = messageIndexesByFilter.get(filter);
      if (filterIndexes != null) {
        indexes.or(filterIndexes);
      }
    }
    int firstIndex = Arrays.binarySearch(offsets, search.fromOffset);
    int index = indexes.nextSetBit(firstIndex < 0 ? ~firstIndex : firstIndex);
    List<SourceMessage> messages = new ArrayList<>();
    while (index >= 0 && messages.size() < search.maxMessages) {
      messages.add(page.messages().get(index));
      index = indexes.nextSetBit(index + 1);
    }
    long nextOffset = index < 0 ? page.nextOffset() : offsets[index];
    return new MessagePage(
        page.shardIndex(), search.fromOffset, nextOffset, messages, search.deletedEndOffset);
  }
}
