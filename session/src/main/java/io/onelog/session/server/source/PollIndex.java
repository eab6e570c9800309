package io.onelog.session.server.source;

import io.onelog.session.server.protocol.KeyRegistration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Finds the live polls of one stream that have registered a key. */
final class PollIndex {
  /** A session shard has two polls while its deposed leader still polls. */
  private final Int2ObjectHashMap<List<PendingPoll>> pollsByImpliedShard =
      new Int2ObjectHashMap<>();

  /** The polls that ask for more than implied keys. Each costs one memory access per record. */
  private final List<PendingPoll> filteringPolls = new ArrayList<>();

  /** The same in every poll with implied keys, because the session stream is never resized. */
  private int sessionShardCount;

  void addPoll(PendingPoll poll) {
    for (int shardIndex : poll.getRequest().keys().impliedShardIndexes()) {
      sessionShardCount = poll.getRequest().keys().sessionShardCount();
      getImplyingPolls(shardIndex).add(poll);
    }
    if (!poll.getFilter().rejectsAllKeys()) {
      filteringPolls.add(poll);
    }
  }

  void removePoll(PendingPoll poll) {
    for (int shardIndex : poll.getRequest().keys().impliedShardIndexes()) {
      getImplyingPolls(shardIndex).remove(poll);
    }
    filteringPolls.remove(poll);
  }

  /** Adds each poll that accepts {@code keyHash} to the empty list {@code polls}, once. */
  void collectPolls(int keyHash, List<PendingPoll> polls) {
    List<PendingPoll> implyingPolls =
        pollsByImpliedShard.getOrDefault(
            KeyRegistration.getHomeShard(keyHash, sessionShardCount), List.of());
    for (int index = 0; index < implyingPolls.size(); index++) {
      polls.add(implyingPolls.get(index));
    }
    for (int index = 0; index < filteringPolls.size(); index++) {
      PendingPoll poll = filteringPolls.get(index);
      if (poll.getFilter().acceptsKey(keyHash) && !implyingPolls.contains(poll)) {
        polls.add(poll);
      }
    }
  }

  private List<PendingPoll> getImplyingPolls(int sessionShardIndex) {
    return pollsByImpliedShard.computeIfAbsent(sessionShardIndex, _ -> new ArrayList<>(1));
  }
}
