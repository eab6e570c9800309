package io.onelog.storage.migration;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.storage.EpochStart;
import io.onelog.storage.wal.WalCursor;
import java.nio.ByteBuffer;
import java.util.List;

/** The manifest of version 1, whose segments have no elapsed times. */
public record ManifestV1(WalCursor cursor, int walBytes, boolean damaged, List<LogImageV1> logs) {

  /** One shard's log. */
  public record LogImageV1(
      ShardId shardId,
      long firstIndex,
      long startOffset,
      List<EpochStart> epochs,
      List<SegmentImageV1> segments,
      long commitIndex,
      long commitOffset,
      long snapshotIndex,
      long snapshotFileId,
      boolean damaged) {}

  /** One segment, in the file {@code fileId}. */
  public record SegmentImageV1(long fileId, SegmentSummaryV1 summary) {}

  public static ManifestV1 decode(ByteBuffer payload) {
    return RecordCodec.of(ManifestV1.class).decode(payload);
  }
}
