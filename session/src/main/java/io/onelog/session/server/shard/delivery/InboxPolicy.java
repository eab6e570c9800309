package io.onelog.session.server.shard.delivery;

import io.onelog.metadata.capacity.StateBudget;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;

/** The rules that live routing and refills share: what an inbox takes, and how much. */
public final class InboxPolicy {
  /** The capacity of every inbox while the shard holds more than {@code maxShardReferences}. */
  private static final int REDUCED_CAPACITY = 16;

  /** The capacity of a filter's queue, as a multiple of that of an inbox. */
  private static final int INBOXES_PER_QUEUE = 4;

  /** The withheld entries that take no room, as a multiple of the capacity of an inbox. */
  private static final int MAX_WITHHELD_INBOXES = 8;

  /**
   * The capacity of an offline inbox while the shard holds twice that many, and of a connected one
   * at nine times.
   */
  private static final int MIN_CAPACITY = 2;

  /** The heap cost of an inbox entry or of a queued record. */
  public static final int REFERENCE_BYTES = 64;

  private final StateBudget.Account account;
  private final SessionConfig.Limits limits;
  private final SessionShardState state;
  private final MemoryAdmission memory;
  private final FilterPauser pauser;

  public InboxPolicy(
      SessionShardContext context,
      SessionShardState state,
      StateBudget.Account account,
      MemoryAdmission memory,
      ReceiverTable receivers) {
    this.memory = memory;
    this.account = account;
    this.limits = context.config().limits();
    this.state = state;
    pauser = new FilterPauser(context, state, receivers, this::getCapacity);
  }

  /** Returns the number of records above which a filter's queue is compacted. */
  int getQueueCapacity() {
    return state.getQueues().getRecordCount() < getMaxReferenceCount()
        ? INBOXES_PER_QUEUE * limits.inboxCapacity()
        : REDUCED_CAPACITY;
  }

  /**
   * Returns whether the inbox takes a live record. A session with a backlog keeps half of its inbox
   * for refills, so that a busy source cannot starve them.
   */
  boolean hasRoomForLiveRecord(Session session) {
    int capacity = session.getBacklog().isEmpty() ? getCapacity(session) : getCapacity(session) / 2;
    return getUsedCount(session) < capacity && session.getInbox().countFreePacketIds() > 0;
  }

  /** Returns whether the session has a backlog, and enough room to make a read worthwhile. */
  boolean needsRefill(Session session) {
    return !session.getBacklog().isEmpty() && getUsedCount(session) <= getCapacity(session) / 2;
  }

  MemoryAdmission getMemoryAdmission() {
    return memory;
  }

  /** Returns how many more references the inbox takes, which may be negative. */
  public int getFreeCount(Session session) {
    return Math.min(
        getCapacity(session) - getUsedCount(session), session.getInbox().countFreePacketIds());
  }

  FilterPauser getPauser() {
    return pauser;
  }

  /** Withheld entries leave room for allowed ones. {@link FilterPauser} limits their number. */
  private int getUsedCount(Session session) {
    return session.getInbox().getEntryCount()
        - Math.min(
            pauser.countWithheldEntries(session), MAX_WITHHELD_INBOXES * limits.inboxCapacity());
  }

  /** Inboxes may take two thirds of the shard's memory, and queues one. */
  private long getMaxReferenceCount() {
    return Math.min(limits.maxShardReferences(), account.getEqualPartBytes() / 3 / REFERENCE_BYTES);
  }

  private int getCapacity(Session session) {
    long maxCount = getMaxReferenceCount();
    if (state.getReferenceCount() >= (session.isConnected() ? 9 : 2) * maxCount) {
      return Math.min(limits.inboxCapacity(), MIN_CAPACITY);
    }
    return state.getReferenceCount() < maxCount
        ? limits.inboxCapacity()
        : Math.min(limits.inboxCapacity(), REDUCED_CAPACITY);
  }
}
