package io.onelog.tiering.keys;

/**
 * The granularity of the local index by key.
 *
 * @param rangeKeyCount the records that one file covers; 0 turns the index off
 * @param blockBytes the entries that a search reads for one record
 */
public record KeyIndexConfig(int rangeKeyCount, int blockBytes) {
  public static final KeyIndexConfig DEFAULT = new KeyIndexConfig(1 << 17, 128 << 10);

  /** Returns the number of records below which a scan is too quick to be worth a disk read now. */
  int getMinDiskReadLength() {
    return Math.ceilDiv(rangeKeyCount, 32);
  }
}
