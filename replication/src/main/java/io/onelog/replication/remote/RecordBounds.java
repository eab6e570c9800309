package io.onelog.replication.remote;

/**
 * Rules out a range of records for a {@link RecordQuery}, without a read of that range.
 *
 * @param minTimestamp no record's timestamp is less
 * @param keyModulus the greatest common divisor of {@code keyHash - shardIndex} over all keys. It
 *     is a multiple of the shard count, unless a producer has chosen the partition of some key.
 */
public record RecordBounds(long minTimestamp, int keyModulus) {
  /** The bounds of a range without records, which is the identity of {@link #merge}. */
  public static final RecordBounds EMPTY = new RecordBounds(Long.MAX_VALUE, 0);

  /** Returns the modulus of the keys of {@code keyModulus} and one further key. */
  public static int addKey(int keyModulus, int keyHash, int shardIndex) {
    return computeGcd(Math.abs(keyHash - shardIndex), keyModulus);
  }

  /** Returns the bounds of this range together with {@code other}. */
  public RecordBounds merge(RecordBounds other) {
    return new RecordBounds(
        Math.min(minTimestamp, other.minTimestamp), computeGcd(keyModulus, other.keyModulus));
  }

  /** Returns false only if the range, with its {@code maxTimestamp}, has no selected record. */
  public boolean mayMatch(RecordQuery query, int shardIndex, long maxTimestamp) {
    return query.overlapsTimestamps(minTimestamp, maxTimestamp)
        && (!query.hasKey() || addKey(keyModulus, query.keyHash(), shardIndex) == keyModulus);
  }

  private static int computeGcd(int left, int right) {
    return right == 0 ? left : computeGcd(right, left % right);
  }
}
