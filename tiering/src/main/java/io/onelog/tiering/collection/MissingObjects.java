package io.onelog.tiering.collection;

import static java.util.Objects.requireNonNull;

import io.onelog.core.object.ObjectStore;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.ObjectName;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The objects that a shard's index lists and the store lacks, for one epoch. Readers wait at them,
 * because they may return.
 */
public final class MissingObjects {
  private final StoreClient client;
  private final UploadableLog log;
  private final ShardDirectory directory;
  private final NavigableSet<String> keys = new TreeSet<>();

  MissingObjects(StoreClient client, UploadableLog log, ShardDirectory directory) {
    this.client = client;
    this.log = log;
    this.directory = directory;
  }

  /** Returns the keys of some of them, ascending. */
  public List<String> listKeys() {
    keys.removeIf(key -> parseEndOffset(key) <= log.getLogStartOffset());
    return List.copyOf(keys);
  }

  /** Forgets those of the next page that have returned. */
  public void recheckObjects(Runnable onDone, Consumer<IOException> onFailure) {
    client.listKeys(
        directory.getPrefix(),
        directory.getFirstKey(parseEndOffset(keys.getFirst())),
        page -> {
          page.forEach(keys::remove);
          onDone.run();
        },
        onFailure);
  }

  /** Replaces the keys after {@code afterKey} up to {@code lastKey}. */
  void replaceKeys(String afterKey, String lastKey, Stream<String> missingKeys) {
    keys.subSet(afterKey, false, lastKey, true).clear();
    missingKeys.limit(Math.max(0, ObjectStore.MAX_KEY_COUNT - keys.size())).forEach(keys::add);
  }

  private static long parseEndOffset(String key) {
    return requireNonNull(ObjectName.parseKey(key)).endOffset();
  }
}
