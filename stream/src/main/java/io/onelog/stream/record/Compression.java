package io.onelog.stream.record;

/** The compression codecs of a record batch. */
public enum Compression {
  NONE(0),
  GZIP(1),
  SNAPPY(2),
  LZ4(3),
  ZSTD(4);

  private static final Compression[] BY_ID = values();

  private final int id;

  Compression(int id) {
    this.id = id;
  }

  /** Returns the value of the codec's bits in the batch attributes. */
  public int getId() {
    return id;
  }

  static Compression fromId(int id) {
    if (id >= BY_ID.length) {
      throw new InvalidBatchException(
          ProduceError.UNSUPPORTED_COMPRESSION_TYPE, "compression id=" + id + " is unknown");
    }
    return BY_ID[id];
  }
}
