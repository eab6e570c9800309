package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's client ids in ascending order, at about 6 bytes each. It is not replicated: a leader
 * builds it in steps for a listing, and the state keeps it current. See
 * journal/2370-device-listing.md.
 */
public final class ClientIdIndex {
  private static final int MAX_BLOCK_SIZE = 256;

  /** Sorted blocks by their inclusive lower bound. Only the first, at "", may be empty. */
  private final NavigableMap<String, ArrayList<String>> blocks = new TreeMap<>();

  private final Predicate<String> hasSession;

  /** The sessions that predate the index and have yet to be added. Null once it is complete. */
  private @Nullable Iterator<Session> remainingSessions;

  ClientIdIndex(Collection<Session> sessions, Predicate<String> hasSession) {
    this.hasSession = hasSession;
    remainingSessions = sessions.iterator();
    blocks.put("", new ArrayList<>());
  }

  /** Adds one session that predates the index, or returns false if the index is complete. */
  public boolean continueBuild() {
    if (remainingSessions == null || !remainingSessions.hasNext()) {
      remainingSessions = null;
      return false;
    }
    String clientId = remainingSessions.next().getClientId();
    if (hasSession.test(clientId)) {
      addClientId(clientId);
    }
    return true;
  }

  /**
   * Returns up to {@code maxCount} consecutive ids from {@code minClientId} on; none at the end.
   */
  public List<String> listClientIds(String minClientId, int maxCount) {
    List<String> block = findBlock(minClientId).getValue();
    int index = Collections.binarySearch(block, minClientId);
    index = index < 0 ? ~index : index;
    if (index == block.size()) {
      Map.Entry<String, ArrayList<String>> next = blocks.higherEntry(minClientId);
      block = next == null ? List.of() : next.getValue();
      index = 0;
    }
    return List.copyOf(block.subList(index, Math.min(block.size(), index + maxCount)));
  }

  void addClientId(String clientId) {
    ArrayList<String> block = findBlock(clientId).getValue();
    int index = Collections.binarySearch(block, clientId);
    if (index >= 0) {
      return;
    }
    block.add(~index, clientId);
    if (block.size() == MAX_BLOCK_SIZE) {
      List<String> upperHalf = block.subList(MAX_BLOCK_SIZE / 2, MAX_BLOCK_SIZE);
      blocks.put(upperHalf.getFirst(), new ArrayList<>(upperHalf));
      upperHalf.clear();
      block.trimToSize();
    }
  }

  void removeClientId(String clientId) {
    Map.Entry<String, ArrayList<String>> entry = findBlock(clientId);
    ArrayList<String> block = entry.getValue();
    int index = Collections.binarySearch(block, clientId);
    if (index < 0) {
      return;
    }
    block.remove(index);
    if (block.isEmpty() && !entry.getKey().isEmpty()) {
      blocks.remove(entry.getKey());
    } else if (Integer.bitCount(block.size()) == 1) {
      block.trimToSize();
    }
  }

  @SuppressWarnings("NonApiType") // Callers trim the block.
  private Map.Entry<String, ArrayList<String>> findBlock(String clientId) {
    return requireNonNull(blocks.floorEntry(clientId));
  }
}
