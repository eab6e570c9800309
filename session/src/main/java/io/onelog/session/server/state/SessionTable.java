package io.onelog.session.server.state;

import static io.onelog.session.server.state.SlotArray.NO_SLOT;
import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one shard. Each has a slot, which is not replicated, and all indexes refer to it
 * by that number. The table may change during an iteration, which then visits every session that
 * exists throughout, and may visit newer ones.
 */
final class SessionTable extends AbstractCollection<Session> {
  private final long hashSeed;
  private final SlotArray<Session> sessions = new SlotArray<>();
  private final SlotIndex slotsByClientId = new SlotIndex();
  private final SlotIndex slotsBySessionId = new SlotIndex();

  /** One bit per slot. {@link java.util.BitSet} would scan for its last word at each removal. */
  private long[] unreadMessageBits = {};

  SessionTable(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  Session getSession(int slot) {
    return requireNonNull(sessions.getValue(slot));
  }

  @Nullable Session findSession(String clientId) {
    int hash = SlotIndex.hashText(clientId, hashSeed);
    for (int skipCount = 0; ; skipCount++) {
      Session session = sessions.getValue(slotsByClientId.findSlot(hash, skipCount));
      if (session == null || session.getClientId().equals(clientId)) {
        return session;
      }
    }
  }

  @Nullable Session findSession(long sessionId) {
    int hash = SlotIndex.hashLong(sessionId);
    for (int skipCount = 0; ; skipCount++) {
      Session session = sessions.getValue(slotsBySessionId.findSlot(hash, skipCount));
      if (session == null || session.getSessionId() == sessionId) {
        return session;
      }
    }
  }

  void addSession(Session session) {
    session.slot = sessions.addValue(session);
    if (session.slot / Long.SIZE == unreadMessageBits.length) {
      unreadMessageBits = Arrays.copyOf(unreadMessageBits, 2 * unreadMessageBits.length + 1);
    }
    slotsByClientId.addSlot(SlotIndex.hashText(session.getClientId(), hashSeed), session.slot);
    slotsBySessionId.addSlot(SlotIndex.hashLong(session.getSessionId()), session.slot);
  }

  void removeSession(Session session) {
    slotsByClientId.removeSlot(SlotIndex.hashText(session.getClientId(), hashSeed), session.slot);
    slotsBySessionId.removeSlot(SlotIndex.hashLong(session.getSessionId()), session.slot);
    setUnreadMessageBit(session.slot, false);
    sessions.removeValue(session.slot);
    session.slot = NO_SLOT;
  }

  /** Must follow every change of the inbox or the cursors of {@code session}. */
  void updateUnreadMessages(Session session) {
    setUnreadMessageBit(session.slot, session.hasUnreadMessages());
  }

  List<Session> listSessionsWithUnreadMessages() {
    List<Session> listed = new ArrayList<>();
    for (int index = 0; index < unreadMessageBits.length; index++) {
      for (long word = unreadMessageBits[index]; word != 0; word &= word - 1) {
        listed.add(getSession(index * Long.SIZE + Long.numberOfTrailingZeros(word)));
      }
    }
    return listed;
  }

  private void setUnreadMessageBit(int slot, boolean isSet) {
    int index = slot / Long.SIZE;
    long bit = 1L << slot;
    unreadMessageBits[index] =
        isSet ? unreadMessageBits[index] | bit : unreadMessageBits[index] & ~bit;
  }

  @Override
  public int size() {
    return sessions.getValueCount();
  }

  @Override
  public Iterator<Session> iterator() {
    return new Iterator<>() {
      private final int endSlot = sessions.getEndSlot();
      private int nextSlot;

      @Override
      public boolean hasNext() {
        while (nextSlot < endSlot && sessions.getValue(nextSlot) == null) {
          nextSlot++;
        }
        return nextSlot < endSlot;
      }

      @Override
      public Session next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return getSession(nextSlot++);
      }
    };
  }
}
