package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.core.loop.WorkBudget;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/** Matches each polled record once, and hands it to the session shards that have yet to see it. */
final class MessagePageRouter {
  private static final Comparator<IndexEntry> BY_SHARD =
      Comparator.comparingInt(IndexEntry::getShardIndex);

  private static final int SHAPES_PER_WORK_UNIT = 16;

  private record Receiver(RouteTarget target, long[] positions) {}

  private final WorkBudget budget;
  private final SubscriptionIndex index;
  private final Map<Integer, RouteTarget> targets;
  private final List<IndexEntry> matches = new ArrayList<>();

  /** The writable targets of the stream being routed, by session shard index. */
  private final Int2ObjectHashMap<Receiver> receivers = new Int2ObjectHashMap<>();

  MessagePageRouter(WorkBudget budget, SubscriptionIndex index, Map<Integer, RouteTarget> targets) {
    this.budget = budget;
    this.index = index;
    this.targets = targets;
  }

  /**
   * Routes the beginning of {@code pages}, and leaves there what the work budget does not cover.
   */
  void routePages(int streamId, Deque<MessagePage> pages) {
    targets.forEach(
        (shardIndex, target) -> {
          long[] positions = target.getPositions(streamId);
          if (positions != null && target.isWritable()) {
            receivers.put(shardIndex.intValue(), new Receiver(target, positions));
          }
        });
    while (!pages.isEmpty()) {
      routeFirstPage(streamId, pages);
      if (budget.isExhausted()) {
        break;
      }
    }
    receivers.clear();
  }

  private void routeFirstPage(int streamId, Deque<MessagePage> pages) {
    MessagePage page = pages.removeFirst();
    ShardId source = new ShardId(streamId, page.shardIndex());
    List<SourceMessage> messages = page.messages();
    int count = 0;
    while (count < messages.size() && (count == 0 || !budget.isExhausted())) {
      routeMessage(source, page, messages.get(count++));
    }
    long nextOffset = page.nextOffset();
    if (count < messages.size()) {
      nextOffset = messages.get(count).offset();
      pages.addFirst(
          new MessagePage(
              source.index(),
              nextOffset,
              page.nextOffset(),
              messages.subList(count, messages.size())));
    }
    for (Receiver receiver : receivers.values()) {
      if (needsOffset(receiver, page, nextOffset)) {
        receiver.positions()[source.index()] = nextOffset;
      }
    }
  }

  private void routeMessage(ShardId source, MessagePage page, SourceMessage message) {
    int shapeCount = index.collectMatches(message.message().topic(), matches);
    budget.charge(1L + shapeCount / SHAPES_PER_WORK_UNIT);
    matches.removeIf(
        match -> {
          Receiver receiver = receivers.get(match.getShardIndex());
          return receiver == null || !needsOffset(receiver, page, message.offset());
        });
    matches.sort(BY_SHARD);
    budget.charge(matches.size());
    int start = 0;
    for (int end = 1; end <= matches.size(); end++) {
      int shardIndex = matches.get(start).getShardIndex();
      if (end == matches.size() || matches.get(end).getShardIndex() != shardIndex) {
        Objects.requireNonNull(receivers.get(shardIndex))
            .target()
            .routeMessage(source, message, matches.subList(start, end));
        start = end;
      }
    }
    matches.clear();
  }

  /** A receiver that is behind the start of the page gets none of it: that would leave a gap. */
  private static boolean needsOffset(Receiver receiver, MessagePage page, long offset) {
    long position = receiver.positions()[page.shardIndex()];
    return page.fromOffset() <= position && position <= offset;
  }
}
