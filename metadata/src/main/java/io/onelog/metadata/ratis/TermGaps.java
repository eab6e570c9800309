package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.state.VersionedCodec;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The points at which the committed log skips many terms, as it does after an accepted loss. They
 * identify lost entries once the log is purged. A snapshot file stores them in a second {@link
 * ChecksumFrame}, which the files of earlier releases lack.
 */
record TermGaps(List<TermGap> gaps) {
  static final TermGaps NONE = new TermGaps(List.of());

  /** Any change of term is a valid gap. This limit only keeps ordinary elections off the list. */
  private static final long MIN_SKIPPED_TERM_COUNT = 1 << 16;

  private static final VersionedCodec<TermGaps> CODEC = new VersionedCodec<>(TermGaps.class, 1);

  /** The entry after the one with {@code lastTerm} and {@code lastIndex} has {@code nextTerm}. */
  record TermGap(long lastTerm, long lastIndex, long nextTerm) {}

  /** Returns null if {@code frame} is damaged. */
  static @Nullable TermGaps decodeFrame(byte[] frame) {
    if (frame.length == 0) {
      return NONE;
    }
    byte[] payload = ChecksumFrame.unwrap(frame);
    return payload == null ? null : CODEC.decode(payload);
  }

  byte[] encodeFrame() {
    return ChecksumFrame.wrap(CODEC.encode(this)).array();
  }

  /** Returns the gaps of the log in which an entry with {@code term} follows {@code last}. */
  TermGaps withEntry(TermIndex last, long term) {
    if (term - last.getTerm() < MIN_SKIPPED_TERM_COUNT) {
      return this;
    }
    TermGap gap = new TermGap(last.getTerm(), last.getIndex(), term);
    return new TermGaps(Stream.concat(gaps.stream(), Stream.of(gap)).toList());
  }

  /** Returns whether the log cannot contain {@code entry}. */
  boolean excludesEntry(TermIndex entry) {
    return gaps.stream()
        .filter(gap -> entry.getTerm() < gap.nextTerm())
        .anyMatch(gap -> entry.getIndex() > gap.lastIndex() || entry.getTerm() > gap.lastTerm());
  }
}
