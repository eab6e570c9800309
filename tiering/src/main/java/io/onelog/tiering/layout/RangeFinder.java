package io.onelog.tiering.layout;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.object.ObjectStore;
import io.onelog.replication.remote.RemoteRange;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Looks up ranges through manifests, and keeps the recently used ones. It belongs to one loop. */
public final class RangeFinder {
  private static final int MAX_CACHED_MANIFEST_COUNT = 512;

  private final EventLoop loop;
  private final ObjectStore store;
  private final SequencedMap<String, List<RemoteRange>> manifestsByKey = new LinkedHashMap<>();

  public RangeFinder(EventLoop loop, ObjectStore store) {
    this.loop = loop;
    this.store = store;
  }

  /**
   * Gives {@code onFound} the first range of level 0 that matches {@code filter}, followed by the
   * later ranges of {@code ranges} at any level, or an empty list. {@code filter} must match a
   * manifest if it matches a range in it. A callback may run during the call.
   */
  public void findRanges(
      ShardDirectory directory,
      List<RemoteRange> ranges,
      Predicate<RemoteRange> filter,
      Consumer<List<RemoteRange>> onFound,
      Consumer<IOException> onFailure) {
    List<RemoteRange> remaining = ranges.stream().dropWhile(range -> !filter.test(range)).toList();
    if (remaining.isEmpty() || !remaining.getFirst().isManifest()) {
      onFound.accept(remaining);
      return;
    }
    readManifest(
        directory,
        remaining.getFirst(),
        listed ->
            findRanges(
                directory,
                Stream.concat(listed.stream(), remaining.stream().skip(1)).toList(),
                filter,
                onFound,
                onFailure),
        onFailure);
  }

  /** Gives {@code onRead} the ranges that {@code manifest} lists, possibly during the call. */
  public void readManifest(
      ShardDirectory directory,
      RemoteRange manifest,
      Consumer<List<RemoteRange>> onRead,
      Consumer<IOException> onFailure) {
    String key = directory.getKey(manifest);
    List<RemoteRange> cached = manifestsByKey.get(key);
    if (cached != null) {
      manifestsByKey.putLast(key, cached);
      onRead.accept(cached);
      return;
    }
    store.getObject(
        key,
        0,
        ObjectStore.TO_END,
        loop::execute,
        object -> {
          List<RemoteRange> listed;
          try {
            listed = RangeManifest.decode(object).ranges();
          } catch (DecodeException e) {
            onFailure.accept(new IOException("key=" + key + ": " + e.getMessage(), e));
            return;
          }
          manifestsByKey.putLast(key, listed);
          if (manifestsByKey.size() > MAX_CACHED_MANIFEST_COUNT) {
            manifestsByKey.pollFirstEntry();
          }
          onRead.accept(listed);
        },
        onFailure);
  }
}
