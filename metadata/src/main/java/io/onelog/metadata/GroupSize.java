package io.onelog.metadata;

/**
 * The estimated heap of one or more groups, in the parts that have separate limits.
 *
 * @param offsetBytes the group itself, and an offset for every shard of its streams
 * @param memberBytes the members and the names of their streams
 * @param metadataBytes the metadata strings of its offsets
 */
public record GroupSize(long offsetBytes, long memberBytes, long metadataBytes) {
  public static final GroupSize ZERO = new GroupSize(0, 0, 0);

  public GroupSize plus(GroupSize other) {
    return new GroupSize(
        offsetBytes + other.offsetBytes,
        memberBytes + other.memberBytes,
        metadataBytes + other.metadataBytes);
  }

  public GroupSize minus(GroupSize other) {
    return new GroupSize(
        offsetBytes - other.offsetBytes,
        memberBytes - other.memberBytes,
        metadataBytes - other.metadataBytes);
  }

  public long getTotalBytes() {
    return offsetBytes + memberBytes + metadataBytes;
  }
}
