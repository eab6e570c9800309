package io.onelog.tiering.read;

import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.tiering.format.Section;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One step of a search by key and time, which probes the indexes of several ranges at once. */
final class SpanSearch {
  private static final int MAX_RANGE_COUNT = 32;

  /** What the searches of one source of objects share. */
  record Context(RequestQueue requests, FooterLoader footers) {}

  private final Context context;
  private final ShardDirectory directory;
  private final RecordQuery query;
  private final long fromOffset;
  private final Consumer<CandidateSpans> onFound;
  private final Consumer<IOException> onFailure;
  private final List<CandidateSpans.Span> spans = new ArrayList<>();
  private long endOffset;
  private int pendingCount;
  private boolean hasFailed;

  /** Exactly one callback runs, possibly during {@link #startSearch}. */
  SpanSearch(
      Context context,
      ShardDirectory directory,
      RecordQuery query,
      long fromOffset,
      Consumer<CandidateSpans> onFound,
      Consumer<IOException> onFailure) {
    this.context = context;
    this.directory = directory;
    this.query = query;
    this.fromOffset = fromOffset;
    this.onFound = onFound;
    this.onFailure = onFailure;
  }

  /** Searches {@code ranges}, which must end after the first offset. */
  void startSearch(RangeFinder finder, List<RemoteRange> ranges) {
    endOffset = ranges.getLast().entries().endOffset();
    finder.findRanges(directory, ranges, this::mayMatch, this::probeRanges, this::failSearch);
  }

  private boolean mayMatch(RemoteRange range) {
    return range.entries().endOffset() > fromOffset
        && range
            .bounds()
            .mayMatch(query, directory.shardId().index(), range.entries().maxTimestamp());
  }

  private void probeRanges(List<RemoteRange> ranges) {
    List<RemoteRange> probed = new ArrayList<>();
    for (RemoteRange range : ranges) {
      if (mayMatch(range)) {
        if (range.isManifest() || probed.size() == MAX_RANGE_COUNT) {
          endOffset = range.entries().baseOffset();
          break;
        }
        probed.add(range);
      }
    }
    pendingCount = probed.size() + 1;
    for (RemoteRange range : probed) {
      context.footers().openObject(directory, range, this::probeObject, this::failSearch);
    }
    finishProbe();
  }

  private void probeObject(OpenObject object) {
    Section page = object.footer().selectKeyPage(query);
    if (page == null || page.length() == 0) {
      addSpans(object, page == null ? null : new byte[0]);
      return;
    }
    Consumer<byte[]> onPage =
        bytes -> {
          if (bytes.length == page.length() && page.isIntact(bytes, page.position())) {
            addSpans(object, bytes);
          } else {
            failSearch(new IOException("key=" + object.key() + ": a key page fails its checksum"));
          }
        };
    context
        .requests()
        .getObject(object.key(), page.position(), page.length(), onPage, this::failSearch);
  }

  private void addSpans(OpenObject object, byte @Nullable [] keyPage) {
    spans.addAll(object.footer().findSpans(query, fromOffset, keyPage));
    finishProbe();
  }

  private void finishProbe() {
    if (--pendingCount == 0) {
      spans.sort(Comparator.comparingLong(CandidateSpans.Span::startOffset));
      onFound.accept(new CandidateSpans(spans, endOffset));
    }
  }

  /** A failed probe stays pending, so the search never succeeds afterwards. */
  private void failSearch(IOException failure) {
    if (!hasFailed) {
      hasFailed = true;
      onFailure.accept(failure);
    }
  }
}
