package io.onelog.replication.remote;

import io.onelog.storage.SegmentSummary;

/**
 * Consecutive committed entries of a shard, which one object holds. Its key follows from the
 * components.
 *
 * @param level 0 if the object holds the entries. Otherwise it is a <em>manifest</em>, which lists
 *     ranges of lower levels.
 * @param entries the bounds of the entries, and their uncompressed length
 * @param lastEpoch the epoch of the last entry
 * @param writerEpoch the leader epoch in which the object was written
 * @param writerSequence tells apart the objects of that epoch, so that no key is written twice
 * @param objectBytes the length of the object
 * @param footerBytes the length of the index with which an object of level 0 ends
 */
public record RemoteRange(
    int level,
    SegmentSummary entries,
    int lastEpoch,
    int writerEpoch,
    long writerSequence,
    long objectBytes,
    int footerBytes,
    RecordBounds bounds) {
  public boolean isManifest() {
    return level > 0;
  }
}
