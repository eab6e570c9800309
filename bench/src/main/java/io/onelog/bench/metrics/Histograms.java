package io.onelog.bench.metrics;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** One histogram of microseconds for each {@link Latency}. Not thread-safe. */
public final class Histograms {
  static final int SIGNIFICANT_DIGITS = 2;

  private final Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);

  public Histogram get(Latency latency) {
    return histograms.computeIfAbsent(latency, _ -> new Histogram(SIGNIFICANT_DIGITS));
  }

  /** Returns the non-empty histograms in HdrHistogram's compressed Base64 encoding. */
  public Map<Latency, String> encode() {
    Map<Latency, String> encoded = new EnumMap<>(Latency.class);
    histograms.forEach(
        (latency, histogram) -> {
          if (histogram.getTotalCount() > 0) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            byte[] bytes = Arrays.copyOf(buffer.array(), length);
            encoded.put(latency, Base64.getEncoder().encodeToString(bytes));
          }
        });
    return encoded;
  }

  /** Adds the values of a result of {@link #encode}. */
  public void addEncoded(Map<Latency, String> encoded) {
    encoded.forEach(
        (latency, text) -> {
          try {
            get(latency).add(Histogram.fromString(text));
          } catch (DataFormatException e) {
            throw new IllegalArgumentException("histogram of " + latency + " is malformed", e);
          }
        });
  }
}
