package io.onelog.session.server.state;

import org.jspecify.annotations.Nullable;

/**
 * A value for each of many sessions of one shard, which is found without hashing. A session's value
 * must be removed before the session ends, because a later one reuses its slot.
 */
public final class SessionMap<V> {
  private final SlotArray<V> values = new SlotArray<>();

  public @Nullable V findValue(Session session) {
    return values.getValue(session.slot);
  }

  public void putValue(Session session, V value) {
    values.setValue(session.slot, value);
  }

  /** Returns the removed value, if there was one. */
  public @Nullable V removeValue(Session session) {
    V value = findValue(session);
    if (value != null) {
      values.setValue(session.slot, null);
    }
    return value;
  }
}
