package io.onelog.tiering.read;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.object.ObjectStore;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteLogReader;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard loop's reads from the object store. A read finds its range, loads the footer and the
 * blocks, and has them decompressed on another thread. The cache holds compressed bytes only.
 */
public final class RemoteReader implements RemoteLogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteReader.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_READ_AHEAD_OBJECT_COUNT = 8;

  /** Selects the first entry that reaches all three bounds, and so the range and block with it. */
  private record Target(long minIndex, long minOffset, long minTimestamp) {
    static Target ofOffset(long offset) {
      return new Target(0, offset, Long.MIN_VALUE);
    }

    boolean isReached(long lastIndex, long endOffset, long maxTimestamp) {
      return lastIndex >= minIndex && endOffset > minOffset && maxTimestamp >= minTimestamp;
    }

    boolean isInRange(RemoteRange range) {
      return isReached(
          range.entries().lastIndex(), range.entries().endOffset(), range.entries().maxTimestamp());
    }

    Target skipThrough(long lastIndex) {
      return new Target(lastIndex + 1, minOffset, minTimestamp);
    }
  }

  /** The loaded blocks from a target on, and the ranges after their object. */
  record Location(
      OpenObject object, List<BlockLoader.LoadedBlock> blocks, List<RemoteRange> laterRanges) {}

  private final EventLoop loop;
  private final RemoteReadConfig config;
  private final RangeFinder finder;
  private final Function<ShardId, @Nullable ShardDirectory> directories;
  private final RequestQueue requests;
  private final FooterLoader footers;
  private final BlockLoader blocks;
  private final BlockDecoder decoder;
  private final Prefetcher prefetcher;
  private final Counter failures;
  private long nextLogNanos = Long.MIN_VALUE;

  /**
   * Creates the reader of {@code environment}'s loop.
   *
   * @param directories gives null for a shard that the metadata lacks
   * @param executor decompresses blocks, and should not be shared with uploads
   */
  public RemoteReader(
      Environment environment,
      RemoteReadConfig config,
      ObjectStore store,
      RangeFinder finder,
      Function<ShardId, @Nullable ShardDirectory> directories,
      IoExecutor executor) {
    this.loop = environment.loop();
    this.config = config;
    this.finder = finder;
    this.directories = directories;
    SectionCache cache = new SectionCache(loop, config.cacheBytes());
    requests = new RequestQueue(environment, store, config.maxRequestCount());
    footers = new FooterLoader(requests, cache);
    blocks = new BlockLoader(requests, cache, loop.getWorkBudget(), config.requestBytes());
    decoder = new BlockDecoder(loop, executor);
    prefetcher = new Prefetcher(loop, config.cacheBytes());
    failures = environment.metrics().counter("onelog.tiering.read.failures");
  }

  @Override
  public void readByOffset(
      ShardId shardId,
      RemoteIndex index,
      long offset,
      int maxBytes,
      IoClass ioClass,
      ReadCallback callback) {
    Read read = new Read(shardId, index, maxBytes, ioClass != IoClass.REDELIVERY, callback);
    Location prefetched = prefetcher.takeLocation(shardId, offset);
    if (prefetched == null) {
      read.readTarget(Target.ofOffset(offset));
    } else {
      read.decodeLocation(prefetched, Target.ofOffset(offset));
    }
  }

  @Override
  public void readByIndex(
      ShardId shardId, RemoteIndex index, long entryIndex, int maxBytes, ReadCallback callback) {
    new Read(shardId, index, maxBytes, true, callback)
        .readTarget(new Target(entryIndex, Long.MIN_VALUE, Long.MIN_VALUE));
  }

  @Override
  public void findByTimestamp(
      ShardId shardId, RemoteIndex index, long timestamp, long minOffset, ReadCallback callback) {
    new Read(shardId, index, 1, false, callback).readTarget(new Target(0, minOffset, timestamp));
  }

  @Override
  public PrefetchStatus prefetch(
      ShardId shardId, RemoteIndex index, long offset, int maxBytes, Runnable onChange) {
    Consumer<Prefetcher.Prefetch> loader =
        prefetch ->
            locateTarget(
                shardId,
                index,
                Target.ofOffset(offset),
                maxBytes,
                prefetch::tryReserve,
                prefetch::complete,
                failure -> {
                  recordFailure(shardId, failure);
                  prefetch.fail();
                });
    return prefetcher.prefetch(shardId, offset, loader, onChange);
  }

  @Override
  public void findSpans(
      ShardId shardId,
      RemoteIndex index,
      RecordQuery query,
      long fromOffset,
      Consumer<@Nullable CandidateSpans> callback) {
    ShardDirectory directory = directories.apply(shardId);
    if (directory == null) {
      loop.execute(() -> callback.accept(null));
      return;
    }
    new SpanSearch(
            new SpanSearch.Context(requests, footers),
            directory,
            query,
            fromOffset,
            spans -> loop.execute(() -> callback.accept(spans)),
            failure -> {
              recordFailure(shardId, failure);
              loop.execute(() -> callback.accept(null));
            })
        .startSearch(finder, index.ranges());
  }

  /**
   * {@code onLocated} gets null if there is no such entry. A callback may run during the call, and
   * none does if {@code mayLoad} refuses the size of a request.
   */
  private void locateTarget(
      ShardId shardId,
      RemoteIndex index,
      Target target,
      int maxBytes,
      IntPredicate mayLoad,
      Consumer<@Nullable Location> onLocated,
      Consumer<IOException> onFailure) {
    ShardDirectory directory = directories.apply(shardId);
    if (directory == null) {
      onFailure.accept(new IOException("the metadata lacks shardId=" + shardId));
      return;
    }
    Consumer<List<RemoteRange>> onFound =
        ranges -> {
          if (ranges.isEmpty()) {
            onLocated.accept(null);
            return;
          }
          Consumer<OpenObject> onOpened =
              object -> {
                int blockIndex = findBlock(object, target);
                if (blockIndex == object.getBlockCount()) {
                  Target later = target.skipThrough(object.footer().entries().lastIndex());
                  locateTarget(shardId, index, later, maxBytes, mayLoad, onLocated, onFailure);
                  return;
                }
                blocks.loadBlocks(
                    object,
                    blockIndex,
                    Math.min(maxBytes, BlockDecoder.BUFFER_BYTES),
                    mayLoad,
                    loaded ->
                        onLocated.accept(
                            new Location(object, loaded, ranges.subList(1, ranges.size()))),
                    onFailure);
              };
          footers.openObject(directory, ranges.getFirst(), onOpened, onFailure);
        };
    finder.findRanges(directory, index.ranges(), target::isInRange, onFound, onFailure);
  }

  private static int findBlock(OpenObject object, Target target) {
    return (int)
        object.footer().blocks().stream()
            .takeWhile(
                block ->
                    !target.isReached(block.lastIndex(), block.endOffset(), block.maxTimestamp()))
            .count();
  }

  /** Nobody waits for these loads, so the read that needs their blocks reports a failure. */
  private void readAhead(
      OpenObject object, int firstIndex, List<RemoteRange> laterRanges, long windowBytes) {
    long remainingBytes = blocks.readAhead(object, firstIndex, windowBytes);
    if (remainingBytes <= 0 || laterRanges.isEmpty() || !requests.hasSpareCapacity()) {
      return;
    }
    RemoteRange range = laterRanges.getFirst();
    if (!range.isManifest()) {
      List<RemoteRange> nextRanges = laterRanges.subList(1, laterRanges.size());
      // Each object takes a share of the window, which bounds the number of small ones.
      long nextWindowBytes = remainingBytes - config.readAheadBytes() / MAX_READ_AHEAD_OBJECT_COUNT;
      footers.openObject(
          object.footer().directory(),
          range,
          next -> readAhead(next, 0, nextRanges, nextWindowBytes),
          _ -> {});
    }
  }

  private void recordFailure(ShardId shardId, IOException failure) {
    failures.increment();
    if (loop.getMonotonicNanos() >= nextLogNanos) {
      nextLogNanos = loop.getMonotonicNanos() + LOG_INTERVAL.toNanos();
      LOGGER.warn("Cannot read shard {} from the object store: {}", shardId, failure.toString());
    }
  }

  /** One read. It ends with its entries, a failure or its timeout, whichever is first. */
  private final class Read {
    private final ShardId shardId;
    private final RemoteIndex index;
    private final int maxBytes;
    private final boolean mayReadAhead;
    private final Cancellable timer;
    private @Nullable ReadCallback callback;

    Read(
        ShardId shardId,
        RemoteIndex index,
        int maxBytes,
        boolean mayReadAhead,
        ReadCallback callback) {
      this.shardId = shardId;
      this.index = index;
      this.maxBytes = maxBytes;
      this.mayReadAhead = mayReadAhead;
      this.callback = callback;
      timer =
          loop.schedule(
              config.readTimeout(),
              () -> failRead(new IOException("no answer within " + config.readTimeout())));
    }

    void readTarget(Target target) {
      locateTarget(
          shardId,
          index,
          target,
          maxBytes,
          _ -> true,
          location -> {
            if (location == null) {
              loop.execute(() -> finishRead(ReadCallback::onNotFound));
            } else if (callback != null) {
              decodeLocation(location, target);
            }
          },
          this::failRead);
    }

    private void decodeLocation(Location location, Target target) {
      OpenObject object = location.object();
      int firstIndex = location.blocks().getFirst().blockIndex();
      int lastIndex = location.blocks().getLast().blockIndex();
      if (mayReadAhead && !prefetcher.isContended() && blocks.isSequential(object, firstIndex)) {
        readAhead(object, lastIndex + 1, location.laterRanges(), config.readAheadBytes());
      }
      decoder.decodeBlocks(
          object,
          location.blocks(),
          entries -> {
            ByteBuffer selected = selectEntries(entries, target);
            if (selected == null) {
              // The block's only recent entries lie below the target's offset.
              readTarget(target.skipThrough(object.getBlock(lastIndex).lastIndex()));
              return;
            }
            if (selected.limit() == entries.limit()) {
              blocks.markConsumed(object, firstIndex, lastIndex);
            }
            finishRead(receiver -> receiver.onEntries(selected));
          },
          this::failRead);
    }

    /** Returns the target's entry and as many of the next as fit, or null if it is absent. */
    private @Nullable ByteBuffer selectEntries(ByteBuffer entries, Target target) {
      int start = -1;
      int end = -1;
      for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
        Entry entry = cursor.getEntry();
        int entryEnd = entry.getPosition() + entry.getLength();
        if (start >= 0 && entryEnd - start > maxBytes) {
          break;
        }
        if (start < 0
            && target.isReached(entry.getIndex(), entry.getEndOffset(), entry.getMaxTimestamp())) {
          start = entry.getPosition();
        }
        end = entryEnd;
      }
      return start < 0 ? null : entries.duplicate().limit(end).position(start);
    }

    private void failRead(IOException failure) {
      loop.execute(
          () ->
              finishRead(
                  receiver -> {
                    recordFailure(shardId, failure);
                    receiver.onDamaged(0, 0);
                  }));
    }

    private void finishRead(Consumer<ReadCallback> outcome) {
      ReadCallback receiver = callback;
      callback = null;
      if (receiver != null) {
        timer.cancel();
        outcome.accept(receiver);
      }
    }
  }
}
