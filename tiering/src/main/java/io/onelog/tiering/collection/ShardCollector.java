package io.onelog.tiering.collection;

import io.onelog.core.object.ObjectStore;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.ObjectName;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Deletes a shard's expired objects and orphans, and finds missing objects, for one epoch. A
 * collection must not overlap an upload of that epoch.
 *
 * <p>A leader lists only objects of its own epoch, so an object of this or an earlier epoch that
 * the committed index lacks is never listed later. A deposed leader therefore deletes nothing of
 * value. An object with entries that this log never had stays until it expires, because it may hold
 * what an accepted loss has given up.
 */
public final class ShardCollector {
  private final StoreClient client;
  private final RangeFinder finder;
  private final UploadableLog log;
  private final ShardDirectory directory;
  private final LongSupplier backupStartOffset;
  private final MissingObjects missingObjects;

  /** Each collection compares the index with one page of keys, which follows this key. */
  private String comparedKey = "";

  /** The objects that end after {@code backupStartOffset} stay, because a restore needs them. */
  public ShardCollector(
      StoreClient client,
      RangeFinder finder,
      UploadableLog log,
      ShardDirectory directory,
      LongSupplier backupStartOffset) {
    this.backupStartOffset = backupStartOffset;
    this.client = client;
    this.finder = finder;
    this.log = log;
    this.directory = directory;
    this.missingObjects = new MissingObjects(client, log, directory);
  }

  public MissingObjects getMissingObjects() {
    return missingObjects;
  }

  /** Runs one collection. {@code onDone} also runs if the leadership has ended. */
  public void collectObjects(Runnable onDone, Consumer<IOException> onFailure) {
    RemoteIndex index = log.getRemoteIndex();
    if (index.ranges().isEmpty() || log.getTrimOffset() <= index.startOffset()) {
      deleteExpiredObjects(index, onDone, onFailure);
      return;
    }
    RemoteIndex trimmed = index.withStartOffset(log.getTrimOffset());
    log.commitRemoteIndex(
        trimmed,
        isCommitted -> {
          if (isCommitted) {
            deleteExpiredObjects(trimmed, onDone, onFailure);
          } else {
            onDone.run();
          }
        });
  }

  private void deleteExpiredObjects(
      RemoteIndex index, Runnable onDone, Consumer<IOException> onFailure) {
    listPage(
        "",
        page -> {
          long expiredOffset = Math.min(index.startOffset(), backupStartOffset.getAsLong());
          List<String> expiredKeys = selectKeys(page, name -> name.endOffset() <= expiredOffset);
          Runnable nextStep;
          if (page.size() < ObjectStore.MAX_KEY_COUNT) {
            comparedKey = "";
            nextStep = () -> comparePage(index, page, onDone, onFailure);
          } else if (!expiredKeys.isEmpty()) {
            nextStep = () -> deleteExpiredObjects(index, onDone, onFailure);
          } else {
            nextStep =
                () ->
                    listPage(
                        comparedKey,
                        later -> comparePage(index, later, onDone, onFailure),
                        onFailure);
          }
          client.deleteObjects(expiredKeys, nextStep, onFailure);
        },
        onFailure);
  }

  private void listPage(
      String afterKey, Consumer<List<String>> onSuccess, Consumer<IOException> onFailure) {
    client.listKeys(directory.getPrefix(), afterKey, onSuccess, onFailure);
  }

  private void comparePage(
      RemoteIndex index, List<String> page, Runnable onDone, Consumer<IOException> onFailure) {
    boolean isLastPage = page.size() < ObjectStore.MAX_KEY_COUNT;
    IndexWalk walk =
        new IndexWalk(
            index, comparedKey, isLastPage ? directory.getPrefix() + "~" : page.getLast());
    walk.continueWalk(
        () -> {
          if (!log.isLeader()) {
            onDone.run();
            return;
          }
          Set<String> storedKeys = new HashSet<>(page);
          missingObjects.replaceKeys(
              walk.afterKey,
              walk.lastKey,
              walk.listedKeys.stream().filter(key -> !storedKeys.contains(key)));
          comparedKey = isLastPage ? "" : walk.lastKey;
          List<String> orphanKeys =
              selectKeys(
                  page,
                  name ->
                      name.endOffset() > index.startOffset()
                          && log.hasEntry(name.lastIndex(), name.lastEpoch())
                          && walk.provesUnlisted(directory.getPrefix() + name.format()));
          // A cut from before a loss or a restore may list them.
          boolean keepsOrphans = walk.hasSkippedManifest || backupStartOffset.getAsLong() < 0;
          client.deleteObjects(keepsOrphans ? List.of() : orphanKeys, onDone, onFailure);
        },
        onFailure);
  }

  private List<String> selectKeys(List<String> page, Predicate<ObjectName> filter) {
    return page.stream()
        .filter(
            key -> {
              ObjectName name = ObjectName.parseKey(key);
              return name != null && name.writerEpoch() <= log.getEpoch() && filter.test(name);
            })
        .toList();
  }

  /** Collects the keys after {@code afterKey} up to {@code lastKey} that an index lists. */
  private final class IndexWalk {
    final String afterKey;
    final String lastKey;
    final NavigableSet<String> listedKeys = new TreeSet<>();
    boolean hasSkippedManifest;
    private final long startOffset;
    private final Deque<RemoteRange> remainingRanges;

    IndexWalk(RemoteIndex index, String afterKey, String lastKey) {
      this.afterKey = afterKey;
      this.lastKey = lastKey;
      this.startOffset = index.startOffset();
      this.remainingRanges = new ArrayDeque<>(index.ranges());
    }

    void continueWalk(Runnable onDone, Consumer<IOException> onFailure) {
      while (!remainingRanges.isEmpty()) {
        RemoteRange range = remainingRanges.pop();
        String key = directory.getKey(range);
        if (range.entries().endOffset() <= startOffset) {
          continue;
        }
        if (coversKey(key)) {
          listedKeys.add(key);
        }
        if (range.isManifest() && mayListKeyOfPage(range)) {
          readManifest(range, onDone, onFailure);
          return;
        }
      }
      onDone.run();
    }

    boolean provesUnlisted(String key) {
      return coversKey(key) && !listedKeys.contains(key);
    }

    private boolean coversKey(String key) {
      return key.compareTo(afterKey) > 0 && key.compareTo(lastKey) <= 0;
    }

    /** A first range without records ends at the manifest's base offset. */
    private boolean mayListKeyOfPage(RemoteRange manifest) {
      return directory.getFirstKey(manifest.entries().endOffset() + 1).compareTo(afterKey) > 0
          && directory.getFirstKey(manifest.entries().baseOffset()).compareTo(lastKey) <= 0;
    }

    private void readManifest(
        RemoteRange manifest, Runnable onDone, Consumer<IOException> onFailure) {
      finder.readManifest(
          directory,
          manifest,
          ranges -> {
            ranges.forEach(remainingRanges::push);
            continueWalk(onDone, onFailure);
          },
          failure -> {
            if (failure instanceof NoSuchFileException) {
              hasSkippedManifest = true;
              continueWalk(onDone, onFailure);
            } else {
              onFailure.accept(failure);
            }
          });
    }
  }
}
