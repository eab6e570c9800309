package io.onelog.core.loop;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Readers that wait for the disk. The one nearest to its log's end goes first, so lagging readers
 * return to the cache one after another, however many they are. Every fourth turn goes to the
 * longest wait, so that scans finish too. Not thread-safe.
 */
public final class NearestFirstQueue<T> {
  private static final int TURNS_PER_OLDEST = 4;

  private final SequencedMap<T, Long> lags = new LinkedHashMap<>();
  private int turn;

  /** {@code lag} is the distance to the log's end, in the same unit for all elements. */
  public void add(T element, long lag) {
    lags.put(element, lag);
  }

  public void remove(T element) {
    lags.remove(element);
  }

  public boolean isEmpty() {
    return lags.isEmpty();
  }

  /** Removes and returns the element whose turn it is. The queue must not be empty. */
  public T removeNext() {
    Iterator<Map.Entry<T, Long>> entries = lags.entrySet().iterator();
    Map.Entry<T, Long> next = entries.next();
    turn = (turn + 1) % TURNS_PER_OLDEST;
    while (turn != 0 && entries.hasNext()) {
      Map.Entry<T, Long> entry = entries.next();
      next = entry.getValue() < next.getValue() ? entry : next;
    }
    T element = next.getKey();
    lags.remove(element);
    return element;
  }
}
