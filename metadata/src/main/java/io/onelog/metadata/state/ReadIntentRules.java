package io.onelog.metadata.state;

import io.onelog.metadata.Command;
import io.onelog.metadata.ReadIntent;
import io.onelog.metadata.ReaderState;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Changes of the session shards' {@link ReadIntent}s. */
public final class ReadIntentRules {
  private ReadIntentRules() {}

  public static ReaderState extendIntents(ReaderState readers, Command.ExtendReadIntents command) {
    Map<Integer, ReadIntent> intents = new TreeMap<>(readers.readIntents());
    command
        .streamIdsByShardIndex()
        .forEach(
            (shardIndex, addedIds) -> {
              ReadIntent intent = readers.getReadIntent(shardIndex);
              Set<Integer> streamIds = new TreeSet<>(intent.streamIds());
              streamIds.addAll(addedIds);
              intents.put(
                  shardIndex,
                  new ReadIntent(intent.version() + 1, intent.nextStreamId(), streamIds));
            });
    return readers.withReadIntents(intents);
  }

  public static ReaderState replaceIntent(ReaderState readers, Command.ReplaceReadIntent command) {
    ReadIntent intent = command.intent();
    if (intent.version() != readers.getReadIntent(command.sessionShardIndex()).version()) {
      return readers;
    }
    Map<Integer, ReadIntent> intents = new TreeMap<>(readers.readIntents());
    intents.put(
        command.sessionShardIndex(),
        new ReadIntent(intent.version() + 1, intent.nextStreamId(), intent.streamIds()));
    return readers.withReadIntents(intents);
  }
}
