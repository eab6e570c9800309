package io.onelog.storage.log;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.ReadPlanner.CopyCached;
import io.onelog.storage.log.ReadPlanner.Damaged;
import io.onelog.storage.log.ReadPlanner.LoadIndex;
import io.onelog.storage.log.ReadPlanner.NotFound;
import io.onelog.storage.log.ReadPlanner.ReadSpans;
import io.onelog.storage.log.ReaderPool.Reader;
import io.onelog.storage.segment.Segment;
import io.onelog.storage.segment.SegmentFile;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.segment.SegmentReader;
import io.onelog.storage.segment.SpanIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one loop's reads of one {@link IoClass}, from memory or with a reader of the node's pool.
 */
final class ReadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);

  private final StoreLoop loop;
  private final SegmentFiles files;
  private final ReadPlanner planner;
  private final ReaderPool pool;
  private final ReadMonitor monitor;
  private final int indexIntervalBytes;
  private final Counter damagedReads;
  private long lastDamagedFileId;

  ReadQueue(Environment environment, Journal journal, StorageConfig config, ReaderPool pool) {
    this.pool = pool;
    loop = journal.getLoop();
    monitor = loop.getDisk().getReadMonitor();
    files = journal.getState().getFiles();
    planner = new ReadPlanner(journal.getCache());
    indexIntervalBytes = config.indexIntervalBytes();
    damagedReads = environment.metrics().counter("onelog.storage.read.damaged");
  }

  ReaderPool getPool() {
    return pool;
  }

  void submit(ReadRequest request) {
    loop.execute(
        () -> {
          ReadPlanner.Plan plan = planner.createPlan(request);
          if (!serveFromMemory(request, plan)) {
            pool.acquireReader(
                loop, computeLagEntries(request, plan), reader -> serve(request, reader));
          }
        });
  }

  private static long computeLagEntries(ReadRequest request, ReadPlanner.Plan plan) {
    return request.getLog().getLastIndex()
        - switch (plan) {
          case ReadSpans spans -> spans.spans().getFirstIndex(0);
          case LoadIndex(Segment segment) -> segment.getFirstIndex();
          default -> request.getLog().getLastIndex();
        };
  }

  /** Returns false if {@code plan} needs the disk. */
  private boolean serveFromMemory(ReadRequest request, ReadPlanner.Plan plan) {
    switch (plan) {
      case NotFound() -> request.getCallback().onNotFound();
      case Damaged(long first, long last) -> reportDamage(request, first, last, "no intact entry");
      case CopyCached copy ->
          request.getCallback().onEntries(planner.copyCached(copy, request.getMaxBytes()));
      default -> {
        return false;
      }
    }
    return true;
  }

  /** The request keeps {@code reader} until it has its answer. */
  private void serve(ReadRequest request, Reader reader) {
    ReadPlanner.Plan plan = planner.createPlan(request);
    switch (plan) {
      case LoadIndex(Segment segment) -> loadIndex(request, segment, reader);
      case ReadSpans spans -> readSpans(request, spans, reader);
      default -> {
        pool.releaseReader(reader);
        serveFromMemory(request, plan);
      }
    }
  }

  private void loadIndex(ReadRequest request, Segment segment, Reader reader) {
    SegmentFile file = segment.getFile();
    long lastEvictedIndex = file.getLastEvictedIndex();

    int revision = request.getLog().getRevision();
    submitRead(
        reader,
        () -> reader.segments().loadIndex(file, indexIntervalBytes),
        index -> {
          // The request goes on at once, before another one can unload its index.
          files.installIndex(file, index, lastEvictedIndex);
          if (request.getLog().getRevision() == revision) {
            request.getLog().getSegments().refineSize(segment);
          }
          serve(request, reader);
        },
        cause -> {
          if (request.getLog().getRevision() != revision) {
            serve(request, reader);
            return;
          }
          pool.releaseReader(reader);
          long first = Math.max(segment.getFirstIndex(), request.getQuery().minIndex());
          reportDamage(request, first, segment.getLastIndex(), cause.toString());
        });
  }

  private void readSpans(ReadRequest request, ReadSpans plan, Reader reader) {
    SegmentFile file = plan.segment().getFile();
    files.markIndexUsed(file);
    long lastIndex = plan.segment().getLastIndex();
    int revision = request.getLog().getRevision();
    ByteBuffer successors = planner.copyCachedSuccessors(plan, request.getMaxBytes());
    Consumer<SegmentReader.Result> onResult =
        result -> {
          Duration pause =
              result instanceof SegmentReader.Found found
                  ? pool.recordRead(found.entries().remaining())
                  : Duration.ZERO;
          boolean isAnswered =
              request.getLog().getRevision() == revision
                  && deliverResult(request, plan, result, successors);
          Runnable nextStep =
              isAnswered ? () -> pool.releaseReader(reader) : () -> serve(request, reader);
          if (pause.isZero()) {
            nextStep.run();
          } else {
            loop.schedule(pause, nextStep);
          }
        };
    submitRead(
        reader,
        () ->
            reader
                .segments()
                .readSpans(file, plan.spans(), plan.query(), lastIndex, request.getMaxBytes()),
        onResult,
        cause ->
            onResult.accept(
                new SegmentReader.Damaged(
                    plan.spans().getFirstIndex(0), plan.spans().getLastIndex(), cause.toString())));
  }

  private <T> void submitRead(
      Reader reader,
      IoExecutor.Task<T> read,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    long startNanos = loop.getEventLoop().getMonotonicNanos();
    monitor.beginRead(startNanos);
    // The read ends on the I/O thread, so that a busy loop does not count as a stalled disk.
    Executor callbackExecutor =
        callback -> {
          monitor.endRead(startNanos);
          loop.execute(callback);
        };
    reader.executor().submit(read, callbackExecutor, onSuccess, onFailure);
  }

  private void verifyRepair(SegmentFile file, boolean isIntact) {
    if (file.isUnverifiedRepair()) {
      file.setUnverifiedRepair(false);
      monitor.recordRepairRead(file.getPath(), isIntact);
    }
  }

  /** Returns false if the search must go on. */
  private boolean deliverResult(
      ReadRequest request, ReadSpans plan, SegmentReader.Result result, ByteBuffer successors) {
    switch (result) {
      case SegmentReader.Found found -> {
        verifyRepair(plan.segment().getFile(), true);
        request.getCallback().onEntries(joinEntries(found.entries(), successors));
      }
      case SegmentReader.NoMatch(long lastIndex) -> request.markSearched(lastIndex);
      case SegmentReader.Damaged(long first, long last, String reason) ->
          reportDamage(
              request,
              Math.max(first, plan.query().minIndex()),
              Math.min(last, plan.segment().getLastIndex()),
              reason);
    }
    return !(result instanceof SegmentReader.NoMatch);
  }

  /** Omits {@code successors} unless they directly follow {@code entries}. */
  private static ByteBuffer joinEntries(ByteBuffer entries, ByteBuffer successors) {
    if (!successors.hasRemaining()) {
      return entries;
    }
    Entry last = new Entry().wrap(entries, entries.position());
    while (last.getPosition() + last.getLength() < entries.limit()) {
      last.wrap(entries, last.getPosition() + last.getLength());
    }
    return last.getIndex() + 1 == new Entry().wrap(successors, 0).getIndex()
        ? ByteBuffer.allocate(entries.remaining() + successors.remaining())
            .put(entries)
            .put(successors)
            .flip()
        : entries;
  }

  /** If a read error has left entries out of the index, the next read repeats its scan. */
  private void reportDamage(ReadRequest request, long firstIndex, long lastIndex, String symptom) {
    damagedReads.increment();
    SegmentFile file = request.getLog().getSegments().getByIndex(firstIndex).getFile();
    SpanIndex index = file.getLoadedIndex();
    String scanFailure = index == null ? null : index.getScanFailure();
    if (scanFailure != null) {
      files.unloadIndex(file);
    }
    String reason = scanFailure == null ? symptom : scanFailure;
    if (file.getId() != lastDamagedFileId) {
      lastDamagedFileId = file.getId();
      LOG.warn(
          "Entries {}-{} in {} are damaged: {}", firstIndex, lastIndex, file.getPath(), reason);
    }
    verifyRepair(file, false);
    request.getCallback().onDamaged(firstIndex, lastIndex);
  }
}
