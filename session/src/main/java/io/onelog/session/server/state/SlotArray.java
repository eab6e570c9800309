package io.onelog.session.server.state;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Objects at dense indexes, in pages, so that growth copies no large array. Objects that are added
 * together are neighbors, and so the collector scans few cards to find them.
 */
final class SlotArray<T> {
  static final int NO_SLOT = -1;

  private static final int PAGE_BITS = 10;
  private static final int PAGE_LENGTH = 1 << PAGE_BITS;
  private static final @Nullable Object[] EMPTY_PAGE = {};

  private @Nullable Object[][] pages = {EMPTY_PAGE};
  private @Nullable IntArrayList freeSlots;
  private int endSlot;

  @SuppressWarnings("unchecked") // Only setValue writes to a page.
  @Nullable T getValue(int slot) {
    int pageIndex = slot >>> PAGE_BITS;
    int index = slot & (PAGE_LENGTH - 1);
    return pageIndex < pages.length && index < pages[pageIndex].length
        ? (T) pages[pageIndex][index]
        : null;
  }

  void setValue(int slot, @Nullable T value) {
    int pageIndex = slot >>> PAGE_BITS;
    int index = slot & (PAGE_LENGTH - 1);
    if (pageIndex >= pages.length) {
      int previousLength = pages.length;
      pages = Arrays.copyOf(pages, 2 * pageIndex);
      Arrays.fill(pages, previousLength, pages.length, EMPTY_PAGE);
    }
    if (index >= pages[pageIndex].length) {
      int length = pageIndex == 0 ? Math.min(2 * index + 2, PAGE_LENGTH) : PAGE_LENGTH;
      pages[pageIndex] = Arrays.copyOf(pages[pageIndex], length);
    }
    pages[pageIndex][index] = value;
  }

  /** Stores {@code value} in an unused slot, and returns that slot. */
  int addValue(T value) {
    int slot =
        freeSlots == null || freeSlots.isEmpty()
            ? endSlot++
            : freeSlots.removeAt(freeSlots.size() - 1);
    setValue(slot, value);
    return slot;
  }

  /** Frees {@code slot}, which {@link #addValue} has returned. */
  void removeValue(int slot) {
    setValue(slot, null);
    if (freeSlots == null) {
      freeSlots = new IntArrayList();
    }
    freeSlots.addInt(slot);
  }

  /** Returns a bound of all slots that {@link #addValue} has returned. */
  int getEndSlot() {
    return endSlot;
  }

  /** Returns the number of values that were added and not removed. */
  int getValueCount() {
    return endSlot - (freeSlots == null ? 0 : freeSlots.size());
  }
}
