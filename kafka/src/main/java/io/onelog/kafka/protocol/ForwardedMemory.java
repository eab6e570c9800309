package io.onelog.kafka.protocol;

/**
 * Bounds the records that a node has read for other nodes' clients, until those nodes have received
 * them. As with its own clients, responses shrink as it fills, and larger batches take turns.
 */
public final class ForwardedMemory {
  private final MemoryBudget budget;

  /** Creates a budget of half the size that {@code limits} gives the node's own connections. */
  public ForwardedMemory(ConnectionLimits limits) {
    budget = new MemoryBudget(limits.maxMemoryBytes() / 2);
  }

  /** May be called on any loop. */
  public int getResponseAllowanceBytes() {
    return budget.getResponseAllowanceBytes();
  }

  public Account openAccount() {
    return new Account();
  }

  /** The memory of one request. Confined to the main loop, except as stated. */
  public final class Account implements ReservationQueue.Holder {
    private volatile long reservedBytes;
    private volatile boolean isClosed;
    private long requestBytes;
    private long chargedBytes;

    private Account() {}

    /** May be called on any loop. */
    public boolean tryReserve(int batchBytes, long nowNanos) {
      return budget.getReservations().tryReserve(this, batchBytes, budget.getFreeBytes(), nowNanos);
    }

    public void addBytes(int addedBytes) {
      requestBytes += addedBytes;
      long bytes = isClosed ? 0 : Math.max(0, requestBytes - reservedBytes);
      budget.addUsage(bytes - chargedBytes);
      chargedBytes = bytes;
    }

    public void close() {
      isClosed = true;
      addBytes(0);
      budget.getReservations().release(this);
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }

    @Override
    public long getBytes() {
      return reservedBytes;
    }

    @Override
    public void setBytes(long newBytes) {
      reservedBytes = newBytes;
    }
  }
}
