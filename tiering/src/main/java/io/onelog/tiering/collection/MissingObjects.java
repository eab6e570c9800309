package io.onelog.tiering.collection;

import static java.util.Objects.requireNonNull;

import io.onelog.core.object.ObjectStore;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ObjectName;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that a shard's index lists and the store lacks, for one epoch. Readers wait at them,
 * because they may return. The exception is an object that the store records as expired: an
 * accepted loss or a copy of the disks has rolled back the log start, which then passes it again.
 */
public final class MissingObjects {
  private static final Logger LOGGER = LoggerFactory.getLogger(MissingObjects.class);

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

  /** Forgets those of the next page that have returned, and passes those that had expired. */
  public void recheckObjects(Runnable onDone, Consumer<IOException> onFailure) {
    client.listKeys(
        directory.getPrefix(),
        directory.getFirstKey(parseEndOffset(keys.getFirst())),
        page -> {
          page.forEach(keys::remove);
          client.listAllKeys(
              BackupKeys.formatExpiryPrefix(directory),
              markerKeys -> passExpiredObjects(markerKeys, onDone),
              onFailure);
        },
        onFailure);
  }

  /** Replaces the keys after {@code afterKey} up to {@code lastKey}. */
  void replaceKeys(String afterKey, String lastKey, Stream<String> missingKeys) {
    keys.subSet(afterKey, false, lastKey, true).clear();
    missingKeys.limit(Math.max(0, ObjectStore.MAX_KEY_COUNT - keys.size())).forEach(keys::add);
  }

  /** Must succeed before {@code expiredKeys}, which ascend, are deleted. */
  void recordExpiry(List<String> expiredKeys, Runnable onDone, Consumer<IOException> onFailure) {
    // An older index may list a range without the manifest that was written later.
    List<ObjectName> ranges =
        expiredKeys.stream()
            .map(MissingObjects::parseName)
            .filter(name -> !name.isManifest())
            .toList();
    if (ranges.isEmpty()) {
      onDone.run();
      return;
    }
    String markerKey = BackupKeys.formatExpiryKey(directory, ranges.getLast());
    client.putVerifiedObject(
        markerKey,
        List.of(),
        () ->
            client.deleteSelectedObjects(
                BackupKeys.formatExpiryPrefix(directory),
                key -> key.compareTo(markerKey) < 0,
                onDone,
                onFailure),
        onFailure);
  }

  private void passExpiredObjects(List<String> markerKeys, Runnable onDone) {
    long expiredOffset =
        keys.stream()
            .map(MissingObjects::parseName)
            .filter(name -> markerKeys.contains(BackupKeys.formatExpiryKey(directory, name)))
            .mapToLong(ObjectName::endOffset)
            .max()
            .orElse(0);
    // The records that are still on the disk stay readable.
    long offset = Math.min(expiredOffset, log.getLocalStartOffset());
    if (offset <= log.getLogStartOffset()) {
      onDone.run();
      return;
    }
    LOGGER.warn(
        "A lost history has deleted the objects of shardId={} below offset={}, so its log starts there",
        log.getShardId(),
        offset);
    log.advanceLogStart(offset, onDone);
  }

  private static long parseEndOffset(String key) {
    return parseName(key).endOffset();
  }

  private static ObjectName parseName(String key) {
    return requireNonNull(ObjectName.parseKey(key));
  }
}
