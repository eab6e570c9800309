package io.onelog.tiering.layout;

import io.onelog.replication.remote.RecordBounds;
import io.onelog.storage.SegmentSummary;
import java.util.List;

/** Builds the object of one range of level 0. Its methods run away from the loop, one at a time. */
public interface RangeEncoder {
  /**
   * The object is the concatenation of {@code parts}, and ends with {@code footerBytes} of index.
   */
  record EncodedRange(List<byte[]> parts, int footerBytes, RecordBounds bounds) {}

  /** Adds whole, valid entries of any type, which continue the earlier ones. */
  void addEntries(byte[] entries);

  /**
   * Ends the object, which states {@code directory} and {@code entries} so that it stands alone.
   */
  EncodedRange finishRange(ShardDirectory directory, SegmentSummary entries);
}
