package io.onelog.metadata.ratis;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Where each entry of a voter's log is, with a cache of the latest. Thread-safe; it never blocks.
 */
final class VoterLogIndex {
  /** Unflushed entries are cached beyond this. */
  private static final int MAX_CACHED_BYTES = 4 << 20;

  /** The bytes of one entry. */
  record Location(LogEntryHeader header, RaftSegment segment, int position, int length) {
    long getIndex() {
      return header.getIndex();
    }

    int getEndPosition() {
      return position + length;
    }
  }

  private final NavigableMap<Long, Location> locations = new TreeMap<>();
  private final NavigableMap<Long, LogEntryProto> cachedEntries = new TreeMap<>();
  private long cachedBytes;
  private long sizeBytes;
  private long flushIndex = RaftLog.INVALID_LOG_INDEX;

  synchronized @Nullable Location getLocation(long index) {
    return locations.get(index);
  }

  synchronized @Nullable Location getLastLocation() {
    return locations.isEmpty() ? null : locations.lastEntry().getValue();
  }

  synchronized List<Location> listLocations(long startIndex, long endIndex) {
    return List.copyOf(locations.subMap(startIndex, endIndex).values());
  }

  synchronized @Nullable LogEntryProto getCachedEntry(long index) {
    return cachedEntries.get(index);
  }

  synchronized long getStartIndex() {
    return locations.isEmpty() ? RaftLog.INVALID_LOG_INDEX : locations.firstKey();
  }

  synchronized long getFlushIndex() {
    return flushIndex;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized Location addEntry(LogEntryProto entry, RaftSegment segment, int position) {
    Location location =
        new Location(
            LogEntryHeader.valueOf(entry),
            segment,
            position,
            RaftSegment.computeEncodedSize(entry));
    locations.put(entry.getIndex(), location);
    sizeBytes += location.length();
    cachedEntries.put(entry.getIndex(), entry);
    cachedBytes += entry.getSerializedSize();
    return location;
  }

  /** Records that {@code location} is durable, unless its entry has been truncated since. */
  synchronized void markFlushed(Location location) {
    if (location.equals(locations.get(location.getIndex()))) {
      raiseFlushIndex(location.getIndex());
    }
  }

  synchronized void raiseFlushIndex(long index) {
    flushIndex = Math.max(flushIndex, index);
    while (cachedBytes > MAX_CACHED_BYTES && cachedEntries.firstKey() <= flushIndex) {
      cachedBytes -= cachedEntries.pollFirstEntry().getValue().getSerializedSize();
    }
  }

  /**
   * Removes the entries from {@code index} on. Returns the emptied segments, the last one first.
   */
  synchronized List<RaftSegment> removeSuffix(long index) {
    flushIndex = Math.min(flushIndex, index - 1);
    return removeRange(index, Long.MAX_VALUE).reversed().stream()
        .filter(segment -> segment.getFirstIndex() >= index)
        .toList();
  }

  /**
   * Returns the first index that a purge up to {@code index} keeps. The last segment always stays.
   */
  synchronized long computeStartIndexAfterPurge(long index) {
    Map.Entry<Long, Location> kept = locations.floorEntry(index + 1);
    return kept == null ? getStartIndex() : kept.getValue().segment().getFirstIndex();
  }

  /**
   * Removes the entries before {@code index}, where a segment starts or the log has ended. Returns
   * their segments.
   */
  synchronized List<RaftSegment> removePrefix(long index) {
    return removeRange(Long.MIN_VALUE, index);
  }

  private List<RaftSegment> removeRange(long startIndex, long endIndex) {
    Collection<LogEntryProto> entries = cachedEntries.subMap(startIndex, endIndex).values();
    cachedBytes -= entries.stream().mapToLong(LogEntryProto::getSerializedSize).sum();
    entries.clear();
    Collection<Location> removed = locations.subMap(startIndex, endIndex).values();
    sizeBytes -= removed.stream().mapToLong(Location::length).sum();
    List<RaftSegment> segments = removed.stream().map(Location::segment).distinct().toList();
    removed.clear();
    return segments;
  }
}
