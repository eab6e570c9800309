package io.onelog.session.server.routing;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.WorkBudget;
import io.onelog.session.server.protocol.AppendNotice;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Matches each polled record once, and hands it to the session shards that have yet to see it. */
final class MessagePageRouter {
  private static final Comparator<IndexEntry> BY_SHARD =
      Comparator.comparingInt(IndexEntry::getShardIndex);

  static final int SHAPES_PER_WORK_UNIT = 16;

  private final WorkBudget budget;
  private final SubscriptionIndex index;
  private final StreamInterests interests;
  private final Map<Integer, RouteTarget> targets;
  private final Counter routedRecords;
  private final List<IndexEntry> matches = new ArrayList<>();

  MessagePageRouter(
      Environment environment,
      SubscriptionIndex index,
      StreamInterests interests,
      Map<Integer, RouteTarget> targets) {
    this.interests = interests;
    this.index = index;
    this.targets = targets;
    budget = environment.loop().getWorkBudget();
    routedRecords = environment.metrics().counter("onelog.session.records.routed");
  }

  /**
   * Routes the unrouted pages of {@code progress} as far as the work budget allows, and returns
   * false if it meets a gap between them.
   */
  boolean routePages(PollProgress progress) {
    Deque<MessagePage> pages = progress.getUnroutedPages();
    while (!pages.isEmpty()) {
      if (!progress.isNextPage(pages.getFirst())) {
        return false;
      }
      routePage(progress, pages.removeFirst());
      if (budget.isExhausted()) {
        break;
      }
    }
    return true;
  }

  /** Has each target count the messages of a deleted stream that it would have been routed. */
  void countPage(PollProgress progress, StreamInterest interest, MessagePage page) {
    BitSet shardIndexes = new BitSet();
    for (SourceMessage message : page.messages()) {
      collectMatches(message.message().topic());
      matches.forEach(match -> shardIndexes.set(match.getShardIndex()));
      matches.clear();
      int homeIndex = interest.findReportingShard(message.message().topic());
      if (homeIndex >= 0) {
        shardIndexes.set(homeIndex);
      }
      for (int shardIndex : shardIndexes.stream().toArray()) {
        PollProgress.Receiver receiver =
            progress.admitMessage(shardIndex, page.shardIndex(), message.offset());
        if (receiver != null) {
          receiver.positions()[page.shardIndex()] = message.offset() + 1;
          receiver.target().countUnroutedRecord();
        }
      }
      shardIndexes.clear();
    }
    progress.setRoutedOffset(page.shardIndex(), page.nextOffset());
  }

  /** Offers each record of {@code notice} to its home shard, if one subscription there matches. */
  void routeNotice(AppendNotice notice) {
    StreamInterest interest = interests.findInterest(notice.streamId());
    if (interest == null || interest.isCatchAll()) {
      return;
    }
    ShardId source = new ShardId(notice.streamId(), notice.shardIndex());
    for (AppendNotice.Appended record : notice.records()) {
      int homeIndex = interest.findReportingShard(record.topic());
      RouteTarget target = targets.get(homeIndex);
      if (target != null && target.isWritable()) {
        collectMatches(record.topic());
        matches.removeIf(match -> match.getShardIndex() != homeIndex);
        if (matches.size() == 1 && matches.getFirst() instanceof ActiveSubscription subscription) {
          target.reserveEntry(source, notice.leaderEpoch(), record, subscription);
        }
        matches.clear();
      }
    }
  }

  /** Returns whether a message with {@code topic} in {@code source} could affect any target now. */
  boolean isTopicNeeded(ShardId source, String topic) {
    collectMatches(topic);
    boolean isNeeded =
        matches.stream()
                .anyMatch(
                    match ->
                        targets.containsKey(match.getShardIndex())
                            && !readsFromBacklog(match, source))
            || isNeededForOutcomes(source, topic);
    matches.clear();
    return isNeeded;
  }

  /** Unless its home shard has a match, each record needs a verdict of every shard that has one. */
  private boolean isNeededForOutcomes(ShardId source, String topic) {
    StreamInterest interest = interests.findInterest(source.streamId());
    if (interest == null || !interest.hasReportingShards()) {
      return false;
    }
    int homeIndex = interest.findReportingShard(topic);
    return homeIndex >= 0
        ? matches.stream()
            .noneMatch(match -> match.getShardIndex() == homeIndex && !mayExcludePublisher(match))
        : matches.stream().anyMatch(match -> targets.containsKey(match.getShardIndex()));
  }

  private static boolean mayExcludePublisher(IndexEntry match) {
    return match instanceof ActiveSubscription subscription && subscription.getOptions().noLocal();
  }

  private boolean hasMatchInShard(int shardIndex) {
    for (IndexEntry match : matches) {
      if (match.getShardIndex() == shardIndex) {
        return true;
      }
    }
    return false;
  }

  /** Requires a target for the shard of {@code match}. Only routing can confirm a reservation. */
  private boolean readsFromBacklog(IndexEntry match, ShardId source) {
    return match instanceof ActiveSubscription subscription
        && subscription.getSession().findBacklogCursor(source) != null
        && !Objects.requireNonNull(targets.get(match.getShardIndex()))
            .hasReservation(subscription.getSession(), source);
  }

  private void routePage(PollProgress progress, MessagePage page) {
    ShardId source = new ShardId(progress.getPoll().streamId(), page.shardIndex());
    if (page.deletedEndOffset() > 0) {
      skipDeletedRecords(progress, source, page.deletedEndOffset());
    }
    List<SourceMessage> messages = page.messages();
    int count = 0;
    while (count < messages.size() && (count == 0 || !budget.isExhausted())) {
      routeMessage(progress, source, messages.get(count++));
    }
    routedRecords.increment(count);
    long nextOffset = page.nextOffset();
    if (count < messages.size()) {
      nextOffset = messages.get(count).offset();
      progress
          .getUnroutedPages()
          .addFirst(
              new MessagePage(
                  source.index(),
                  nextOffset,
                  page.nextOffset(),
                  messages.subList(count, messages.size())));
    }
    progress.setRoutedOffset(source.index(), nextOffset);
  }

  private void skipDeletedRecords(PollProgress progress, ShardId source, long endOffset) {
    for (int shardIndex : targets.keySet()) {
      PollProgress.Receiver receiver =
          progress.admitMessage(shardIndex, source.index(), endOffset - 1);
      if (receiver != null) {
        receiver
            .target()
            .skipDeletedRecords(source, receiver.positions()[source.index()], endOffset);
        receiver.positions()[source.index()] = endOffset;
      }
    }
  }

  private void routeMessage(PollProgress progress, ShardId source, SourceMessage message) {
    collectMatches(message.message().topic());
    matches.sort(BY_SHARD);
    StreamInterest interest = interests.findInterest(source.streamId());
    int homeIndex = interest == null ? -1 : interest.findReportingShard(message.message().topic());

    int start = 0;
    for (int end = 1; end <= matches.size(); end++) {
      int shardIndex = matches.get(start).getShardIndex();
      if (end == matches.size() || matches.get(end).getShardIndex() != shardIndex) {
        routeToShard(
            progress,
            shardIndex,
            shardIndex == homeIndex,
            source,
            message,
            matches.subList(start, end));
        start = end;
      }
    }
    if (homeIndex >= 0 && !hasMatchInShard(homeIndex)) {
      routeToShard(progress, homeIndex, true, source, message, List.of());
    }
    matches.clear();
  }

  private void routeToShard(
      PollProgress progress,
      int shardIndex,
      boolean isHome,
      ShardId source,
      SourceMessage message,
      List<IndexEntry> shardMatches) {
    PollProgress.Receiver receiver =
        progress.admitMessage(shardIndex, source.index(), message.offset());
    if (receiver != null) {
      budget.charge(shardMatches.size());
      receiver.positions()[source.index()] = message.offset() + 1;
      receiver.target().routeMessage(source, message, shardMatches, isHome);
    }
  }

  private void collectMatches(String topic) {
    int shapeCount = index.collectMatches(topic, matches);
    budget.charge(1L + shapeCount / SHAPES_PER_WORK_UNIT);
  }
}
