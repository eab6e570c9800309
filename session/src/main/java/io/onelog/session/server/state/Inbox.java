package io.onelog.session.server.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's unfinished deliveries, numbered by a sequence that never restarts. Entries may be
 * completed in any order; the head moves past those that are complete. An empty inbox holds no
 * array.
 */
public final class Inbox {
  private static final @Nullable InboxEntry[] NO_ENTRIES = {};

  /** A ring whose length is a power of two, indexed by sequence. Completed entries are null. */
  private @Nullable InboxEntry[] entries = NO_ENTRIES;

  private long headSequence;
  private int span;

  /** Returns the sequence of the oldest unfinished entry, or the end sequence if there is none. */
  public long getHeadSequence() {
    return headSequence;
  }

  /** Returns the sequence that the next entry gets. */
  public long getEndSequence() {
    return headSequence + span;
  }

  /** Returns the number of sequences from the head to the end, completed ones included. */
  public int getSpan() {
    return span;
  }

  /** Returns the entry at {@code sequence}, or null if it is complete or does not exist yet. */
  public @Nullable InboxEntry getEntry(long sequence) {
    return sequence < headSequence || sequence >= getEndSequence()
        ? null
        : entries[toSlot(sequence, entries.length)];
  }

  void addEntry(@Nullable InboxEntry entry) {
    if (span == entries.length) {
      @Nullable InboxEntry[] larger = new InboxEntry[Math.max(2, span * 2)];
      for (long sequence = headSequence; sequence < getEndSequence(); sequence++) {
        larger[toSlot(sequence, larger.length)] = getEntry(sequence);
      }
      entries = larger;
    }
    entries[toSlot(getEndSequence(), entries.length)] = entry;
    span++;
  }

  void markReceived(long sequence) {
    InboxEntry entry = getEntry(sequence);
    if (entry != null) {
      entries[toSlot(sequence, entries.length)] =
          new InboxEntry(entry.source(), entry.offset(), entry.options(), true);
    }
  }

  void completeEntry(long sequence) {
    if (getEntry(sequence) == null) {
      return;
    }
    entries[toSlot(sequence, entries.length)] = null;
    while (span > 0 && getEntry(headSequence) == null) {
      headSequence++;
      span--;
    }
    if (span == 0) {
      entries = NO_ENTRIES;
    }
  }

  /** Completes the QoS 0 entries, which must not reach a second connection. */
  void completeQos0Entries() {
    long endSequence = getEndSequence();
    for (long sequence = headSequence; sequence < endSequence; sequence++) {
      InboxEntry entry = getEntry(sequence);
      if (entry != null && entry.options().qos() == 0) {
        completeEntry(sequence);
      }
    }
  }

  Image takeImage() {
    List<InboxEntry> unfinished = new ArrayList<>();
    long[] sequences = new long[span];
    for (long sequence = headSequence; sequence < getEndSequence(); sequence++) {
      InboxEntry entry = getEntry(sequence);
      if (entry != null) {
        sequences[unfinished.size()] = sequence;
        unfinished.add(entry);
      }
    }
    return new Image(getEndSequence(), Arrays.copyOf(sequences, unfinished.size()), unfinished);
  }

  /** Fills an unused inbox from {@code image}. */
  void restoreImage(Image image) {
    long[] sequences = image.sequences();
    headSequence = sequences.length == 0 ? image.endSequence() : sequences[0];
    int index = 0;
    while (getEndSequence() < image.endSequence()) {
      boolean unfinished = index < sequences.length && sequences[index] == getEndSequence();
      addEntry(unfinished ? image.entries().get(index++) : null);
    }
  }

  private static int toSlot(long sequence, int length) {
    return (int) sequence & (length - 1);
  }

  /** An inbox in a snapshot: the unfinished {@code entries} and their ascending sequences. */
  public record Image(long endSequence, long[] sequences, List<InboxEntry> entries) {}
}
