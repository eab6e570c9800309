package io.onelog.systemtests.fault.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;

/** The identity of a payload. Each series has one writer, which numbers its messages from 0. */
public record MessageId(Series series, long sequence) {
  /** The sequence of a payload that no writer can have produced. */
  public static final long CORRUPT = -1;

  private static final int SEQUENCE_DIGITS = 16;
  private static final int PADDING_BYTES = 120;

  /** The messages with one key in one stream. */
  public record Series(String stream, String key) {
    /** Parses {@code devices/KEY/STREAM}. */
    public static Series parseTopic(String topic) {
      String[] levels = topic.split("/");
      return new Series(levels[2], levels[1]);
    }

    public String getTopic() {
      return "devices/" + key + "/" + stream;
    }

    @Override
    public String toString() {
      return stream + "/" + key;
    }
  }

  /** Identifies {@code payload}, verifying every byte of it. */
  public static MessageId decode(Series series, byte[] payload) {
    String text = new String(payload, US_ASCII);
    if (text.length() > SEQUENCE_DIGITS && text.chars().allMatch(HexFormat::isHexDigit)) {
      MessageId message =
          new MessageId(series, HexFormat.fromHexDigitsToLong(text, 0, SEQUENCE_DIGITS));
      if (Arrays.equals(message.encode(), payload)) {
        return message;
      }
    }
    return new MessageId(series, CORRUPT);
  }

  /** Returns the sequence and pseudorandom padding, both in hexadecimal. */
  public byte[] encode() {
    byte[] padding = new byte[PADDING_BYTES];
    new SplittableRandom(((long) series.toString().hashCode() << Integer.SIZE) + sequence)
        .nextBytes(padding);
    return (HexFormat.of().toHexDigits(sequence) + HexFormat.of().formatHex(padding))
        .getBytes(US_ASCII);
  }

  @Override
  public String toString() {
    return series + "#" + sequence;
  }
}
