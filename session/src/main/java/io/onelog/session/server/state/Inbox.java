package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import io.onelog.session.protocol.PacketIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's unfinished deliveries, numbered by a sequence that never restarts. Entries may be
 * completed in any order; the head moves past those that are complete. An inbox with at most one
 * ordinary entry holds only primitive values, so a command stores no reference in an old object,
 * which the next young collection would have to scan. See journal/2800-collector-pauses.md.
 */
public final class Inbox {
  private static final EntryRing NO_ENTRIES = new EntryRing(0);
  private static final long[] NO_SEQUENCES = {};
  private static final int MAX_SLOTS_PER_ENTRY = 8;

  /** A ring of this length stays until it is empty. */
  private static final int MAX_KEPT_RING_LENGTH = 128;

  /** A boxed subscription identifier takes 20 bytes, and an entry 64. */
  private static final int IDENTIFIERS_PER_REFERENCE = 3;

  private static final int SENT_SEQUENCES_PER_REFERENCE = 8;

  /** The slots of completed entries are empty. */
  private EntryRing entries = NO_ENTRIES;

  // The entry of a ring that has only one, which then needs no array. Its bits are 0 otherwise.
  private long soleBits;
  private long soleOffset;

  /** The entries below the ring, which many later ones have overtaken. Null instead of empty. */
  private @Nullable Overtaken overtaken;

  /** The ascending sequences of {@link #isReportedSent}. Null once all of them are complete. */
  private long @Nullable [] sentSequences;

  private List<FormerExpiry> formerExpiries = List.of();

  private long ringStartSequence;
  private int ringSpan;
  private int entryCount;
  private int identifierCount;
  private int expiredCount;

  private static final class Overtaken {
    final NavigableMap<Long, InboxEntry> entries = new TreeMap<>();

    final NavigableSet<Integer> packetIds = new TreeSet<>();
  }

  /** Returns the sequence of the oldest unfinished entry, or the end sequence if there is none. */
  public long getHeadSequence() {
    return overtaken == null ? ringStartSequence : overtaken.entries.firstKey();
  }

  /** Returns the sequence that the next entry gets. */
  public long getEndSequence() {
    return ringStartSequence + ringSpan;
  }

  /** Returns the number of unfinished entries. */
  public int getEntryCount() {
    return entryCount;
  }

  /** Returns the number of entries that have been dropped as expired. */
  public int getExpiredCount() {
    return expiredCount;
  }

  /** Returns the memory of the unfinished entries, in entries without subscription identifiers. */
  int getReferenceCount() {
    return entryCount
        + formerExpiries.size()
        + identifierCount / IDENTIFIERS_PER_REFERENCE
        + (sentSequences == null ? 0 : sentSequences.length / SENT_SEQUENCES_PER_REFERENCE);
  }

  /** Returns the entry at {@code sequence}, or null if it is complete or does not exist yet. */
  public @Nullable InboxEntry getEntry(long sequence) {
    if (sequence < ringStartSequence) {
      return overtaken == null ? null : overtaken.entries.get(sequence);
    }
    if (sequence >= getEndSequence()) {
      return null;
    }
    return soleBits != 0 ? EntryRing.unpackEntry(soleBits, soleOffset) : entries.getEntry(sequence);
  }

  /** Returns whether a gateway has reported that it wrote the QoS 2 entry at {@code sequence}. */
  public boolean isReportedSent(long sequence) {
    return sentSequences != null && Arrays.binarySearch(sentSequences, sequence) >= 0;
  }

  public List<FormerExpiry> getFormerExpiries() {
    return formerExpiries;
  }

  /** Returns the first sequence from {@code fromSequence} on that is unfinished or unused. */
  public long findNextSequence(long fromSequence) {
    Long older = overtaken == null ? null : overtaken.entries.ceilingKey(fromSequence);
    long sequence = older == null ? Math.max(fromSequence, ringStartSequence) : older;
    while (soleBits == 0
        && sequence < getEndSequence()
        && older == null
        && !entries.hasEntry(sequence)) {
      sequence++;
    }
    return sequence;
  }

  /** Returns the sequences of the unfinished entries in ascending order. */
  public long[] listSequences() {
    long[] sequences = new long[entryCount];
    for (int index = 0; index < entryCount; index++) {
      sequences[index] = findNextSequence(index == 0 ? 0 : sequences[index - 1] + 1);
    }
    return sequences;
  }

  /**
   * Returns how many entries can be added before one would have the packet id of an unfinished
   * entry. If that is 0, {@link SessionOperation.SkipUsedPacketIds} must come first.
   */
  public int countFreePacketIds() {
    int freeCount = PacketIds.ID_COUNT - ringSpan;
    if (overtaken == null) {
      return freeCount;
    }
    int nextId = PacketIds.toPacketId(getEndSequence());
    Integer usedId = overtaken.packetIds.ceiling(nextId);
    return Math.min(
        freeCount,
        (usedId == null ? overtaken.packetIds.first() + PacketIds.ID_COUNT : usedId) - nextId);
  }

  void skipUsedPacketIds() {
    emptyRing();
    while (countFreePacketIds() == 0) {
      ringStartSequence++;
    }
  }

  void addEntry(InboxEntry entry) {
    if (ringSpan == 0 && EntryRing.isPackable(entry)) {
      soleBits = EntryRing.packBits(entry);
      soleOffset = entry.offset();
    } else {
      allocateRing();
      ensureFreeSlot();
      entries.setEntry(getEndSequence(), entry);
    }
    ringSpan++;
    entryCount++;
    identifierCount += entry.options().subscriptionIds().size();
  }

  /** Ignores those of {@code sequences} that are not unfinished entries. */
  void markSent(long[] sequences) {
    long[] merged =
        LongStream.concat(LongStream.of(getSentSequences()), LongStream.of(sequences))
            .filter(sequence -> getEntry(sequence) != null)
            .sorted()
            .distinct()
            .toArray();
    sentSequences = merged.length == 0 ? null : merged;
  }

  void addFormerExpiry(FormerExpiry former) {
    if (former.endSequence() > getHeadSequence() && !formerExpiries.contains(former)) {
      formerExpiries = Stream.concat(formerExpiries.stream(), Stream.of(former)).toList();
    }
  }

  private long[] getSentSequences() {
    return sentSequences == null ? NO_SEQUENCES : sentSequences;
  }

  void countExpiredEntry() {
    expiredCount = (int) Math.min(Integer.MAX_VALUE, expiredCount + 1L);
  }

  void markReceived(long sequence) {
    InboxEntry entry = getEntry(sequence);
    if (entry == null) {
      return;
    }
    InboxEntry received = new InboxEntry(entry.source(), entry.offset(), entry.options(), true);
    if (overtaken != null && sequence < ringStartSequence) {
      overtaken.entries.put(sequence, received);
    } else if (soleBits != 0) {
      soleBits |= EntryRing.RECEIVED_BIT;
    } else {
      entries.setEntry(sequence, received);
    }
  }

  void completeEntry(long sequence) {
    removeEntry(sequence);
    if (sentSequences != null && sentSequences[sentSequences.length - 1] < getHeadSequence()) {
      sentSequences = null;
    }
    if (!formerExpiries.isEmpty()) {
      formerExpiries =
          formerExpiries.stream()
              .filter(former -> former.endSequence() > getHeadSequence())
              .toList();
    }
  }

  private void removeEntry(long sequence) {
    InboxEntry entry = getEntry(sequence);
    if (entry == null) {
      return;
    }
    entryCount--;
    identifierCount -= entry.options().subscriptionIds().size();
    if (overtaken != null && sequence < ringStartSequence) {
      overtaken.entries.remove(sequence);
      overtaken.packetIds.remove(PacketIds.toPacketId(sequence));
      overtaken = overtaken.entries.isEmpty() ? null : overtaken;
      return;
    }
    if (soleBits != 0) {
      soleBits = 0;
      ringStartSequence++;
      ringSpan = 0;
      return;
    }
    entries.setEntry(sequence, null);
    while (ringSpan > 0 && !entries.hasEntry(ringStartSequence)) {
      ringStartSequence++;
      ringSpan--;
    }
    if (ringSpan == 0) {
      entries = NO_ENTRIES;
    } else if (entries.getLength() > MAX_KEPT_RING_LENGTH) {
      shrinkRingIfSparse();
    }
  }

  /** The memory budget counts entries, so a few unacknowledged ones must not keep a large ring. */
  private void shrinkRingIfSparse() {
    if (ringSpan <= entries.getLength() / MAX_SLOTS_PER_ENTRY) {
      resizeRing(entries.getLength() / 4);
    } else if (countRingEntries() < entries.getLength() / (4 * MAX_SLOTS_PER_ENTRY)) {
      emptyRing();
    }
  }

  private int countRingEntries() {
    return entryCount - (overtaken == null ? 0 : overtaken.entries.size());
  }

  int getRingLength() {
    return entries.getLength();
  }

  /** Completes the QoS 0 entries, which must not reach a second connection. */
  void completeQos0Entries() {
    for (long sequence : listSequences()) {
      if (requireNonNull(getEntry(sequence)).options().qos() == 0) {
        completeEntry(sequence);
      }
    }
  }

  Image takeImage() {
    long[] sequences = listSequences();
    List<InboxEntry> unfinished = new ArrayList<>(sequences.length);
    for (long sequence : sequences) {
      unfinished.add(requireNonNull(getEntry(sequence)));
    }
    return new Image(
        getEndSequence(), sequences, unfinished, getSentSequences(), formerExpiries, expiredCount);
  }

  /** Fills an unused inbox from {@code image}. */
  void restoreImage(Image image) {
    for (int index = 0; index < image.sequences().length; index++) {
      skipToSequence(image.sequences()[index]);
      addEntry(image.entries().get(index));
    }
    skipToSequence(image.endSequence());
    expiredCount = image.expiredCount();
    formerExpiries = List.copyOf(image.formerExpiries());
    sentSequences = image.sentSequences().length == 0 ? null : image.sentSequences();
  }

  private void allocateRing() {
    if (soleBits != 0) {
      entries = new EntryRing(2);
      entries.setEntry(ringStartSequence, EntryRing.unpackEntry(soleBits, soleOffset));
      soleBits = 0;
    }
  }

  private void skipToSequence(long endSequence) {
    if (endSequence == getEndSequence()) {
      return;
    }
    allocateRing();
    while (ringSpan > 0 && endSequence - ringStartSequence > entries.getLength()) {
      growOrEmptyRing();
    }
    if (ringSpan == 0) {
      ringStartSequence = endSequence;
    } else {
      ringSpan = (int) (endSequence - ringStartSequence);
    }
  }

  private void ensureFreeSlot() {
    while (ringSpan == entries.getLength()) {
      growOrEmptyRing();
    }
  }

  /** Doubles the ring, or moves its entries to {@link #overtaken} if it is sparse. */
  private void growOrEmptyRing() {
    if (countRingEntries() >= entries.getLength() / MAX_SLOTS_PER_ENTRY) {
      resizeRing(Math.max(2, entries.getLength() * 2));
    } else {
      emptyRing();
    }
  }

  private void resizeRing(int length) {
    EntryRing resized = new EntryRing(length);
    for (long sequence = ringStartSequence; sequence < getEndSequence(); sequence++) {
      resized.setEntry(sequence, getEntry(sequence));
    }
    entries = resized;
  }

  private void emptyRing() {
    Overtaken target = overtaken == null ? new Overtaken() : overtaken;
    for (; ringSpan > 0; ringSpan--, ringStartSequence++) {
      InboxEntry entry = getEntry(ringStartSequence);
      if (entry != null) {
        target.entries.put(ringStartSequence, entry);
        target.packetIds.add(PacketIds.toPacketId(ringStartSequence));
      }
    }
    overtaken = target.entries.isEmpty() ? null : target;
    soleBits = 0;
    entries = NO_ENTRIES;
  }

  /** An inbox in a snapshot: the unfinished {@code entries} and their ascending sequences. */
  public record Image(
      long endSequence,
      long[] sequences,
      List<InboxEntry> entries,
      long[] sentSequences,
      List<FormerExpiry> formerExpiries,
      int expiredCount) {}
}
