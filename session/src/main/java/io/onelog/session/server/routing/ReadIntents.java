package io.onelog.session.server.routing;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.ReadIntent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Extends the {@link ReadIntent}s of this loop's session shards, one command at a time. */
final class ReadIntents {
  private static final int MAX_INTENTS_PER_COMMAND = 1_024;

  private record Key(int sessionShardIndex, int streamId) {}

  private final CommandSubmitter controller;
  private final SequencedMap<Key, List<Runnable>> unsentIntents = new LinkedHashMap<>();
  private final Map<Key, List<Runnable>> sentIntents = new LinkedHashMap<>();
  private final Queue<Runnable> dueCallbacks = new ArrayDeque<>();
  private final BudgetedJob callbackJob;
  private boolean isSubmitting;

  ReadIntents(EventLoop loop, CommandSubmitter controller) {
    this.controller = controller;
    callbackJob = new BudgetedJob(loop, this::runNextCallback);
  }

  /** See {@link Router#registerReadIntent}. */
  void registerIntent(int sessionShardIndex, int streamId, Runnable callback) {
    Key key = new Key(sessionShardIndex, streamId);
    // The stream has been pinned since before a sent intent, so that one covers this call too.
    (sentIntents.containsKey(key) ? sentIntents : unsentIntents)
        .computeIfAbsent(key, _ -> new ArrayList<>())
        .add(callback);
    submitIntents();
  }

  /** Completes the intents of a session shard whose leadership has ended. */
  void cancelIntents(int sessionShardIndex) {
    completeIntents(sentIntents, key -> key.sessionShardIndex() == sessionShardIndex);
    completeIntents(unsentIntents, key -> key.sessionShardIndex() == sessionShardIndex);
  }

  /** Must also be called periodically, to repeat a failed command. */
  void submitIntents() {
    if (isSubmitting || (sentIntents.isEmpty() && unsentIntents.isEmpty())) {
      return;
    }
    while (!unsentIntents.isEmpty() && sentIntents.size() < MAX_INTENTS_PER_COMMAND) {
      Map.Entry<Key, List<Runnable>> intent = unsentIntents.pollFirstEntry();
      sentIntents.put(intent.getKey(), intent.getValue());
    }
    Map<Integer, Set<Integer>> streamIds = new TreeMap<>();
    for (Key key : sentIntents.keySet()) {
      streamIds.computeIfAbsent(key.sessionShardIndex(), _ -> new TreeSet<>()).add(key.streamId());
    }
    isSubmitting = true;
    controller.submit(
        new Command.ExtendReadIntents(streamIds),
        result -> {
          isSubmitting = false;
          if (result.isOk()) {
            completeIntents(sentIntents, _ -> true);
            submitIntents();
          }
        });
  }

  private void completeIntents(Map<Key, List<Runnable>> intents, Predicate<Key> isSelected) {
    intents.forEach(
        (key, callbacks) -> {
          if (isSelected.test(key)) {
            dueCallbacks.addAll(callbacks);
          }
        });
    if (intents.keySet().removeIf(isSelected)) {
      callbackJob.scheduleSteps();
    }
  }

  private boolean runNextCallback() {
    Runnable callback = dueCallbacks.poll();
    if (callback != null) {
      callback.run();
    }
    return callback != null;
  }
}
